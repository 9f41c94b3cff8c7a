# A node that wakes passed `--memory`

**How it showed.** In `make chaos-fresh` (seed 86652930) a node had 267 MiB of its 256, three seconds after a long freeze. That run's logs are gone, so what follows is from a
reproduction: five lanes, a node with full caches that is frozen for 20 s, one ListOffsets from each of 6,000 clients, and a store that is a second slower when it wakes.

**The cause.** Go's limit of 194 MiB counts stacks, and the rule by which the tail gives way did not. The tail held live objects at 155 MiB while 9,100 goroutines took 43 MiB more.
So the runtime could not keep its limit, and collected twenty times a second. A process with less processor than it needs for that stops trying, and grows further.
The goroutines were of two kinds. A reader had been started for each waiting connection, though most could only wait for the memory for requests. And a lookup has one for each lane that it touches, which nothing was charged for.

**The fix.**

- The tail gives way to stacks too, every 100 ms, whether or not there has been a collection (`internal/admission/heap.go`).
- A node is *pressed* while the runtime's total is over its limit, and for 3 s after it wakes. Waiting requests then get a quarter of the memory for connections, and the rest stay unread in their sockets. Producers go first, as before.
- A lookup's goroutines have a share of memory, and wait for it (`internal/serve/reading/router.go`).
- An append that is left unread after a pause is still known to be from before it. Until now it passed for new once it had waited half a second.

| one run of each | goroutines | stacks | the runtime's total | peak resident | answered in 20 s |
|---|--:|--:|--:|--:|--:|
| before | 9,141 | 43 MiB | 215 MiB | 233 MiB | 4,656 |
| after | 4,136 | 23 MiB | 186 MiB | 207 MiB | 5,204 |

The node had 205 to 208 MiB before the freeze. Under the fault rig, a node with a full tail that woke from 100 s to a tenth of its CPU had 239 MiB before, with the collector held back, and 214 after.
Neither passed 256 MiB on the old code, so that this was all of the 267 MiB is inferred.

| option | |
|---|---|
| Charge ListOffsets for five lanes' goroutines. | The number of lanes varies, and such a request would be heavy, so that a few dozen would run at once. |
| When there is no memory for goroutines, ask the lanes one after another. | With many lanes that outlasts the request's timeout. |

**Tests.** `TestTheTailGivesWayToStacksWithoutACollection`, `TestANodeIsPressedWhileItsRuntimeIsOverItsLimit`, `TestANodeIsPressedFromTheMomentThatItWakes`,
`TestAPressedServerReadsFewerConnectionsAndKnowsSinceWhenTheyWaited` and `TestACrowdOfLookupsWaitsInNoMoreGoroutinesThanThereIsMemoryFor`.

**What it costs.** When memory is short the tail is smaller by the size of the stacks, which is 2 MiB on a quiet node. With 256 MiB about 2,000 waits on lanes run at once, and a lookup beyond them waits its turn, within its timeout.
A pressed node leaves connections unread once about 900 are waiting already.
