# The long fault runs

Two runs of an hour on one machine, and one on separate machines. None lost, repeated, reordered or
altered an event, or gave a stale answer. What they did find is below. Ten-minute runs had missed most of it.

## The first hour

`driftlog chaos --duration 1h --clients java,librdkafka --seed 262601013` at 37f5fa8, on a busy machine:
**2,852 takeovers**, 175 moves, 253 SIGKILLs, 192 pauses and 10 losses of every node; 5.6 million events
acknowledged and 35.9 million read. It broke five of the 25 promises that were then checked, for four reasons.

| what broke | why | what was done |
|---|---|---|
| readable within 2 s, 4 times (4.0 s at worst) | One node answered no fresh connection for seven seconds after a flood of appends and a throttled store. Waiting appends could take all the memory for requests, and Metadata and Fetch queued behind them. We first blamed a one-way cut that came at the same time. | Small requests other than appends have a reserve (588dd05). |
| not ready without the store, 16 times | A node that woke from a pause into an outage said "ready" for two seconds, since pauses do not count as the store's silence. The first fix failed: answers that had waited in its sockets looked recent. | `/readyz` wants an answer to a request that was *sent* recently (588dd05). |
| no rebalances, 12 times | franz-go leaves its group if a refused dial is followed by any second failure to find the coordinator. | A node names itself while a group has no coordinator (cc34606). That covers one dead node. For several at once the client needs [a setting](../docs/clients.md#recommended-settings), which the run now uses, so that check is weaker than it was. |
| a group receives every event; everything resumes | The librdkafka consumer stopped at 2,855 s, just after its coordinator was killed. | Nothing at the time. See below. |

That consumer went on fetching for 22 s on the connections that it had, but never committed again. When
those closed it dialled nobody and logged nothing for the remaining fourteen minutes, while the same
library's producer and every other group carried on. Its commits and all the events were there at the
audit. It looked like a hang in the client's main thread, but we had no stack to show it.

## The second hour

Seed 237254546 at 588dd05, with the first three of those fixed: **2,664 takeovers**, 170 moves, 5.1 million events acknowledged and
29.9 million read. Those three did not come back, and the slowest to be readable, within the conditions, took 1.59 s. It broke three promises, for two reasons.

- **The librdkafka consumer stopped for good again**, about a quarter of the way in. It happened a third time early in a six-minute run
  (seed 257906085 at ffe872f). It is [a deadlock in the client](librdkafka-deadlock.md), which nodes now keep it from. That seed then kept every
  promise (257ac60), but a seed does not fix a race, so the evidence is the counts in that entry.
- Two events seemed to be acknowledged at offset 0. That was the checker: librdkafka infers an ack from the next batch's, and gives it no
  offset. Both events were stored once. Such acks are now checked where their event is read (db5c939).

## After that fix

With Java and librdkafka, seed 820604201 (ten minutes, 400 takeovers, 257ac60) and seed 668674528 (six minutes, 324, 566fc47) kept every promise.

Seed 584951668 with `--zones 2` (five minutes, 183 takeovers, 566fc47) kept all but one: **the Java group rebalanced 60 times.** Its log says
"cached metadata has changed". With `client.rack` set, Java watches the racks of each partition's replicas, which here are its owner and
relays. It is now [told no racks](relays.md#racks-that-made-groups-rebalance), at the price of rack-aware assignment and partitioning.

## On separate machines

Five nodes, the local store on disk and the clients, each on its own machine, at f1a06ce: `driftlog chaos record
--seed 20270101 --duration 6m`, with faults from outside.

- Three power cuts of the store's machine under load, which drop whatever was not synced, one of them during a node's pause.
- Network partitions: a node from its peers and clients, a node from the store, two nodes from three, one way,
  a node from everything for 25 s, and the store from all.
- Pauses of 20 and 30 s, a node's power cut, SIGTERM, SIGKILL, and one node's clock three hours ahead.

Then every node was killed and the store's power cut a fourth time. Three new nodes on other machines served all
470,436 events that should not have expired, and every commit. With 48 takeovers and 535,948 acks, each of the
19 promises that such a run can judge was kept, and `driftlog verify` found no damage. It cannot judge the bounds of 2 and 5 s.

## A topic that was never made again

Seed 901393115 reported 200 events in a topic that they were not sent to. The run deletes one topic by id and makes it again every few
seconds, and took a Metadata answer with any id but the last for the new life. A node that had been cut from the store for two lives
named the one before last. So the next deletion named a topic that was gone, the creation found the name taken, and two lives shared
one topic. The catalog's slots showed no change between them, and the second life's acks went on from offset 25.

Metadata is not one of the fresh answers, since clients must find other nodes through one that has no store. The run now asks again
until it gets an id that no earlier life had. What it checks has not changed.
