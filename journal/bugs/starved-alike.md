# A node stayed out as slow among nodes that were starved alike

**Found** by an independent check, which ran tests on overloaded cores. 34 of its 35 failures were "node is not ready".

**How it showed.** Three nodes shared a core with forty spinning processes. One gave up its work, reset its clients, and failed `/readyz` for up to 115 s, until the shortage ended.
With some 45 clusters on twelve cores, 9 of 16 runs of `TestALoopCopiesExactlyOnce/franz-go` failed so.

**Causes.** We logged each window's delays at all three nodes.

- Each node's ticks were overdue for 400 to 900 ms of every second, and its round trips swung between 30 and 400 ms. So every few seconds one had twice its neighbours', which counts as late. Their probes of 64 KiB still passed.
- To come back, a node had to get a sixth of two processors for 0.3 s, whatever its neighbours got. A node with a small CPU quota fails that too, even if only its link had been slow.

**Fix.** [crowding.go](../../internal/cluster/fitness/crowding.go) keeps how long the neighbours' ticks were overdue, at worst, in the last eight windows.

- As much of its own stall as they share is taken out of a node's other delays, before those are compared.
- A node has to compute only while the stalls that led to its spell would still count as late beside theirs. If they stall as it did once they have its work, it comes back.

| other ways | why not |
|---|---|
| Mend only the way back. | Each false spell still resets clients, and the waits double: the third lasts 40 s. |
| Neighbours compute too, and say what share they got. | A ping has no room for a figure that older builds would pass over. And in the log, all three nodes' delays rose to seconds at about the time that one began to compute. |
| A neighbour that cannot compute vouches for nobody. | Nodes with small quotas could then never leave out one with a slow link. |
| Hold a node to its own quota. | It does nothing for a crowded machine, and a node with far too small a quota would pass. |

**Tests.** The three of [crowding_test.go](../../internal/cluster/fitness/crowding_test.go) fail without the fix. With real processes and forty spinners for three minutes, a node went out five times before, for up to 44 s. In one run after, none did. In another two did, for 9 and 11 s.
Those were owners with most of the work, which stalled for 770 and 880 ms a second. A node with little work stalls far less on the same core, so that case is left, and ends with its spell.
On crowded cores the loop then passed 24 of 24 runs.

| `make scale`, for the one owner: the last second with late acks | before | after |
|---|--:|--:|
| `slow-cpu` at 3,000 events/s, side by side | 8 | 7 |
| the same, on cores that other tests crowded | not run | 13, and six later ones |
| `slow-link` | not run | 7 |

**Cost.** While all nodes are starved, a slow link or path to the store must be worse by their stall to be noticed. A node whose ticks are overdue for less than 300 ms a second comes back after each wait, and goes out again if it is still late.
