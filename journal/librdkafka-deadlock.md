# The librdkafka consumer that stopped

About once in an hour of [faults](long-fault-runs.md), librdkafka's consumer stopped for good. It no longer committed, fetched
only on the connections that it had, and logged nothing. Its producer and every other group carried on.

## Making it happen

A script, not kept, ran five nodes on the 30-150 ms store and 40 consumers with stock settings, each in a process and a group of its
own, on 48 partitions. It failed a node every four seconds, and afterwards took `gdb`'s stacks of any consumer that did not catch up.

Random kills, pauses and SIGTERMs stopped 3 of 40 in 70 s with `debug` on, and then 0 of 60 in 100 s without. The three had stopped in
the same instant: a node was killed 40 ms after it took a lane. So the script was made to kill a node, wait for "lane taken", and
kill the successor at once. In a minute of that, 14 pairs of kills:

| consumers stopped, of 40 | before | after |
|---|---|---|
| librdkafka 2.16.1 | 9 | 0 |
| 2.10.1 | 6 | 0 |
| 2.3.0 | not run | 0 |
| 2.16.1, four minutes and 56 faults, with pauses, SIGTERMs and the loss of all nodes mixed in | not run | 0 |

## The cause

All 17 stacks that were taken show two of the client's threads taking two locks in opposite orders:

| thread | holds | wants | in |
|---|---|---|---|
| main | a partition's lock | the client's lock, to write | `rd_kafka_toppar_handle_OffsetForLeaderEpoch`, asking for metadata after an error |
| the dead node's | the client's lock, to read | that partition's lock | `rd_kafka_toppar_forget_leader`, `_undelegate` or `_delegate_to_leader` |

1. Metadata names a new owner, with a higher leader epoch. The consumer queues an OffsetForLeaderEpoch for each of its partitions
   there, to learn whether the log was cut behind its position.
2. That owner is already dead, and the next Metadata leaves it out. Since 2.10, librdkafka then ends that node's thread.
3. The thread fails the queued requests and lets go of its partitions, while the main thread handles those same failures.

Any other thread that needs the client's lock then waits too, which is why connections worked until they closed.
It is librdkafka's [issue 5476](https://github.com/confluentinc/librdkafka/issues/5476), which was reported as a hang at shutdown.
Nothing in it is peculiar to Driftlog, though we did not try it on Kafka. We drop a dead node from Metadata at once, and fail
nodes far more often.

We had guessed at FindCoordinator naming a node that Metadata does not list, a broker id that comes back, starting again from the
seeds, and our driver. None appears in a stack. We have no stacks of the three stops in fault runs, only the same symptoms. In the
last of them, three nodes left at once.

## Options

Only the last was built. The rest lost on a reading of librdkafka's source.

| option | |
|---|---|
| Keep a dead node in Metadata for a while. | The race gets rarer, but stays for a consumer that asks again only afterwards. Every client would dial dead and frozen nodes. |
| Do not advertise OffsetForLeaderEpoch. | librdkafka queues the request anyway, and looks at versions only once it has connected. |
| Leave leader epochs out of Metadata. | It then fetches with epoch 0 and is fenced. Its producers could no longer tell an old route from a new one. |
| Store every batch with no leader epoch. | It costs nothing to serve and needs no list of names. But all clients would see the difference, and the simulator and the fault runs check owners by those epochs. |
| **Give librdkafka positions with no leader epoch**: -1 in batches, ListOffsets and OffsetFetch. | It asks nothing about such a position, so step 1 never happens. The answer was always "not cut", since readers see only what is committed. |

Kafka gives -1 too, for events in its old formats. The field is outside a batch's checksum, and a reply is still written from the
lanes' memory, in two pieces a batch. With a raw client on loopback and both ends counted, 1 MB fetches of 1 KB batches took 1.00
core-seconds a GB against 0.76 (medians of five). With 16 KB batches the difference was within the noise.

`TestLibrdkafkaNeverSendsTheRequestThatCanDeadlockIt` kills a node under the real client, and counted 170 such requests without the fix.

**Commits keep their epochs for those who only look.** Hiding them from every librdkafka client made a committed epoch read back as -1. Now they are hidden only from a request that names partitions,
and asks for stable offsets or comes from a member, which is how a consumer starts. A connection that has itself committed an epoch is told them too. A consumer's `committed()` is the same on the wire as its start,
so it still gets -1 for an epoch that another client committed.

