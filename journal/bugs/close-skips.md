# librdkafka's close() commits past unread events of a transactional topic

**This is fixed for consumers that keep polling. [The rest](#what-is-left) is open, as `close-skips`.**

**How it showed.** In an independent test of clients, a confluent-kafka consumer polled 3 of 20 events in ten transactions, and closed. Its commit was the partition's end.
That held for releases 2.6.1, 2.16.1 and 2.17.0, under both group protocols, and on Kafka 4.4 too. It is [librdkafka 3400](https://github.com/confluentinc/librdkafka/issues/3400).

**The cause** is in the client. `rd_kafka_op_handle_std` stores the offset of each marker that leaves its queue of fetched events. `close()` drains that queue, drops the events, and commits the last marker's offset.

## The fix

A node cannot tell that commit from a true one, but it decides what is in the queue.

- A reply that has events has no markers, and under `read_committed` no aborted batches. A fetch that finds only those reads on. This is [shared with kafka-go](kafka-go-reads-aborted.md).
- The marker that ends a partition is held until the consumer's group has committed all the events before it. The queue then has none of them.
  A fetch names no group, so the node asks every shard for groups that have a member with this host and `client.id` which subscribes to the topic. With none, the marker goes out at once.
- A consumer that does not commit gets the marker after a time. It is made for the occasion, since the client heeds only its offset.

## What was tried

| idea | what came of it |
|---|---|
| An empty batch for each marker. | By the source, only a marker moves `position()` past itself. Lag would stay at 1, and Quix Streams would never finish restoring a changelog. Not built. |
| Tag commits that come of markers, through the leader epoch, and ignore one at a close. | The marker overwrites the true position, so a consumer that had read everything would read it again. Not built. |
| While the marker is held, say that the partition ends where the consumer stands. | Built, and undone. An independent test showed that PARTITION_EOF then came twice, so a program that counted those stopped after 1,597 of 3,005 events. A late end is better than a wrong one. Since nothing now hides the wait, its limit went from 5 minutes to 30 s. |
| Keep a connection's skips by partition alone. | Built. The same test crashed a node with a Fetch that named a partition three times. Each read now has its own (`TestAFetchOfLibrdkafkasMayNameAPartitionSeveralTimes`). |
| Start the wait anew at each marker. | Built. A second test showed that a member which never commits never reached the end while a transaction came every 2 s. |
| Hold for 5 minutes if the group has any commit. | Built. Quix Streams subscribes to its changelogs, never commits in them, and waits for its position. All three of its tests timed out. Only commits in the same topic count now. |

## Four more ways past it

Two independent tests of the fix found members that kept polling and still skipped events.

| how it showed | cause | fix |
|---|---|---|
| On a compacted topic, or behind a plain producer's event, a member that was busy with other partitions got 40 of 80 events. | A connection remembered what it had brought only if the last batch was transactional. | It always does, for 192 bytes a partition. |
| It had been in no group within the last minute: it had used `assign()`, or overrun `max.poll.interval.ms`. | That answer was kept for a minute. | All shards are asked again whenever the connection begins to read a partition, or changes its place. A shard that has had its group is always asked. |
| It had sought back, to replay. | Its old commit passed for proof that its queue was empty. | After a step back, the commit has to go back too, or else the marker waits 8 s. |
| A new group had two topics, and skipped all of the second. | A topic with no commit got 8 s, however busy the member was. | Its commits in its other partitions count, for up to 5 minutes. Those of the whole group would not do: a Quix Streams instance that restores its state would wait for the others. |

## With assign()

Such a consumer is no member, so nothing joined its fetches to its group. Its coordinator now remembers a librdkafka client that asks for stable commits, or commits, as no member, and answers for it as for a member.
That lasts only while its connection is open and the group has no members. With a time limit instead, a script that had ended would hold up the next on its host. A monitor of a running group holds up nobody.
The cost is that of members, below. An admin client that has set an empty group's commits, and stays connected, counts as its consumer.

## The tests

`TestLibrdkafkaCommitsNothingUnreadOfATransactionalTopicWhenItCloses` and `TestLibrdkafkaReachesTheEndOfATransactionalTopic` have the real client. test/virtual/markers_test.go has the times.

## The cost

A member reaches the end, and its lag falls to zero, one commit later. Any librdkafka reader may reach it one fetch later.
A member that waits for the end before it commits waits 8 s, or 30 s if its group has commits in that topic. So Quix Streams takes up to 8 s longer to restore its state.
A reader with the host and `client.id` of a member that is behind waits for that member. These waits are listed as [`end-behind-a-commit`](end-behind-a-commit.md), a wrong answer.
A member that closes while the marker is held commits the marker's offset. That led to [commit-at-a-deleted-marker](commit-at-a-deleted-marker.md), which is fixed.
A connection that has a marker held asks all 64 shards once a minute, and its group's shard twice a second. They answer from memory.

## What is left

- A consumer that uses `assign()` is not known if it gives its own offsets or reads uncommitted. Its first commit mends that, within a minute. A new coordinator does not know it for up to 2 s.
- Nor is it known if its shard knows 256 others, each topic of each counting as one, or if its `client.id` and group come to over 512 bytes. Any client can fill that table, so it needs a bound, and to hold everyone's markers once it is full would delay unrelated readers.
- A new consumer that starts before its group's commit, as from `on_assign`, is cleared by that commit. To doubt it would delay every reader whose neighbour's group is ahead.
- One that has been in no group, joins one, and reads on from the very same offsets is taken for none for up to a minute.
- A member that has stopped polling looks just like one that has read everything and waits for its position. After the times above, the node takes it for the second.
- On a connection that did not bring the events, as after a node's restart, only that partition's commit counts as progress. So a member that is busy with other partitions can get the marker too soon, as an independent test showed.
- A member that two nodes see at different addresses, or whose coordinator is an earlier build, is taken for none.

In each case the loss now needs the consumer to have fetched up to the partition's end.

## Why the rest was not built

A later review held that fixes were left to try. We went through them, and built none.

| idea | why not |
|---|---|
| Hold a member's marker until it commits, or for its `max.poll.interval.ms`. | That is the only whole fix for one that has stopped polling. A wait of 5 minutes was built, and timed out all three tests of Quix Streams, above. With no limit, a job that reads to the end and then commits never ends. |
| Tag only the markers that go out after the wait, and refuse a commit of one. | That job's last commit is of the same marker, and its `close()` follows just as soon. It would be refused at every run, and read the same events again for ever. The tag would also be a leader epoch, which [can deadlock the client](../librdkafka-deadlock.md). |
| Know a consumer with `assign()` by an OffsetFetch that is not stable. | An admin client sends the same. Its first commit makes it known anyway, and the default is `read_committed`. |
| Know one through a deputy, or after a takeover. | The shard must hear when that connection ends. That takes a new request between nodes, which [doors later needed](two-doors-close-skips.md#a-consumer-with-assign). |
| Ask all shards again at each marker, for one that has just joined a group. | That is 64 questions for each transaction and connection, from every reader that is in no group. |
| Count other partitions' commits on a connection that did not bring the events. | The node does not know whether any event lies between the commit and the marker. If none does, the marker would be held for as long as the group is busy. To find out takes a read of old data for each such partition, which is no small change. |
