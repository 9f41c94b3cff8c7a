# Protections that ended at an untried release

**The problem.** An independent review found that `lone-acks` ended at librdkafka 2.17, which was not out yet. That release would have reported offset -1 for stored events, or aborted.
The same habit had two more cases. A client whose version could not be read was left out of every range. And in most rows a wrapper was judged by its own version, so confluent-kafka-js 1.9 counted as librdkafka 1.9.

**The rule now.** A range ends only at a release that is known to have the fix. A client of an unknown release is inside the range, unless the remedy harms the releases outside it. A wrapper goes by the library's version.
`TestAProtectionLastsUntilAReleaseIsKnownNotToNeedIt` failed in all seven cases before.

| row | its end | an unknown release |
|---|---|---|
| `lone-acks` | removed | gets it now |
| `untold-ends`, `never-steer` | kept: franz-go 1.22.4 and Java 3.4 have the fixes | gets them now |
| `no-refusals`, `doubt-first` | kept: franz-go 1.20.7 and 1.22.2 have the fixes | got one of them already, [by its traits](l1-false-acks.md#where-its-name-does-not-tell-it) |
| `doubt-in-transactions`, `wake-offsets` | none | gets them now |
| `doubled-nonce` | only describes the client: everyone gets it | |
| the other rows that begin at a release | none | still left out: their remedies rest on what newer releases do |

**What it costs.**

- librdkafka's manual says that DUPLICATE_SEQUENCE_NUMBER brings no offset, though every release so far passes it on. One that followed its manual would report no offsets until the range is ended there. The tests of the real client check its offsets, and would show that.
- A Java or franz-go consumer that gives no version gets no preferred replica, so it may read from another zone. franz-go gives none in a binary that `go test` builds. The alternative was a reader that stays at a dead replica for 30 minutes.
- No client is left that gets `no-implied-acks` without `lone-acks`, so a transaction's first batch on a connection is never refused for being the first.

## Clients that hide their names do the same on Apache Kafka

A node cannot protect these, since each remedy would mislead other clients. So we ran them against Apache Kafka 4.4.0, with two brokers and default settings, under the software name `checkout`.
The programs are in [test/known/testdata/on-kafka](../../test/known/testdata/on-kafka).

| known issue | the run | on Kafka |
|---|---|---|
| `unrecognised-librdkafka` | librdkafka 2.16.0 with `socket.max.fails=0`. A relay holds one answer in four past the client's timeout. | 13 of 40 successes had no offset. We did not try to provoke the abort. |
| `unrecognised-franz-go` | franz-go 1.18.1 sends 700 events to two partitions, one with a deadline of 1 s. The follower is frozen for 10 s. | In three runs, 0, 25 and 24 events were stored twice. Kafka also acknowledged 2, 1 and 1 that it never stored, which Driftlog's digests prevent. |

**A wrong turn.** The first runs of franz-go showed nothing, and we changed its deadlines twice. The follower had in fact exited during the first run, so the later ones froze nothing.
