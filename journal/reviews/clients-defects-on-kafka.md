# An independent run of clients' defects on Apache Kafka 4.4

Seven open bugs were listed as not ours, on our own runs or on argument alone. A reader who had no part in those tried each on Apache Kafka 4.4.0, and traced Sarama's duplicates.
**Six hold. `taken-while-subscribing` is ours,** and is still open. No code of the product changed.

| bug | on Kafka | verdict |
|---|---|---|
| `close-skips` | 12 of 12 | the client's |
| `unrecognised-franz-go` | duplicates in 1 of 3 runs | the client's |
| `unrecognised-librdkafka` | the offset -1 in 6 of 9 runs, and no abort | the client's, as far as it was shown |
| `revoked-while-asking` | the stray fetcher in 9 of 9, and a commit that went back in 4 of 33 | the client's |
| `old-retry-append-time` | 4 of 4, with scripted requests | Kafka refuses more than we do |
| `old-password-in-doubt` | 9 of 9 logins | Kafka does the same |
| `taken-while-subscribing` | 3 of 3 after a failed heartbeat, and **0 of 3 with no fault** | **ours** |
| `old-sarama-duplicates` (new) | 5 of 5 runs with lost acks, and 0 of 5 with a kill | the client's |

Kafka had one broker that was also the controller, and a second where a follower was needed. Its internal topics had one partition and one replica, and new groups had no initial delay.
Driftlog was 6f14b66e, under `driftlog dev --door=false`. librdkafka was 2.16.0, through confluent-kafka. All shared four crowded cores, so the counts show what can happen, and not how often.
The programs were written for this run and not kept, but for franz-go's. Only `taken-while-subscribing` and Sarama were run on Driftlog too.

## close-skips

Three transactions had one event each. A consumer with default settings polled the event at offset 0, slept, and closed. It committed 6, the end, in three runs each of the classic protocol, KIP-848 and `assign()` after 2 s, and in three after 45 s.
With the same events in no transaction, all four controls committed 1.

## unrecognised-franz-go

This was [our own program](../../test/known/testdata/on-kafka/old_franz_go.go) with other addresses, so only the run is independent. franz-go 1.18.1 sent 700 events while the follower was frozen for 10 s.
In three runs Kafka stored 0, 24 and 0 events twice. It also acknowledged 1, 1 and 2 that it did not have.

## unrecognised-librdkafka

The producer was transactional, as the bug says and as our earlier run's was not. It had its own software name and `client.id`.

| fault | settings | successes with no offset |
|---|---|---|
| A relay holds every fifth ack for 2.2 s. | `socket.timeout.ms=1000`, `socket.max.fails=0` | 10 of 30, in each of three runs |
| the same | `socket.timeout.ms=1000` | none, in three runs |
| none | as in the first row | none, in one run |
| The follower is frozen for 3 s. | `request.timeout.ms=1000` | 3 of 40, in each of three runs |

**Not shown:** the abort of its process, which no run aimed at, and the offset -1 with default timeouts.

## revoked-while-asking

The steps were [those of our journal](../bugs/l13-revoked-while-asking.md#on-apache-kafka), with a relay that holds the first member's ListOffsets. Each control held nothing, and showed nothing.

| | eager | cooperative | KIP-848 | controls |
|---|--:|--:|--:|--:|
| 64 partitions: all 32 that it had given up were in fetch state `active` | 3 of 3 | 3 of 3 | 3 of 3 | 0 of 3 |
| the same runs: a commit went back | 0 of 3 | 0 of 3 | 0 of 3 | 0 of 3 |
| 256 partitions, three trials at once in one process on one core: a commit went back | 0 of 3 | 0 of 3 | 0 of 3 | 0 of 3 |
| 256 partitions, one trial at a time on one core: offset 0 came again, and the commit went from 7 to 1 | 1 of 5 | 0 of 5 | 3 of 5 | 0 of 3 |

**Not shown:** the commit going back under the cooperative protocol, which our own run had.

## old-retry-append-time

No stock client is known to retry so late, so the requests were scripted. A topic had LogAppendTime, and a producer stored ten batches with falling timestamps and then sent each again.
Kafka answered the first five with OUT_OF_ORDER_SEQUENCE_NUMBER, and the last five with their offsets. It did so with timestamps ten minutes ahead or behind, and with 0 or 200 batches of another producer after each.

## old-password-in-doubt

Kafka has no store, so the second broker lost its controller: a relay broke each of its requests. Once the first broker no longer listed it, three SCRAM users were deleted there.
Each then logged in at the second broker after about 2, 25 and 48 s, and was told of a topic. The first broker refused the one that was tried there, and the second refused all three once the relay was mended.
In a control with no fault, the second broker refused a user 2 s after its deletion. Kafka had no ACLs, and reads and appends were not tried.

## taken-while-subscribing

Two consumers of Java 4.4.0 used KIP-848, on a topic of two partitions. A relay held A's first assignment until A had stopped polling. After 7 s A subscribed to another topic, and B joined.
A polled again once B had the partitions, or after 35 s. In half of the trials the relay also broke the connection at A's first heartbeat after its change. The table counts those in which A's listener was given partitions that B held.

| `enable.auto.commit` | fault | Kafka | Driftlog |
|---|---|--:|--:|
| false | one heartbeat fails | 3 of 3 | 3 of 3 |
| false | none | **0 of 3** | **3 of 3** |
| true | one heartbeat fails | 0 of 3 | 0 of 3 |
| true | none | 0 of 3 | 0 of 3 |

With no fault, Kafka gave B nothing until A had polled. Driftlog gave B the partitions after 8 to 10 s. [The bug's entry](../bugs/taken-while-subscribing.md#it-is-ours) says why, and why no cure was built. librdkafka and franz-go were not tried.

## Sarama 1.38

The idempotent driver of test/clients, with Sarama 1.38.1, sent about 240 events a second to eight partitions.

| fault | runs with duplicates | events stored more than once | acknowledged and not stored |
|---|--:|--:|--:|
| Kafka: a relay drops an ack and its connection every 0.5 s, for 9 s | 5 of 5 | 11 | 36 |
| one node of Driftlog: the same | 3 of 5 | 19 | 0 |
| Kafka: one broker of two is killed | 0 of 5 | 0 | 120 |
| three nodes of Driftlog: three kills, 5 s apart | 0 of 5 | 0 | 0 |
| three nodes of Driftlog: eight kills, 2.5 s apart | 0 of 5 | 0 | 0 |

In all 30 cases the first two copies had **one producer id, different epochs, the same sequence and different timestamps.** That sequence was 0 in all 11 on Kafka and in 12 here, and 1 or 2 in the other 7, behind such an event.
One on Kafka had the epochs 60 and 65, at the offsets 17 and 18, and timestamps 410 ms apart. [The bug's entry](../bugs/old-sarama-duplicates.md) has the cause.

The client failed about a fifth or more of its events in every run, and hung in two of those with eight kills. Why Kafka acknowledged events that it did not store was not traced.
An earlier five runs on each, with a drop every 2 s, had no duplicates. They are left out, since their relay also broke each connection that sent a Produce without the topic.

**Not shown:** duplicates from kills, on either. The first report's logs were not at hand, so that it had this cause is an inference: a kill also breaks a connection while events are failing.
