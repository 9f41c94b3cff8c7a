# Fault runs that fail by chance

**The problem.** In five runs of CI, `make chaos-doors` and `make chaos-all-features` each failed once, and `make chaos` once passed with 0.22 s to spare. All four fault runs must pass for a change to land.

**The method.** We ran the four targets with CI's flags, two or three at once on ten cores of a busy machine, each from the newest commit. Each report now prints its *margins*: for every promise of time, the observation that came nearest to its bound.
No limit, load or seed was changed.

## What we found

| cause | where | what was done |
|---|---|---|
| franz-go gave up a join that had waited a session for a dead member. | Any of the four; one run of nine | [Mended](bugs/c-long-join.md#the-fix-for-joins) in the coordinator. |
| librdkafka backed off from a node that had been killed and was back. | `chaos`; the near miss | [Mended](bugs/librdkafka-backs-off.md#after-a-kill) by holding its Metadata. |
| Java's driver could not report a backlog in the time allowed. | `chaos`; one run | [The driver is faster](#a-backlog-behind-the-driver). |
| The checker wanted a deleted, aborted event to be read. | The two short runs; one run | [The checker has the manual's rule](#an-aborted-event-that-is-deleted). |
| The checker guessed which transaction a held request was from. | The two short runs; not seen to fail again | [The proxy records when it was sent](#a-request-that-a-cut-has-held). |
| The rig spent its time finding out who had dialled. | Any, on a starved machine | [Connections share that work](#who-has-dialled). |

### A backlog behind the driver

Seed 3001 freezes a node for 150 s, and replaces all others 15 s later. If Java's consumer has just asked the frozen one for Metadata, it knows no living node until that wakes, which is a listed bug.
It then has 10 s, and the 2 s of the promise, to read 230,000 events. It took 12 s, with no starvation, and 2.83 s were unexplained.

Most of that time was the driver's. It called `String.format` for each backslash, which is one byte in 64 of these events, and made a system call for each event.

| 240,000 such events from one node (two runs each; four for the second row) | s |
|---|--:|
| before | 5.8, 6.7 |
| with no `String.format` | 3.6 to 4.0 |
| **and writes of up to 4 KiB** | 2.6, 2.8 |
| librdkafka's driver, which is as it was | 4.7, 5.1 |

### An aborted event that is deleted

A reader of uncommitted events began at offset 337, and got 340 with no error, while DeleteRecords moved the start. We first took that for a wrong answer. But 337 had been aborted, and a reader that has missed
[only markers and aborted events](bugs/commit-at-a-deleted-marker.md) is not out of range, at either level. The simulator had been given that rule, and this checker had not.

It now lets a reader pass an event only if that is not committed, a deletion had named it by the scan's end, and some node has given a start past it. The audit may pass none.
It would not notice a reader that passes an event whose transaction is still open and later aborts. A second reader found it sound.

### A request that a cut has held

`abort-after-a-lost-add` showed in four runs of `chaos-all-features` in seven. The checker knew a held Add by its being seen within 100 ms of the cut's end, on a connection that had been used before.
A busy rig can take longer. The proxy now tells the tap how long it has held each request, so the checker needs no guess. A second reader found that stricter.

### Who has dialled

Nodes' links are encrypted, so the rig finds a caller by listing each node's open files. It did so for every connection, which took 28% of its processor time in 15 s around an outage of the store, and 4% at another time.
We infer that this fed on itself on a starved machine, where links stayed down for a minute: a handshake that is late is begun again. Connections that come together now share one listing. The gain was not measured.

## The runs

| target | before the mends: runs | failed | after: runs | failed |
|---|--:|--:|--:|--:|
| `chaos` | 2 | 1 | 2 | 0 |
| `chaos-fresh` | 1 | 0 | 1 | 0 |
| `chaos-all-features` | 7 | 3 | 5 | 0 |
| `chaos-doors` | 5 | 1 | 5 | 0 |

"After" is from the cure of the long join on, and has one rehearsal of all CI. Two more runs had that episode 28 times, and dropped no live member. So few runs cannot show a rate of a few percent.
No run lost an event or gave a wrong answer, with merged batches, lenders, hand-overs, takeovers on suspicion and the doors' relays at work.

In the two later runs of `chaos`, the thinnest margins were 0.61 s for a probe's read, 0.73 s for a live group and 0.19 s for SIGTERM.
"No copy passes for current 600 ms behind" had 0.20 s, but slowness cannot break that one: a node refuses at that very age.

## Our own mistake

For minutes at a time we ran up to four fault runs and two builds on the ten cores. Nodes, and in three runs the rig too, then waited for a core for half of their time or more. Four runs broke promises so, and two of those also showed a cause above. Under TLS that does not pass by itself:
clients with timeouts of a second never finish a handshake, and each try costs another. So give a short run its eight cores, and look at the `starved` entries of a history before anything else.

## Other ways to fail with no wrong answer

| | |
|---|---|
| A case that must come up | The rarest, a transaction that expires, came up 7 to 15 times a run. The promises that one episode tests have it in the opening. |
| Ports | The rig holds each node's ports for the whole run, below the range of outgoing connections. |
| Downloads | Maven and pip fetch the clients once, under a lock, with their own retries and none of ours. |
| Memory | Nodes reached 210 to 223 MiB of 256. |
| SIGTERM | A node gives itself 1.7 s of the 2, and uses them when the store is unwell. One stop took 2.05 s on overfilled cores, and the next slowest 1.82 s. To gain a margin we would have to shorten the drain. |
| A member's link is cut just as a reader is sent to it | Seen once, in `chaos-fresh`, where time decides nothing. The member took over 750 ms to confirm an OffsetForLeaderEpoch, and franz-go asked again a second later: 2.17 s. It was not mended. |
| Five nodes of six are stopped at once | The last one took a lane cold, in 2 s, and a franz-go group had 0.46 s to spare. It was not mended. |
| A SyncGroup behind a dead leader | The rest of `long-join`. The check names it only if the coordinator is stopped. |

## Before release 0.2

We ran one target at a time on eight cores, and once all four in a rehearsal of CI. No limit, load, seed or check was changed.

| cause | where | what was done |
|---|---|---|
| A producer that a node had reset was refused on its next connection. | `chaos-doors`: waits of 7.6 to 8.2 s, of 10 | [Mended](bugs/refused-after-a-reset.md). Producers' waits in that cut are now 4 s at most. |
| Readers at an overloaded member fell into the packs. | `chaos`: it failed the rehearsal | [Mended in part](bugs/fallen-into-the-packs.md). |
| A member that was cut off from its owner held a lookup of the coordinator. | `chaos`: it failed the second rehearsal | [Mended in part](bugs/held-for-an-owner.md#at-a-member-that-is-cut-off-from-its-owner). |
| A stopping node waited 1.8 s for its receipt. | `chaos`: the thinnest margin | It [waits 1.7 s](bugs/late-exit.md). No gain was measured: the slowest stops still took 1.79 to 1.85 s. |

| target | runs | failed |
|---|--:|--:|
| `chaos-doors`, on a machine that other work had overfilled | 2 | 2 |
| `chaos-doors`, before the first mend | 4 | 0 |
| `chaos-doors`, after it | 5 | 0 |
| `chaos-all-features` | 2 | 0 |
| `chaos-fresh` | 1 | 0 |
| `chaos`, both before the second mend | 2 | 1 |
| `chaos`, in the second rehearsal | 1 | 1 |
| `chaos`, after the mend of lookups, with only the suite of clients beside it | 1 | 0 |

**The two starved runs.** In the first, nodes waited for a core for half of their time, and a group waited 11.3 s. Work in the idle class had taken those cores: with Linux's autogroups it yields only within its own session. CI is one session.
In the second, the store took over a second for every put for 170 s, while sixteen other clusters ran on the machine. We infer that it waited for the disk.

| still thin, and not mended | |
|---|---|
| SIGTERM | Eight stops of 28 used the whole 1.7 s, seven of them where several nodes stopped at once. The exit was seen 0.05 to 0.13 s later. |
| Memory | One sample had 246 MiB of 256, just as reads of packs worked again. We guess that the readers' whole share came at once. The other runs reached 227 at most. |
| A reader behind a door, on quiet partitions | Two waited 5.0 and 6.1 s. franz-go left a partition out of a fetch on a new connection, and that fetch waited its full 5 s. Only the connection that had the refusal polls briefly. |