Kafka gives the epoch there, and we looked again for a way to. `TestLibrdkafkaAsksForCommitsAlikeToLookAndToStart` shows that `committed()` and `assign()` send the same bytes. These lost on a reading of the client's source:

| option | |
|---|---|
| Tell the epoch to a consumer that is not a member. | One that is assigned its partitions by hand would start with it, and could deadlock for as long as a partition has no new event. |
| Hide it only in a member's first request after an assignment. | A program that calls `committed()` when it is assigned partitions, as many do, asks first. The start comes second. |
| Tell it, and then wipe it from the position with an empty batch. | That is a batch that nobody wrote, and the client answers a fetch with no events in it by doubling its fetch size. |
| Tell it to releases before 2.10, which have no deadlock. | It helps no current release. |

The -1 costs a program nothing here: an epoch serves only to find out that a log was cut, and none is. The deadlock stops a consumer for good. The admin client's `list_consumer_group_offsets` does get the epoch.

**What is left.** librdkafka is known by the name and version that it gives in ApiVersions. A program that replaces both, or that
seeks to an offset with a leader epoch of its own, can still deadlock.

## A second way to stop

Running the client tests afterwards, `TestAConsumerReadsInItsRackAndFindsItsWayBack` hung with librdkafka. We suspected the fix, but
with ten copies at once on a busy machine it hung 3 times in 20 with it, and 3 in 30 without. Only one partition had stopped, and
the client's debug log showed another race:

1. It reads from a relay, and the partition moves to that same node. A fetch is refused for its old leader epoch, and the client
   sets out for the former owner.
2. Before it has left, Metadata names the relay as owner. It finds that it is there already, notes that, and leaves anyway.
3. It now fetches from the former owner twice a second for good. Errors send it back only if its notes say that it is elsewhere.

It does obey a preferred replica. Only a node that had relayed the partition in that leader epoch used to name one. Now any node
names the owner to a reader that comes with the present leader epoch, since such a reader cannot be taking it for the owner.
After that the test passed 80 times in 80. `TestAReaderThatStraysIsServedAndThenSentToItsLeader` checks the node's part.

## A partition that it fetches after giving it up

`TestConsumerProtocolMovesOnlyWhatItMustAndHandsItsCommitsToAClassicGroup` once had a new member read 3,002 events where 3,000 came after the commits.
A copy of the test passed 240 times. The client's source suggested the cause, and with `debug=topic,cgrp` it showed:

1. A member with no commits asks where each of its partitions starts. For 512 that takes about half a second here, since each answer waits for the store.
2. A second member has joined meanwhile, and the answer to the first one's next heartbeat revokes half. The client stops those partitions.
3. Their offsets arrive. It sees that they are out of date, asks again, and so goes from `stopped` to `active`, fetching into a queue that nobody reads.
4. When such a partition comes back to it, the queue is connected an instant before its contents are declared stale. The application got the event at offset 0, closed, and committed 1 in place of 7.

No event is lost, but that is a fetcher too many, and a commit that goes back. The defect is the client's, and it is our slow answers that expose it.
We could have given the test's group commits to start from, which would help no user, or answered from memory, which could be stale.
Instead a librdkafka member of the consumer protocol is asked to give up nothing for 3 s after it gains a partition. Kafka's heartbeats are 5 s apart anyway.

| 50 runs each, with that debug log | before | after |
|---|--:|--:|
| fetched partitions that it had given up | 22 | 0 |
| a commit went back | 2 | 0 |

**Classic groups** have the same gap, under eager and cooperative assignors alike. There the news comes as REBALANCE_IN_PROGRESS, so for 3 s after its
SyncGroup is answered such a member's heartbeats succeed, and the rebalance gives everyone that much longer to join. Both protocols use `internal/coordinator/group/settling.go`.
It delays only a rebalance that begins within 3 s of the last, as the second round of a cooperative one does, and by one stock heartbeat at most.

`TestLibrdkafkaFetchesNoPartitionThatItHasGivenUp` holds the real client's ListOffsets in a proxy while a second member joins. With the 3 s set to 0, it failed
30 runs of 30, ten for each kind of group, and with them it passed all 30. We first slowed the store in place of a proxy, but then nodes gave up their lanes.

We looked for something better than a time. The coordinator cannot see the questions, which go to the partitions' leaders. And the node that has one can
only report it, since any answer to it, or none, starts the partition again. So answers that outlast [the wait](bugs/l13-revoked-while-asking.md) can still open the gap.
