# Lanes follow the load

## The problem

Each node had a lane, and a busy lane makes 44 puts a second whatever it carries. Eight nodes with 3,000 events/s made 350 puts a second, and
Kestrel on 56 nodes cost $32,000 a month. Crews let a node be of use without a lane, so the number of lanes can follow the load.

## What was decided

**A lane is worth 80 MiB/s**, counted as bytes plus 1 KiB a batch. Kestrel's hottest partition is about that, so no smaller figure would lighten
the busiest owner, and its 600,000 events/s come to 16 lanes.

**Owners state a need beside the load** (`internal/cluster/need.go`). A sum of loads is wrong in three ways, and only the owner knows of them. One partition
of five lanes' worth needs one lane. A small node is strained by less than a lane's worth. And producers take memory whatever they send.
Each of these changes the one number, so the plan knows of none of them.

**Strain is remembered for half an hour.** If it counted only while it lasted, the split would end it, the lanes would merge two minutes later, and it would
come back. It counts if appends wait for packing or behind a full window, or if the owner is late and is not merely a slow node.
It can at most quadruple a node's need, and is ignored while the store throttles or neighbours lag too: an owner then carries less
because of the store, and more lanes would make more puts.

**Up in seconds, down in minutes** (`demand.go`). A shortage must last 5 s, or 1 s if it is by half or lanes have just moved. A meter forgets faster after a surge, and
nothing splits for 15 s after an outage of the store, whose backlog looks like one. A lane retires only if the
highest total of the last two minutes would have fitted in the rest, with a quarter of a lane to spare, or 2.5% in a large cluster. A margin of 25% of the total
would keep 20 lanes for Kestrel after one burst. Going by the peak, and not by how long a surplus has lasted, keeps a brief dip from emptying many lanes at once.

**A lane sheds to all its new lanes in turn.** Doubling rounds would move a partition up to four times on the way to 16 lanes, and wait 3 s between rounds
for the new lanes to be measured. A lane's meter now outlives a release, so the next can follow at once, and new lanes split side by side if the load is still rising.
A split takes its share of hot and cool partitions and of the groups' shards. Taking the hottest first would leave Kestrel's 190 coolest
partitions on one lane, with 7.6 million producer entries.

**A retiring lane is poured into several others.** Merging two of 17 lanes at 90% would make one of 180%, which then needs a dozen moves.

**A cargo is packed before it is frozen**, at most twice, and what is left goes in packs of 4 MiB, side by side. Before, clients waited for all that
the cargo had unpacked, which can be 128 MiB. A release carries 130,000 producers' entries at most: with four times as many, a split under `swarm` kept acks waiting for up to 2.6 s.

## Wrong guesses

- *Sources can agree on destinations from the loads alone.* While the load was rising, two picked the same new lane in two of nine moves, in the unit tests' model.
  An owner now states where its cargo is going and what it weighs, and all plan as if it had arrived. That also keeps the total right until the new lane is measured.
- *A new lane can be measured from its first moment.* What comes first is the backlog of its pause, and the model opened nine lanes for 7.5 lanes' worth. The first second is now left out.
- *The lightest lane is the one to retire.* It may have one partition that fits nowhere else, and then none retired.
- *Shards can travel with partitions.* A failed release of shards costs the lane its epoch. The simulator found a lane that changed hands every 3 s for ever, since each
  new owner tried the same split. Shards now go last and alone.

## Figures

One run each of `make bench`, on a machine that other work kept full, so the counts hold and the times are upper bounds.

| | |
|---|---|
| Eight nodes, 3,000 events/s | one lane; 45.6 puts and lists a second in all |
| A node with no lane | 0.2 puts and lists and 1.6 gets a second: $4.30 a month |
| Kestrel's shape at a hundredth: 20 nodes, 6,000 one-event batches a second, `--lane-load 960KiB` | 15 lanes after 23 s and 16 after 30; still 16 after a kill; no move in the last 140 s; $9,330 a month |
| Its releases, from the freeze to the commit | 280 to 810 ms, most under 520. The adoption takes one more put. |
| Three nodes, 100 events/s, `--flush-interval` of 23, 100 and 500 ms | $580, $146 and $41 a month, at an ack p99 of 183, 256 and 784 ms |

With 100 nodes the third row would be $9,670, and with a 17th lane over $10,000. A node that fails every 3 s has been tried only in the
unit tests' model, where 16 lanes stay and nothing moves. The smaller releases and the faster meter have not been timed under a heavy load.

## What is left

- A load of 16 lanes' worth exactly may add a 17th, which stays until the total has been under 15.6 for two minutes.
- Lanes are not weighed by their nodes' cores. A node that is too small shows that only by strain.
- An empty lane keeps an owner, which gets its next slot every 10 s and lets go of its packs. It also takes one put for each change of the catalog, which nobody waits for.
