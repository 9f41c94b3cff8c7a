# A member that had stopped polling was kept alive by its questions

**Who found it.** An independent test of groups, with stock librdkafka.

**How it showed.** A static member stopped polling, and its client stopped its heartbeats. Another thread still asked for the group's commits. Its partition had no reader after 70 s. Kafka takes 22 s.

**The cause.** A workaround for Sarama counts OffsetFetch and ListOffsets as heartbeats, and it applied to every client.

**The fix.** They count only for Sarama, which names itself or sends no ApiVersions.
The first fix also counted them when another request was behind them on the connection. An independent review pointed out that two threads' questions would meet that. It was needless, since a node reads on while a question waits.

**The test.** `TestQuestionsKeepAliveOnlyAMemberWhoseHeartbeatsWaitBehindThem` failed before the fix.

**The cost.** None is known.

**Sarama** keeps the workaround. But its questions no longer count once the connection has been idle for 5 s in all since the last heartbeat, in lulls of over 1.5 s: a heartbeat that was waiting in line would have been sent.
`TestASaramaMemberThatHasStoppedIsGoneThoughItsClientAsksForCommits` failed before.

**What is left** is `sarama-kept-alive`, for a monitor that asks more often than that. Its requests are the same as those of a starting member far away, which must be kept.
