# Whole nodes in virtual time

The simulator runs all that decides, and leaves out some 22,000 lines: the Kafka protocol, the transport and every shell. Most bugs were in those.
Only tests of processes ran them together, and those wait in real time and need cores to themselves.

[test/virtual](../test/virtual) runs `node.Run` and real franz-go under `testing/synctest`, where the clock moves only when every goroutine waits. It works.
A run with three nodes, two faults and an audit takes about 1.2 core-seconds. The whole suite takes one or two core-minutes, and eight to twelve under the race detector.

## Decisions

| question | options | chosen, and why |
|---|---|---|
| What does a node take from outside? | Only a network and a bucket; or those, its processors, its memory and its clock for pauses. | The second, as `node.Machine`. `compute` spins until the clock moves, so it would hang. The process's CPU time and heap would make a node's verdict on itself depend on the real machine, and on the other nodes. |
| Which network? | `net.Pipe`; loopback; TCP in memory. | The last. A pipe has no buffer, half-close or reset, and a goroutine that waits on a real socket keeps the clock still. |
| How are tests kept apart? | Empty the pools between tests; take the pools out of the product; a process for each test. | The last. A channel belongs to the bubble that made it, and `sync.Pool` would carry it into the next. The first option forbids parallel tests, and the second slows the hot path. Neither was built. |
| How many threads? | One for each test, or many. | One. Queues that are sized by `GOMAXPROCS` are then the same on every machine. More were not measured. The race detector needs no true parallelism. |
| Who judges? | A new checker; `test/chaos/check`. | The second, unchanged. The recorder adds a nanosecond to equal times, since the checker takes order from time. Each run must put 22 promises to the test. |
| What is a freeze? | Block the node's clock; inject every timer; hold all its I/O. | The last, with the clock for pauses standing still. The clock is read under locks, and a wait for a `sync.Mutex` stops virtual time. Injecting timers would touch every shell. |

## What it found

The first 240 runs, eight at a time on eight cores, all passed. Then about a thousand ran 32 at a time on those cores, and two failed.

- One never ended, because [a refused release was repeated without pause](bugs/refused-release-spins.md). That is fixed. A loop that only wastes a core in real time is fatal here, so this layer finds such loops.
- In one, franz-go aborted a transaction after its coordinator was killed, with "connection refused". By its source, only the lookup of a coordinator gives that error, when it has picked a dead node twice.
  That is the cause of `refused-twice`, and was not known to reach transactions. It is now the open bug `offsets-refused-twice`. The recommended dialer would have hidden it, so the clients stay stock.
  Only that one error is excused, and the transaction must then be absent.

A fault that kills two nodes at once was added, to make the second more likely. In 516 further runs of the harsher faults it showed 8 times, and nothing else failed.
Nine more runs were cut short by the time limit of that trial itself.

Four mutants in `node`, `api` and `laneio` show that the tests can fail: see the rows "shells" in [testing.md](../test/mutants/README.md#can-the-tests-fail).
The one that acknowledges commits early also failed 8 of the 32 runs with one kind of fault. That is a matter of chance, so each mutant names a story that is aimed at it.

## What it cannot do

- **Repeat a run.** So we thought, since Go picks the order of goroutines, maps and selects at random. [It now can](seeded-runtime.md).
- **Freeze timers.** A frozen node's timers fire on time. It may so give up work that a stopped process would still hold when it wakes.
- **Starve a node.** Computing takes no time and memory has no end. Overload must come from a narrow link or a slow store.
- **Run epoll, the S3 client, Java or librdkafka.** Connections take the transport's portable path, and the store is a `store.Bucket`.
- **Wait with a lock held.** If a second goroutine wants that lock, the clock stops. After a minute the rig panics with every stack. No such case has come up.

The record has no entries for faults or for what the store took, so the checker judges no promise of time, and no rebalance. Tests of single stories assert such things directly. No test here logs in yet.
