# Three gaps in the fault runs

An independent review found that no fault run in CI had transactions, compaction or TLS, that `--safety-only` let two wrong answers pass, and that `late-delivery` excused any delay.

## One run with every feature

| option | |
|---|---|
| Put `chaos-features` and `chaos-secure` in CI. | Twice the time, and both have mostly failed: on bounds of time, on a promise that only a coincidence tests, and on `old-transactions-fail`. Neither has DeleteRecords. |
| Add the features to `chaos-fresh`. | No added time, but a change to its load, on cores that are already half full. |
| **A short run of its own, which fails on safety and on a feature that did not come up.** | Chosen, as `make chaos-all-features`. Seed 4201, the rate and the episodes were fixed before its first run. |

It caps no franz-go client below KIP-890. The other way round `old-transactions-fail` was to excuse a producer that never finishes, which could hide a real hang. So late requests under the older protocol are still only in `chaos-features`.

**DeleteRecords** cuts topics that transactions write to, so a start can fall inside an open or an aborted transaction. "Nothing deleted is served" is exact only at the owner. The documents give other nodes
"a few seconds", which the check takes as 5. By our reading of the code, a node that reaches neither the store nor its peers has no such bound for a topic that is not compacted. No episode does that for so long.

**Its first run failed.** It kept every promise about what is stored and read, but two readers never finished. They were Java's and librdkafka's, in no group, and had lost every node that they knew when all were replaced.
Java goes back to its seed when all its nodes are in backoff at once. Its log shows it dialling one dead node a second, with a backoff of a second, so that never happened, and its other trigger takes 300 s.
librdkafka's log shows no return to its seed either. Neither reached a live node, and the rig's nodes lack `--bootstrap`, so we took this for the known miss `replaced-in-silence`. [A review](reviews/changed-fault-tests.md) found that it was a new case of it.
These consumers now have the `metadata.recovery.rebootstrap.trigger.ms` that [failover.md](earlier-figures/failover.md#when-every-node-is-replaced) advises. The seed, episodes, load and deadlines are as they were.

**The second run passed,** in 5:12, with 2,360 transactions and 75 takeovers. By mistake another fault run shared its eight cores. So 7% of its probes were late, and some deliveries were late with no known cause.
Neither failed it, and no check of safety gave a false alarm.

## A false "nothing more"

Its three promises have bounds of time, and so were left out with the others. But a lag is timed from after the tool hears of an event until before it sends a fetch, so a slow machine can only shorten it, and a slow node can refuse.
They now fail every run, and have lost the 250 ms that a starved tool or node could excuse. A slow store still counts, since the promise has that condition. Seed 3001 had 20,588 such answers, and none was false.

## Why a delivery was late

A history did not show what a consumer was waiting for. The tap now records each request that takes 600 ms, with its node. The checker takes [the known causes](../test/chaos/fault-run.md#causes-of-a-late-delivery) off a delay, and holds the rest to 2 s.

| option | |
|---|---|
| Excuse a delay that overlaps any fault. | Some fault is nearly always in force. |
| Excuse all of a delay that overlaps a cause. | A wait of 750 ms would excuse a minute. |
| **Take off the time of the causes, and as long again to catch up.** | Chosen. With seed 3001 the causes cover 29 to 38% of the run for four groups, and 47% for Java's. |

We expected the stated causes to explain everything. Of 21,213 late deliveries in that run they explained 20,811. The other 402 were [another bug](bugs/behind-a-heartbeat.md).
That is one long history, so a rarer cause may yet fail `make chaos`. The report then says how much is unexplained, and the `kept-waiting` and `fetch-refused` entries show what the consumer met.
