# H26: a revocation of a partition that the member never heard of

**How it showed.** In a slow spell librdkafka was given a partition and then asked for it back, and heard neither. Nobody read that partition until its rebalance timeout, five minutes by default.

**Cause.** The assignment that it did hear was the one that it had all along, so it had nothing to acknowledge. The coordinator waited for it to say that it had let go.

**Fix.** A member that is to give up a partition which it has not claimed, and says nothing for 15 s, has one heartbeat refused with COORDINATOR_NOT_AVAILABLE. Its next says all that it owns. Silence is never taken for consent, and a member that is only slow to let go is not asked.

**Tests.** `TestAMemberThatMissedAPartitionAndItsRevocationIsAskedWhatItOwns`, `TestAMemberThatIsOnlySlowToLetGoIsAskedNothing`.

**Cost.** That member looks for its coordinator once more. If it has heard of the partition, but its application has not polled for those 15 s, it does not name it. It may then hold it for one heartbeat beside its next reader, as after any failed heartbeat in Kafka.
