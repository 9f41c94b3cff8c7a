# Independent tests of ed801684, and of the fixes after it

All were made by models that had written none of the code, on real processes. Their finds are in [the list of bugs](../bugs/README.md). This page has what they covered, what the fixes cost, and the leads that are left.

| test | covered | not covered |
|---|---|---|
| the core | Twelve fault runs with 3 to 10 nodes and 800,000 events. No acknowledged event was lost, repeated or reordered, and no transaction torn. It judged promises 2-10, 12-14, 17, 21, 22, 27, 29-33, 35, 37, 39-41, 50, 51, 58, 80, 92-98, 102-108, 126, 149, 192 and 196. | the promises of time, and order without idempotence |
| clients and connectors | Eight clients on transactional, compacted and trimmed logs. Five fault runs, two with TLS and ACLs. Exactly-once Streams and MirrorMaker 2 under faults. | the rest of Connect, certificates, cuts, old releases |
| the operator's tools | Rolls to and from 5b3c11be, restores, events of 8 to 48 MB on a node of 256 MiB, and three alerts | limits on connections, groups and the catalog. Helm and lifecycle rules were only read. |

## Tests of the fixes

Three more tests tried the fixes, and each found harm that those had done: duplicates after a second lost connection, sound nodes unlisted by a client's own blip, groups listed twice, and a cooperative member's stall. Those were mended.
No tester tried the last mends, nor the refusals of small nodes, the wider zstd window, or the way around a damaged checkpoint.

- The changed tests that they read were as strict, but for two. One test of resent events had been weakened, and was restored. KafkaJS's excuse in `commit-given-up` was too wide, and now needs every node to name a living coordinator.
- The test of franz-go's last try to commit offsets does not check what committed.
- The arguments stand for `late-after-a-commit`, `sarama-kept-alive`, `foreign-producer-id`, `franz-go-eof-behind-proxy`, and `delayed-commit` with an unseen close.
- Fixes are left to try for `close-skips`, `kafka-python-commits-without` (refuse an empty partition if all events have keys), `moved-while-listed`, `remade-topic-skipped` and `taken-while-subscribing`.

## What the fixes cost

ed801684 and a build with the first half of the fixes ran `make bench` for 15 s, three times in turn, on a separate machine of 32 cores. That build had the shared partitions, the gaps before a start, and the first roll call of clients.

| | ed801684 | with the fixes |
|---|---|---|
| `swarm`: ack p99, ms | 1,071, 182, 193 | 179, 178, 190 |
| `swarm`: nodes' cores | 3.46, 3.34, 3.05 | 2.96, 3.04, 3.21 |
| `transactions`: commit p50, ms | 415, 416, 413 | 414, 414, 415 |
| `transactions`: store requests a second | 197, 197, 197 | 208, 208, 208 |

The one clear cost is 11 more gets a second with transactions. In the run with a p99 of a second, the load's own generator was late.

## A rehearsal of CI on a machine that stalled

For 80 s, two fault runs and six tests of `race-e2e` stalled together, on three separate sets of cores. Nodes of tests that pause nothing logged that they had been paused, and stores in memory did not answer either.
We take that for the machine's host, and did not find what it was doing. `make chaos` broke five promises of time or of sessions then, and none about data.

## Leads that have no test yet

[The next review](fourth-fixes-after-5b3c11be.md#leads-that-have-no-test) says which of these, and of the last reading below, are left.

- Under KIP-848 with kills, Java's `poll()` twice threw "Cannot set a new position without a valid current position".
- Two members of a classic franz-go group once held a partition for 50 ms.
- Three stalls of readers, which [a narrower check](../bugs/delivery-excuses-after-failures.md) does not explain. That page also has `held-for-an-owner` at 3.5 s.
- Nodes never list `--bootstrap` to librdkafka, though docs/failover.md and `replaced-in-silence` suggest that it helps.
- A late InitProducerId may fence a live producer.
- Java splits batches without end if an oversized event shares one with a tiny event. At a modest rate, Kafka did not stall and Driftlog did.
- A transactional librdkafka producer once hung for 20 s after its machine's link had failed three times. That was with the first roll call of clients, which has been replaced.
- `group describe` and `status` count trimmed events as lag, and partitions with no commit. The metric counts neither, so its alert does not see that lag.
- Snappy events of 15 MB took a node of 256 MiB to 251, with no other load.
- With stalled puts and a killed owner, an append now gets its error after up to 5.7 s, and before after 4.6. With hanging gets of packs, DeleteRecords takes 5 s, and took 0.2.
- Real cuts of 2.5 s from one node now fail some of librdkafka's watermark queries with `_DESTROY_BROKER`.
- With the grace after a failure, retention once missed its minute by 3 s under heavy faults.
- After a pause, DescribeLogDirs once gave 16 entries for 12 partitions.
- A run of mixed builds had one early PRODUCER_FENCED.
- A stop just after a waiver may put a milestone that brings the needs back.
- A stock consumer in no group stays at the old addresses once all nodes are replaced, so `chaos-all-features` still sets a client's timer. It is [listed](../bugs/stays-at-old-addresses.md).
- [A fix](../bugs/late-reads-on-idle-cores.md) for late reads cut their worst case from 2.01 s to 1.65 s in virtual time. It has since been taken.

## A last reading

An independent reading of the fixes that no tester had run found these. None was shown on real processes.

- **Since d34dc813, a member may serve deleted events for a moment.** After a pause, an owner's echoes have `unknownAge`, and `Replica.outdatedBy` trusts them all the same. That also lifts `read.MaxAge`.
  It takes an owner and a member that are frozen together while a successor takes a DeleteRecords. A mend would ignore such echoes, and use an echo only in `mayLackDeletions`.
- The tests of small nodes are looser than the expected failures that they replaced. They allow two shares of the catalog and 2.5 rooms of groups, where those allowed one. None checks that a node which is cut off loads no lane.
  Rows 36, 109, 167 and 187 of docs/promises.md are out of date.
- Replicas that leap, and `ReadBare`, still fail on a damaged checkpoint. A sweep can keep that one and delete the sound one.
