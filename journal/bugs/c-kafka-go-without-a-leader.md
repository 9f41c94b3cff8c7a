# kafka-go failed events when a takeover took over 0.7 s

**How it showed.** On a crowded machine, `TestClientsCarryOnAcrossANodesDeath/lanes/kafka-go` failed in one run of four: 72 events got "topic partition has no leader". The takeover had taken 0.85 s.

**The cause.** A lane without members has no leader between its owner's death and the takeover. Metadata waits 0.7 s for one, and then says that there is none. kafka-go does not retry an append to such a partition, and asks again only after up to 6 s.
[An interim leader](../planned-changes.md#kafka-go-was-told-that-a-partition-had-no-leader) had mended this for planned changes alone.

**The fix.** A client that [asks as kafka-go does](../suites-under-crews.md#kafka-go-and-its-one-source-of-metadata) is always told of a leader: another running node, or else the one that it asks. That node holds its appends and passes them to the next owner, or refuses them with an error that kafka-go retries.

To make it common, we cut Metadata's wait to 20 ms in a trial build. The test then failed 4 runs of 18 without the fix, and none of 30 with it.

**The test** is `TestKafkaGoIsToldOfALeaderForAPartitionWithNoOwner`.

**The cost.** Those appends go by way of another node until kafka-go next asks. A tool that has no `client.id` and asks about all topics no longer sees that a partition has no owner.
