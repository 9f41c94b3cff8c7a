# librdkafka's session, and a silent seed

**How it showed.** In `make chaos` at 3ba970e, the librdkafka group rebalanced after all nodes were replaced while an earlier one was frozen. Its consumer had timed out on ApiVersions five times in a row.

**The cause** is the client's own timers. It has one seed, a door that leads to any running node, frozen ones too. While the others are dead it can only lead to the frozen one.
librdkafka dials once at a time, and waits 10 s for an answer. It survives four such dials. During the fifth its 45 s session ends, and it discards its member id. No byte reaches a running node meanwhile.

**No server can fix that.** An independent review reproduced it on Apache Kafka 4.4. It also tried listing the door among the brokers 0, 1 and 8 times, which lost 1, 3 and 4 sessions of 150. A second seed saves the session.
So this is the open bug `silent-seed`, and an expected failure.

**What the rig records.** That consumer has a door of its own, which picks as the front door does and records each pick. The proxies record each of its requests, and its log gives its timeouts.
The checker (`test/chaos/check/known.go`) expects one rebalance only if all of this holds between a loss of all nodes and the client's `SESSTMOUT`:

1. Every dial and every request of the client went to a node that was frozen at that moment.
2. It timed out on its seed exactly four times, 10 s apart.
3. It knew of no coordinator ("broker -1").

It may then be assigned partitions once, and must resume at its commits. `TestEveryOtherLostSessionFailsARun` has fifteen near misses, which all fail a run.
The history of the run that failed is gone, so that it had this signature is inferred from what we wrote down of its log.

**What it costs.** Nothing in a node.

## The runs

Seed 3001 had Java and librdkafka. All ran on a machine whose other cores were at a load of 100 to 250. The nodes had an added goroutine that logged their memory.
"Before" is 4149cb2, "after" adds [the fix for waking](m5-waking-memory.md) and this change, and "merged" adds the fixes for groups, security, ordering and answers.

| build | seed | cores | verdict | |
|---|--:|--:|---|---|
| after | 3001 | 12 | passed | Readable in 1.41 s at worst, 213 MiB, 0.41% of live events late. librdkafka met one silent dial. |
| after | 5 | 4 | failed, as it had to | An altered rig with no opening, so some promises were not put to the test. Its door led five dials to the frozen node. librdkafka alone lost its session after 45,051 ms, and the checker named this bug. |
| before, and merged | 6 | 4 | broke no promise of safety, but put too few to the test | The altered rig with franz-go alone, twice on each: a node is frozen for 100 s, and wakes to a tenth of its CPU. With its tail empty no node passed 216 MiB. With it full, that node had 239 MiB before and 214 after. |
| merged | 3001 | 8 | **failed** | franz-go's classic group rebalanced: see below. Readable in 1.11 s at worst, 214 MiB, 1.4% of live events late. |

A later run of all CI, with the cores to itself, kept every promise under seed 3001. Its `make chaos-fresh` failed, when [librdkafka aborted](c-librdkafka-aborts.md).
Before that, `make chaos-fresh` was not run. In the last run of seed 6, which was starved, the old build also had four probes late, by up to 0.5 s.

**The failure of seed 3001 led to the open bug `refused-then-silent`.** In "kill the successor" the store served no reads, one node had been frozen for 4 s, another was killed at 414.9 s, and a third froze at 415.7 s.
At 415.8 s a classic franz-go member gave up its session, with "connection refused" from the one node that had died. So its group rebalanced. The rig's dialer hides only a second node's refusal, or one that comes at once.
By franz-go's source, a member that is refused as it looks for its coordinator tries one more broker, and gives up with the first error if that fails in any way. It gave up 0.83 s after the kill, and its timeout is 0.75 s.
We first inferred that it had asked the dead node and then the frozen one. More likely [a running node held its second lookup](c-franz-go-refused-twice.md), which is fixed.
The checker expects that complaint only 0.75 to 3 s after a death, with a node frozen throughout the wait, and then one assignment for each member within 10 s.

## What else can fail a run by chance

| | margin in the runs above | gates `chaos-fresh` |
|---|---|---|
| Readable within 2 s. Earlier runs had 2.0 to 2.1 s when a failure met a hand-over. | 0.6 s, and 0.25 s if the machine is starved | no |
| SIGTERM. A node's own deadlines come to 1.7 s, and a fifth of all stops use them up. | 0.2 s, and that 0.25 s | no |
| A dead member's partitions, while coordinators freeze in turn. | 10 s | no |
| The other bounds of time. | 6 s for the rerouting; not measured for the rest | no |
| librdkafka's session after [two faults in a row](../release-check.md#what-failed), or with [only a frozen coordinator](../failing-by-chance.md#librdkafka-and-a-frozen-coordinator) to talk to. Also a silent seed with fewer timeouts, since its last heartbeat came early. | not seen | yes |
| `refused-then-silent` with a rejoin that takes over 10 s. | 2 s | yes |
| A classic franz-go member that is [refused twice at once](c-franz-go-refused-twice.md#what-franz-go-does), in a way that is not [expected](c-franz-go-refused-twice.md#what-a-fault-run-expects), as on a connection that a cut has reset. | not seen | yes |
| Java's rejoin over 10 s after it has started again from its seed, or 40 s if a node is frozen. | 6 s | yes |
| A promise that is not put to the test. | The rarest are in the opening. Of those left to chance, the rarest came up 203 times. | those of safety |
| `--memory`. | 40 MiB | yes |

None of these was given an excuse. A failed run now ends with a line for each thing that failed it, and `.ci/run` repeats the end of each failed target before its summary.
One run of `make chaos` in CI failed for a reason that was cut from the output, and we still do not know it.
