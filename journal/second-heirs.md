# A second heir

## The problem

[At full size](where-the-time-goes.md), half of the acks over a second came in 20 s in which eight busy owners failed. Six busy lanes of the run had a cold heir, and waited 1.7 to 6 s.
The nodes' logs and their counters of bytes read say why. **A lane's state was 160 MB,** since nearly all of 40,000 producers had an entry in each of its 36 partitions.
Its checkpoint, with the parts that it builds on, was about as large, and took 2 to 2.5 s to load. No time went on waiting for a turn, and reading the slots took under 0.8 s.

| the owner's fault | its heir | ms until taken | why the heir was cold |
|---|---|--:|---|
| frozen | a member | 2,320 | The standby had frozen a second before. |
| cut off | a reserve | 1,690 | It had started 3.5 s before, and was loading four lanes at once: 660 MB. |
| frozen | a member | 4,270 | The reserve had taken another lane 0.5 s before, and the next standby had not begun. |
| stopped | a reserve | 1,910 | It had woken from a freeze 1.7 s before, and was loading. The owner waited its 0.6 s, and then handed over all the same. |
| killed | a reserve | 2,690 | It had come back from a cut 2 s before, and was loading. |
| stopped | a reserve | 6,030 | It had started 4 s before. It read 900 MB in all, so it probably loaded some lanes twice. |

The bytes and times are measured. Who stood by is inferred from them, since no node logs that.

So the standby was nearly always new. When a reserve took a lane, that lane and three others each had a member load them. Two seconds later some node came back and became the reserve, and loaded all four again.
The stand-in of [suspicion](suspicion.md#a-cold-standby) did not help: it had to be warm already, and a reserve that had taken a lane was not allowed.

## The decision

**An owner names two followers** (`internal/cluster/heirs.go`). The standby is chosen as before. The *second* is a member, and stays for as long as its seat does.
Every node works out the heir from their statements: the one that is able, then the one that is warm, then the one with fewer busy lanes. This replaces the stand-in.

- **The follower that is left goes on under the next owner.** It reads the last few slots and the open record, and loads nothing. The new owner makes it the standby.
- **A member is made to load only when that will last:** once the standby is warm, and 15 s later if a reserve may yet replace that one. Until then the former standby stays on, even if it now owns a lane.
- **An owner that stops hands over to the warm one.** Only that one is sent the seal.
- **A new owner writes no checkpoint for a follower that came with the lane.** Its first checkpoint has every producer. Chores wait 2 s so as to spare the clients' backlog, but naming a standby had always cut that short.
- **A follower weighs slots against its state.** One that was a few slots behind used to load the whole of any newer checkpoint, and the owner had just written one for it. It now reads a slot for each 2,048 producers' entries first.
- A load stops when its node is no longer a follower.

The second is a hint in the owner's statement. A node of an earlier release that is named does not follow, is never warm, and so is the heir only if the standby is gone.

| option | why not |
|---|---|
| Two reserves for each row. | It takes another twentieth of the nodes, and both are new as often. |
| No reserves, and two members. | The heir then always has clients: see [reserves](reserves.md). |
| Every member folds the producers. | 160 MB and the headers for each of five, where one is enough. |
| Work the second out from the seats, with no new field. | It changes whenever a member comes, and no node is warm in the instant after a takeover, so all would pick anew. |
| Load in parallel. | Parts are already read eight at a time, and the reserves' links were full. |
| Take the lane first, and load its producers afterwards. | Every append needs its producer's entry. |

## Measured

`go test ./internal/cluster -run HeirsAreWarmWhile -churn 30m -v` runs the real cores of 26 nodes with four lanes for half an hour of virtual time. A load takes 2.5 s, and each node fails once in three minutes.

| | a lane has no warm heir | cold takeovers | loads | of those, by members |
|---|--:|--:|--:|--:|
| before | 8.15% of the time | 5 of 43 | 399 | 203 |
| after | 0.56% | 0 of 45 | 272 | 63 |

The full-size run had 6 cold of about 22. There four loads at once took longer than the model's 2.5 s.

`make scale SCENARIO=heirs` has one lane at its full size, with real processes. Each column is six runs, two at a time and in turn with the other's, on a quiet 32-core machine. Loading takes only about 1 s there.

| median (range), ms | before | after |
|---|--:|--:|
| the second of two owners that are killed 1.5 s apart, until its lane is taken | 1,078 (912 to 1,360) | 402 (381 to 499) |
| one that is killed | 337 (294 to 394) | 365 (332 to 400) |
| one that is frozen | 495 (469 to 556) | 478 (414 to 536) |
| ack p99, over those four failures in 52 s | 1,049 (773 to 1,380) | 578 (547 to 613) |
| p99.9 | 1,361 (1,114 to 1,712) | 700 (670 to 733) |
| the longest | 1,630 (1,370 to 1,950) | 874 (826 to 956) |

The machine's processor time was 1% lower. These runs do not say how much of the gain is the checkpoint that is no longer written.
Two runs at a quarter of Kestrel, on separate machines, then had 26 takeovers and hand-overs, and every heir was warm.

## What it costs

| for each lane | |
|---|---|
| processor | 4% of a core at the member, by a reserve's profile at full size. Three quarters of that is the cache misses of `producers.Table.Find`. |
| memory | The lane's state once more, 160 MB, which the member's tail gives up. |
| bytes | The headers once more: 0.9 MB/s, beside an owner's 40. The second is in the owner's zone if a member is. |
| requests | None while nothing fails. There are a third fewer loads. |

## Left

- A member that takes a lane keeps its clients for 10 s or more, and such owners had most of the long stalls at full size.
- The new owner's first checkpoint still has every producer, 2 s after the takeover.
