# A member that had stopped polling was kept alive by its questions

**Who found it.** An independent test of groups, with stock librdkafka.

**How it showed.** A static member stopped polling, and its client stopped its heartbeats. Another thread still asked for the group's commits. Its partition had no reader after 70 s. Kafka takes 22 s.

**The cause.** A workaround for Sarama counts OffsetFetch and ListOffsets as heartbeats, and it applied to every client.

**The fix.** They count only for Sarama, which names itself or sends no ApiVersions, or when another request is waiting behind them on the connection.

**The test.** `TestQuestionsKeepAliveOnlyAMemberWhoseHeartbeatsWaitBehindThem` failed before the fix.

**The cost.** None is known. Sarama keeps the workaround, with its limit of five minutes.
