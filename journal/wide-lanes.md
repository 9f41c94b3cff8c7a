# 100,000 partitions on small nodes

## The problem

The catalog lets nodes of 256 MiB have 100,000 partitions. With 99,000, three such nodes [reached 283 to 338 MiB](one-queue.md) after a kill and a cold start.
With 2 GiB, the longest ack after a kill took 6 to 10 s.

All runs here use an outside rig on a busy machine: three nodes of one core, 100 stock franz-go producers, 20 groups that share the topics out, and the 30-150 ms store. It checks every event.
The *light* load is 1,000 events/s for 100 s, which writes to most partitions once. We added a *heavy* one of 4,000 events/s for four minutes. That writes to each every 25 s, so that its root fills up.
The heavy load took nodes to 555 MiB with no failure at all.

## Where the memory was

We had thought that the states themselves were too large. Heap profiles at the peaks showed mostly other things.

| what | bytes a partition, by the types' sizes | now |
|---|---|---|
| An owner's cursor had a map of uncommitted producers, and Go's smallest map has eight slots. | 900 | One map for the lane. |
| A full root has eight refs of 88 bytes. | 840 | About 300. In a lane of over 1,024, short roots stay as a checkpoint encodes them (`format.KeptRoot`). |
| Each chore's snapshot, each checkpoint and each replica copied every partition, and several ran at once. | 176 each | 8. States are shared, and copied when a segment changes them (`State.Share`). |
| The view's places were a map, and old views linger. | 30 each | About 15, in a list for each topic. |
| A parcel was chosen by its size in the store. One had 26,651 partitions, took 35 MB at its source, and froze them for 8 s. | | 4,096 at most. |
| Two sweeps each decoded a whole checkpoint, 22 MB, to learn of its parts. | | They decode an outline. |
| A leap read up to 1,000 headers of any length at once, and a sweep 32 packs' heads. | | In lots: 4 MiB of headers, and more only if the ledger can spare it; 2 MiB of heads. |

Narrow lanes keep their roots decoded, since a replay asks for them at every fetch. The simulator has only narrow lanes, so we also ran 300 seeds with every root encoded.

## What a node does without

A node can have three states of a lane: the owner's, a standby's and a replica. Only the first is needed.

- **Replicas** take from an account of 16% of the heap. A reader of a lane that does not fit is turned away until the lane has an owner. A node's own crew is exempt.
- **A standby** keeps no state if that and the node's own lanes would pass 30% of the heap. It loads when the owner fails. Since it is not warm, it is not handed that lane to even the load either.
  At first it loaded as soon as the owner missed a ping. Full nodes miss many, so it loaded and dropped the lane four times in two minutes.

From 512 MiB on, both shares hold all of 100,000 partitions.

We did not make the catalog refuse more. Counting each partition as busy would refuse the 100,000 quiet ones that 256 MiB holds well.

## Results

| peak of the three nodes, MiB | before | after |
|---|---|---|
| light, 256 MiB, with a kill and a cold start | 283 to 338 in earlier runs; 220 on cores of its own and 261 on shared ones | 221 and 221, on cores of its own |
| heavy, 256 MiB, after two minutes | 321, on shared cores | 241 |
| heavy, 256 MiB, after three and a half | 555, on shared cores | 451, and acks of over a minute |
| heavy, 512 MiB, through a kill / a cold start | not run | 452 / 552 |

220 is where the collector holds a node of 256 MiB, so the first row cannot show the margin. The heavy runs at 256 MiB came before the outline, and before the standby's fix above.

**The heavy load still fails,** as `busy-partitions`. Once the collector fills all three cores, each owner counts as strained and sheds partitions to the next, and the moves take the rest of the memory.
With 512 MiB there were 30 moves, which left one lane with two thirds of the partitions.

## The ten seconds

They were not loading, checkpoints or Metadata. The lane had a new owner 0.85 to 1.6 s after each kill.

franz-go asks for Metadata at most every 5 s. The rig's producers keep meeting new topics, so some had asked just before the kill, and went on dialling the dead node.

| longest ack after a kill, 2 GiB | before | after |
|---|---|---|
| direct, stock | 6.5 s | 4.4, 5.7 and 5.5 s |
| direct, with `MetadataMinAge` at 250 ms | not run | 2.1 s |
| through a door | 1.5, 1.6, 2.1 and 3.8 s | 2.0, 1.8, 1.7, 2.2, 2.0 and 2.1 s |

So a door is at about 2 s, as it was before.

**Reads through a door may have got worse.** In four of those six runs, a few groups read the failed lane's events 6.7 s late. Before, one run in four had late reads, of up to 8 s.
In the clients' logs, a node refuses a waiting fetch's partitions with NOT_LEADER_OR_FOLLOWER about 1.2 s after the kill, which is when a replica's patience would end. The next fetch is answered after 5 s, with nothing.
We infer that franz-go left the refused partitions out of it. Its Metadata then names the same broker, so nothing makes it cancel that fetch.
For 6 s after a refusal, a door's client's fetches now wait for 0.5 s at most. That serves whatever caused the refusal, which holding the fetch through a takeover would not.
Just before that change, one run of two had the 6.7 s, which was 4.5 s more than its longest ack. In six runs after it, the latest read was 0 to 1.3 s more than the longest ack.
Those six were on crowded cores, with acks of up to 2.5 to 5.5 s, so they are weak evidence.

The successor's core is full for those seconds, mostly with fetches: each goes through all its 1,650 partitions whenever one has news. We left that.
Three other costs went, each given as a share of a core under the light load:

| | before | after |
|---|---|---|
| Spilling looked at all tables for each 32 that had nothing to spill. | 7% | under 1.5% |
| Producers were counted ten times a second. | 4% | a counter |
| Looking up places in the view. | 14% | 4% |

Shared states cost a read one more pointer, and the lane's own lookups rose from 13% to 28%, partly because fetches now come round more often. A node's total did not change: 62 to 65%.

## 5,000 groups and a kill

Each has one stock franz-go member, with about five connections. Four doors stand before three nodes, and 20 events/s come in.

Two things woke every waiting fetch for the length of a takeover. The news of a departure did so every 50 ms, although a door's clients are never redirected. And every look of any replica did.
Now a door's fetches ignore the first, and a replica wakes only the fetches that an owner did not serve. Waiting and reading again fell from 1.2 to 0.76 s of the successor's first five.

| longest read after the kill | before | after |
|---|---|---|
| doors, nodes of one core | 3.3 and 3.7 s | 3.1 and 3.1 s |
| doors, nodes of about two | 2.9 s, and stragglers at 5.0 | 2.6 s, and stragglers at 4.4 |
| direct, nodes of about two | not run | 10.4 s |

**That misses 2 s.** No group behind a door lost its partitions. The successor takes 10,000 new connections at about 0.2 ms each, and then reaches its limit of 18,000.
With no members in the crew, a door leads all of a lane's clients to that one node. Spreading them over the others was not tried.
