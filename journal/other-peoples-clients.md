# Other people's clients

## One contract, with the logic on our side

Eleven clients in four languages must run the same tests, and fault runs need two of them. A driver could have numbered and paced its
own events, but then that is written seven times. Instead a producer reads events from standard input and prints what its client
tells it. Numbering, pacing and noticing an offset reset are written once, in Go.

The tests were run against Apache Kafka 4.4 first (`-brokers`), all but those that kill a node. So when one failed on Driftlog, the
driver was known to be good.

## Fresh answers are slow for clients that ask one at a time

`TestGroupSharesATopicAndResumesFromItsCommits`, 512 partitions, three joins; one run each on a busy machine:

| client | Kafka, one broker | Driftlog, 30-150 ms store |
|---|---|---|
| Java 4.4 | 17 s | 16 s |
| librdkafka | 11 s | 19 s |
| KafkaJS | 20 s | 94 s |
| aiokafka | 9 s | 114 s |
| Sarama | 5 s | did not finish in 240 s; 163 s after the fix below |

OffsetFetch, ListOffsets and OffsetCommit each take a round trip to the store. Waiters share it, but a client that waits for one
answer before it asks the next question has nobody to share with.

For Sarama it was worse than slow. It holds a connection's lock from request to response, and starts all partitions at once, with
two ListOffsets each. A heartbeat then waits behind 170 of them, about 15 s, and its session is 10 s. The session ended during
start-up, and start-up began again.

| option | |
|---|---|
| Trust a confirmation for some milliseconds. | That is a lease. A paused node would give a stale "latest". |
| Answer "earliest" without confirming. | It halves the ListOffsets, but the heartbeat still waits behind 170. |
| Tell Sarama's users to lengthen the session. | They would find out by an outage. |
| **Count those questions as heartbeats** of the member that last sent one on the connection, for five minutes at most. | Sessions are soft state, so safety is not involved. |

Start-up is still slow, and `docs/compatibility.md` says so. The tests' limit against hanging was 4 minutes for all; for these three
clients it became 10, with the same load and checks. Sarama joins three times in the test that kills a node.
[A review](reviews.md) took most of that back.

A second look found nothing for the server to do. Requests that are queued on a connection already share a round trip, but these
clients send the next only when they have the answer, so no round trip that began after it can be under way yet. "Earliest" is a
claim too: a successor may have acknowledged a DeleteRecords. And KafkaJS's time goes on commits, one for each partition's batch,
each of which has to be stored. Its own `partitionsConsumedConcurrently: 64` lets them share: `TestClientsCarryOnAcrossANodesDeath` took
55 s with it and 206 s without, one run each. The test keeps the default, which is what users have.

## KafkaJS and OUT_OF_ORDER_SEQUENCE_NUMBER

After a node's death, KafkaJS got that error, which no fault may cause. The first guess was a bug in the takeover. Logging the
sequence of each event that KafkaJS sent showed otherwise: in one run of 16,174 events it gave 419 sequence numbers to more than
one event. When a partition moves to a broker that has already answered for the same `send`, KafkaJS skips it, reports success, and
uses the numbers again for the next events. No broker can do right by that. The driver now sends again what the answer leaves out,
and the test is unchanged.

## Not explained

Once, with the machine's load at 50 on 32 cores, Sarama retried its batches for one lane although there was no fault and no takeover.
The start of its log was not kept, and twelve more producers did not repeat it. Failing tests now keep their drivers' whole logs.
