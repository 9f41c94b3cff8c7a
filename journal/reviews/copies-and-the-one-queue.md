# An independent review of copies, the one queue, and waking by partition

It covers the changes since 5b3c11be to the store's driver, lanes, replicas, placement, fitness, admission and the transport. Doors and the audit log had reviews of their own.
It found nothing that acknowledges, shows or deletes before the store has decided.

## Findings

| finding | evidence | outcome |
|---|---|---|
| After a 503, a takeover's reads and a replica's looks waited up to 1 s, though an ownerless lane has no slots to give way to. | The table below. | Fixed: they give way only while their own node's slots are refused. |
| Two seconds of strain at a light load taught a node that it carries a few KB/s. The whole cluster would have gone without its second share for about twelve hours. | By reading. | Fixed: it carries a lane's worth at least. |
| A node that was cut off from its clients began its wait again when a neighbour sent one of them back to it. This is older than these changes. | Seed 2239, and `TestClientsThatAreSentBackToANodeThatTheyCannotReachDoNotStartItsWaitAgain`, in which it took 11 s. | Fixed. |
| A successor's leap over a cold lane holds up to 1,000 whole headers, where it held 256. Neither the ledger nor the limit on leaps counts them. | By reading. No run has shown it pass `--memory`. | Left. |

Three nodes in virtual time, with a share of all requests refused at random, and the owner killed. Each range is of six runs, in seconds.

| | refused | 5b3c11be | as reviewed | fixed |
|---|---|---|---|---|
| the takeover | 30% | 0.5-0.8 | 0.3-2.2 | 0.5-0.8 |
| | 50% | 0.8-1.8 | 0.9-5.7 | 0.8-3.0 |
| the slowest of five ListOffsets, while no put lands | 30% | 0.6-1.1 | 1.0-4.5 | 0.4-1.2 |
| | 50% | 0.8-3.1 | 2.4-10.7 | 0.7-1.6 |

## What was tried, and held

| question | how |
|---|---|
| Do copies that fail, or land a minute late, lose an event or condemn the store? | `TestPromisesAreKeptWhileCopiesOfPutsFailOrLandLate`, with the real driver. Also 200 seeds of the simulator, for safety, patched to send four copies of each flush and three of each step of a takeover. |
| May a successor leap? The simulator has no lane that is long enough. | 200 seeds, for safety, patched so that every follower leaps after any full round of gets. |
| Does narrowing break a lane? The simulator never narrows one. | 200 seeds, for safety, patched to allow one to three slots at all times. |
| Does the queue reorder, or drop what came before a close? | `TestRequestsThatWantNoReplyAllLeaveTheQueueInOrderThoughTheirClientsHaveClosed`, on real sockets, with and without TLS, and under the race detector. |
| Does a fetch miss its wake-up? No fetch waits in the simulator. | `TestALongFetchOfAQuietPartitionWakesAfterEachChangeOfOwner`. It also passed once with no fault, a stop, a cut from peers and an outage. |
| Do small batches, which take no turn to decompress, pass `--memory`? An LZ4 reader can take 8 MB. | A wrong guess. With 256 MiB, `GOMAXPROCS=32` and 500 clients, a node took 199 MiB, and 205 at 5b3c11be, in one run each. |

Deadlock in the ledger was judged only by reading: no holder of an account waits for it. 7108f58 skips each new field, by reading, and `make test-upgrade` passed.

## Changes to tests

| change | verdict |
|---|---|
| The simulator's flood no longer required a throttle. | Weaker: it passed with the throttle taken out. It requires one again once the queue outlasts its clients' patience. It does catch a gate with no window, no slices, or one order for all. |
| That flood's calm allows a wait of 40 ms where it allowed none, begins once the backlog is gone, and has no `Allowance`. | Weaker there, as a queue for processors needs. Its loads are 10 and 50 times capacity where they were 3 and 10, and its bound on a backlog for the node's own processor is far tighter. |
| The tests of pairs and hurries became those of copies. | No test kept several lanes with copies to one bill. `TestANodesLanesKeepToOneBillWithCopiesToo` does. A hurry now triples all of a node's lanes and shares, so its ceiling is 294 puts a second, and was 147. |
| The tests of stragglers and of the old throttle are gone. | So are those mechanisms. Their successors have tests. |
| `test/history` takes over with no twins at once. | As strict for what a takeover asks. The driver's test bounds the twins. |
| A Connect worker's delayed tasks are also excused after it has lost its session. | Weaker. A run that failed now passes. Its evidence is the worker's own log, matched anywhere in that. |
| A librdkafka scanner that has no answer for a minute after all nodes were replaced is started anew, as `replaced-in-silence`. | Weaker. Nothing checks that it never reached a new node, so a node that left its request unanswered would be excused too. So would a client behind a door. If the writers have ended by then, no new client has to finish. |
| The rest: renamed fields, `t.Parallel`, mutants that try their last catcher first, and rigs with doors. | As strict. No promise in `docs/guarantees.md` changed. |

## Seed 4914

Its lane has a window of one slot and one batch a slot, on a store of 30 to 150 ms. After a minute of a slow store it stored 165 batches in the 15 s that recovery is given, with no idle slot, and its twelve producers had more.
Expiring batches without idempotence sooner did not help, and was taken back. No node can meet that bound there.

So the simulator now gives such a lane up to 30 s, but only for acks, and only while it has stored a new batch for each of the store's slowest round trips. That is weaker in this one case, and draws no random number.
Someone who had not written it checked it.
