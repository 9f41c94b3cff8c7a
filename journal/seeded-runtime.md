# Whole nodes that repeat from a seed

[Tests in virtual time](virtual-time.md) ran whole nodes, but no two runs were alike. A failure in CI could not be repeated, and a commit that had passed could fail the next time.
An independent review showed that a patched runtime cures this. [test/virtual/seeded](../test/virtual/seeded) now makes such an overlay from the installed Go.

## What the seed must decide

| source of chance | the review's trial | chosen |
|---|---|---|
| The order of goroutines | Stop preemption, turn the collector off, and sleep until all other goroutines have parked. | One goroutine of the bubble has the turn, and the others wait in a queue that Go's scheduler does not see. The turn passes only when the program waits. |
| The collector | Off. A short test took 275 MB, and one drawn seed allocates 1.3 GB. | On, since it cannot change whose turn it is. That seed takes 260 MB. Pools are never emptied. |
| Maps with pointers as keys | Number each 8-byte key that looks like an address. | Walk the key's type, number each pointer at first sight, and keep its object so that the address is not used again. That holds about 30 MB in such a run. |
| Weak pointers | Not met. | They keep their objects. Otherwise `crypto/tls` would parse a certificate again once the collector had taken it, which makes a map and so draws a number. |
| `math/rand`, `select`, timers that are due together | One seeded stream. | The same. A `select` also starts its timers in the order of the source, and not of their addresses. |
| `crypto/rand` | `testing/cryptotest` | The same. |
| `/metrics`, whose length depended on the real heap | Not met. | The process's own metrics come from `node.Machine`, and virtual nodes have none. |

The queue costs about 60 lines more than the trial. In return the rig's watchdog can still run in real time, and a run repeats under the profiler and on starved cores.
A woken goroutine goes first or last with even odds, as under the race detector. So the seeds also try orders that Go's usual scheduler seldom gives.

The overlay has no line of Go's. It adds two files, a first statement to ten functions, and renames a few calls. It finds each place by the function's name, and refuses any release but 1.26, or one in which a place is missing.
`TestOneSeedGivesOneRun` runs a door, four nodes and three faults twice, and compares the logs and a last random number. `-twice` does so for any test, and all 307 tests that do not draw their faults repeated exactly on a crowded machine.

**Two holes that we missed at first.** One run of that test in about 25 differed, on a starved machine. With `GOGC` at 5 or 10 it differed each time, which is the quick way to look for such holes.
We blamed weak pointers, and one run in eight still differed. With the order of a `select`'s timers mended too, twelve settings of `GOGC` from 1 to off agreed. We did not try that second cure alone.

**What a fixed seed does not give.** Any change to the code deals every run anew. A test that fails one run in a hundred still fails one commit in a hundred, but it then fails each time, and can be studied.
The run under the race detector has no seed, so that goroutines are still preempted there. It can fail by chance as before. So can the four mutants that these tests catch.

## Expected failures

A test that shows an open bug used to pass with the symptom or without. `known.Expect` now fails it if the symptom is missing. Twelve tests call it.
Three that show a delay do not, since their symptom depends on drawn latencies, and nor does the load, which meets `offsets-refused-twice` once in many runs.

## A door in virtual time

`door.Machine` gives a door its sockets, its relay and its clock, as `node.Machine` does for a node. So the real watches, keeper and resets run here. Only the loop that copies bytes is the rig's, since the real ones call the kernel.

`make virtual-seeds` draws three to eight nodes, their lanes, and six single faults for each seed. Stock franz-go behind the door must meet [the targets](../docs/failover.md#time-bounds), no group may rebalance, and no known bug is excused.
A second test draws six faults that overlap, the door's own among them, and judges safety and progress. A seed of each costs about 30 core-seconds together, with no hot spot: the largest parts are the collector and the mesh's handshakes, at 11% each.

## What it found

Times are the longest ack of each fault, in ms. The first 40 seeds ran before [takeovers began on suspicion](suspicion.md), and 120 others after that and the other work on failures. All met the targets, with no rebalance, and no read was over a second late in the later ones.

| a node is | before: faults | median | worst | after: faults | median | worst | target |
|---|--:|--:|--:|--:|--:|--:|--:|
| stopped | 36 | 408 | 458 | 96 | 313 | 499 | 500 |
| killed | 31 | 510 | 666 | 129 | 386 | 557 | 1,200 |
| without power | 33 | 943 | 1,124 | 107 | 633 | 1,225 | 2,000 |
| frozen | 35 | 957 | 1,190 | 105 | 632 | 1,145 | 2,000 |
| cut from the door | 32 | 1,048 | 1,502 | 82 | 1,025 | 1,455 | 2,000 |
| cut from its peers | 31 | 1,122 | 1,389 | 98 | 738 | 1,091 | 2,000 |
| cut from the store | 42 | 1,427 | 1,645 | 103 | 1,343 | 1,555 | 2,000 |

So a cut from the store or from the door is now the dearest single fault. Forty seeds in between passed too, and so did 100 of overlapping faults. We have not yet run thousands.

A stop once took 499 ms, and its trips to the store can add up to over 500. So the test holds a stop to the promise of 750 ms, and not to the target, or some commit in twenty might have failed by the luck of its deal. That limit had not failed a run.

In its first rehearsal the run under the race detector failed once, in a new test of a frozen lender. The ninth seed repeated that failure, within a minute.

**A wrong measure.** We first timed reads at the groups' members, and saw up to 1.8 s. But those members commit and wait between polls, so we infer that this was the wait for a coordinator. Reads are now timed at a reader that commits nothing.

## Fresh seeds as a guard for CI

The run under the race detector has no seed, so a test that fails on a few seeds fails CI by chance. While other work landed, the whole suite ran with 16 fresh seeds, each on the newest commit, at about 20 core-minutes a seed.
With 50 more of their own, the two drawn tests had 178 further seeds each, and none failed. That is still not thousands.

One run failed, in a test of two heirs that was minutes old. It then failed on 4 seeds of 40, and the fault was the test's: it made members lose the store.
So seeds are better spent on new tests than on all. The 16 new ones then passed 60 seeds each, which took nine minutes on six cores.
