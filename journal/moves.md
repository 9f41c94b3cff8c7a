# Moving partitions between lanes

## The problem

A topic that is created on three nodes has three lanes, and a fourth node has nothing to do. Hot
partitions that share a lane share one node's cores. After a shrink, twelve lanes on three nodes
cost four times the puts. All three need a partition to change lanes, with its offsets, producers
and history, through a crash at any step, and with no node in charge.

## The move

Release in the source's chain, adopt in the destination's, finish in the source's
(`internal/log/fold/move.go`). Three things differ from the first design.

**Exactly once, by position.** The first design gave each move a number, and had every lane remember
each partition's highest for ever. A lane now has at most one unfinished release, so the
destination remembers one position for each lane that has ever sent it anything. That is less
state, and it is also what the source needs to see in order to finish. With move numbers the source
could wait for ever: the partition might have moved on, or been deleted, before it looked.

**No runs in transit.** The source packs the partition's last runs, and commits the pack's notice
in the same segment as the release. The other way, letting the destination read the source's
segments, saves one round trip of the pause, but puts foreign positions into the tail's accounting,
the packer and the collector, and makes a chain of moves a chain of borrowed segments. Not built.

**Routes come from the owners.** Each owner states what its lane holds, with leader epochs, and a
partition's leader is whoever states it. The obvious way, the catalog's first lane plus a list of
exceptions, has a trap. A node that has not yet heard of a move would name the old lane with that
lane's *current* epoch, which can be above the partition's true leader epoch, and Java's client
ignores every later answer with a lower one. Announcing moves in the catalog avoids that, but grows
a chain that is never collected and makes 300 nodes queue for ten slots a second.

The model in `spec/` found a hole in the first design's rule for deleted topics. "A name is free once
every lane that held it has dropped it" misses the destination of a half-done move, which has never
held it. Now the name waits for *every* lane, and an adoption leaves out topics that the catalog
has deleted.

The source keeps a departed partition's root, which keeps its packs alive by the rule that already
existed. Twice a minute it reads the destination's newest checkpoint to see how much it may let go.

## Who moves what

Every node works out the same ranking from the same statements, pairs the busiest with the idlest,
and acts only if it is the busier of its pair (`internal/cluster/balance.go`). The thresholds are far
apart (start at 125% of the mean, aim for 100%), and a trouble must last before it is cured. A
failure moves whole lanes and no partitions unless the node stays away for a minute.

The hottest partitions that fit go first. That disturbs the fewest partitions, and separates hot
ones. Taking only what fits is not enough: with eight nodes and four partitions of 10% each, the
idlest lane has room for 5%, so none would ever move. The first partition of a move may therefore be
up to three quarters of the gap between the two lanes, and its new lane then sheds cool ones.

## Not every imbalance is worth a pause

At first any lane at 125% of the mean shed partitions after two seconds. With Zipf keys that is the
normal state of one lane in four or eight, on nodes that have plenty of room, so most benchmark runs
began with a move. The swarm's p99 was 1.16 R without one and up to 1.86 R with it, over 15 s.

Never shedding below 175% would break the aim of 130% after growth. So there are two speeds. Above
175%, or beside a lane under 50%, it is still two seconds, and for 30 s after any move the lower
threshold acts at that speed too, so that a job once begun is finished. Otherwise it must last
three minutes. Four hot partitions are still apart in 18 s (`make scale SCENARIO=hot`), and the swarm gave
1.15 to 1.16 R three times running. This postpones the pause and drops it for imbalances that pass; it does not shorten it.

## A shorter pause

A move was five round trips: what was in flight, the pack, the release, reading the release, and the adoption. The source now
sends the committed release's head to the destination's owner, ahead of the statement that tells it to adopt. The owner uses it only if
it is for the very slot that the statement names, and otherwise reads the store as before, so losing one costs only time.

Two nodes grew to ten, one every 6 s, under `driftlog bench --workload baseline --set rate=4000` on the 30-150 ms store. From freeze
to committed adoption, by two log lines added for the purpose, was 554 ms on average over 14 moves before (466 to 621), and 455 ms
over 15 after (363 to 568). Clients add their retry to that. A node has links to about nine others, so in a large cluster most moves
still read the store.
