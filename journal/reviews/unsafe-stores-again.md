# Review of the races, the dialler, partial requests, the mesh and admission

An independent review tried to make [the proof of put-if-absent](../bugs/unsafe-stores.md) pass an unsafe store, condemn a sound one, or stall.
The runs shared eight cores with each other, so their times are rough.

## Faults, each fixed after a test had shown it

| fault | fix |
|---|---|
| **A sound store was condemned, which stops the cluster.** Two nodes raced through the bucket, and the invited one could not delete. It read the invitation and the old messages again, and won keys that the other had won and deleted. | The invited node names a new place for each race's messages, and skips the invitation that it took last. |
| **Running nodes ignored a start that had failed through their own endpoint.** Their next race could be ten minutes away. | They read that record every 15 s, and race themselves while it is there. To trust the record would let one node with a wrong proxy stop all. |
| **Two data races.** A listing or a partly failed delete changed its request while a twin, or `Driver.Oldest`, read it. | Each reads a copy. |
| Puts that an outage never answered held a start for 30 s, however short the outage. | Another round starts beside one that has taken 2.4 s. |
| Races without a verdict hardly backed off: 149 in a minute, of 48 puts or more each. | Waits double, up to 2 s for a node alone and 3 s for a pair. |
| A store that takes small bursts gave two nodes no verdict. It took the first puts of each sweep, which are to different keys. | The race goes on with one key at a time. With the backoff, joining an idle cluster at 60 requests a second fell from 8-11 s to 3-5 s. |
| A lifecycle rule on heartbeats passed `doctor`, and made nodes say that it loses events. | Both use one list of prefixes. |

## Still open

**Joining a busy cluster whose store is near its rate limit is worse than at 7108f58.** Three nodes carried 500 events a second, and a fourth was started and killed three times.

| limit, requests a second | build | seconds to join | ack p99, seconds |
|---|---|---|---|
| 100 | 7108f58 | 1, 2, 2 | 0.4 |
| 100 | before this review | 4, 26, 24 | 5.5 |
| 100 | with the backoff | 3, 38, 4 | 5.4 |
| 100 | and single keys (three runs) | 2 to 24 | 3.7 to 4.0 |
| 100 | and no replicas before admission (chosen, three runs) | 3 to 9 | 0.6 to 1.0 |
| 60 | 7108f58 | 2 to 32 | 14, 20 |
| 60 | backoff and single keys | 41, and over 43 | 12, 12 |
| 60 | and no replicas before admission | 44 | 5.2 |

The first guess was that the races' own puts did this, but the backoff gained nothing there. One joining node had 12,244 throttled gets of class `flush`, which the driver does not pace, in 12 s.
It was preparing replicas through the store, and so kept that too busy to decide its race. A node now tends none until it is admitted. Only these runs show that: it has no test.
No run lost an event, but in one of 7108f58 readers fell behind retention.

**A very short window can be missed.** See the third row below. The next race is ten minutes later.

Seen by reading, and left: a node whose invitation cannot be put blames its peer. A node that wins no key and has one put unanswered waits out the race's patience.
An impatient listing is given up at the failure at which it drops a bad token, so it starts again. A feed ends when an ask cannot be written, even with messages unread.

## What held

All gateways buffered bodies, and each start had a prefix of its own.

| store | admitted |
|---|---|
| two nodes on two gateways, no latency | 0 of 20 |
| the same, 30 to 150 ms and 20 ms of jitter | 0 of 20 |
| the same, no latency and 20 ms of jitter | **1 of 40** |
| one gateway with no lock, no latency and 20 ms of jitter | 0 of 30 |
| one name for two gateways, with no latency and with much | 0 of 60 |

- No alarm came from a sound store with 409s, errors, lost answers, silence and late puts, while nodes were paused and a joining one was killed.
- The `verify` of 7108f58 passes such a bucket, also with `unsafe/store` in it. The policy that 7108f58 documents covers the new prefixes.
- With 2% of DNS queries lost, ack p99 was 193 ms and the longest gap 200 ms, and eight addresses got 31 to 37 connections each. With `SlowDownWrite` at 60 requests a second it was 748 ms.

By reading only: late twins on collected slots, and an emptied bucket, condemn nothing. Every half that `Converse` waits for ends with its connection or context.
Admission keeps its rules. The tests that these commits changed are as strict as before. The polls cost 0.57 gets a second for each node, so 500 nodes use a twentieth of what S3 allows a prefix.

Not tried: real stores, a copied bucket, hundreds of processes, and simultaneous starts beyond the existing tests.
