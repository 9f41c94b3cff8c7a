# Who is alive

## The problem

A takeover is always safe, so failure detection only has to be quick and calm. Quick: an event must
be readable within 2 s of its writer freezing, and a takeover takes 0.45 s of that. Calm: cuts
between nodes, one-way and partial ones too, must not start a fight. It must also cost next to
nothing when idle, and no more a node at 300 nodes than at three.

## Options

| way | why not |
|---|---|
| leases in the store | noticing within a second takes several puts a second a node: $40 or more a month each, idle |
| everyone pings everyone | traffic a node grows with the cluster |
| SWIM (`memberlist`) | a node is probed about once a period by someone, and suspicion takes several more, so under a second needs very short periods; the standby needs a stream of its own on the same port anyway |
| **link state over a few links** | chosen |

None of the others was built. Each node pings about nine peers ten times a second, and states whom
it hears. A node is reachable if a path of two-way links leads to it. A partial cut removes a link and
nothing more, with no accusation to refute, and a quiet cluster floods nothing.

## The second witness

An unreachable owner may be alive and serving clients. So its heir watches the chain, and takes over
only after a stall: 300 ms if the owner's connection closed, since a live owner hears of that at the
same moment, and 550 ms if it fell silent. An owner that has lost any member writes an empty segment
every 100 ms for as long as that member's heartbeat in the store keeps changing.

That leaves a watcher whom the owner does not expect: a new node, or one back from a long pause. On
an idle lane it would see a stall and steal the lane. Listing the members every second or two would
fix that for $6 to $13 a month a node. Instead such a watcher *knocks*, by rewriting one object that
every node gets once a second ($1), and waits 1.5 s before it believes a stall.

## Isolation

The first design had an isolated node yield to any with a fresh heartbeat, with ties going by id.
With two nodes left, that is a coin toss on whether the cluster stays up: if the node that is cut off
from clients has the lower id, it gets every lane. Now a node yields to one that has peers, or that has
clients while it has none. Equals keep what they own, and learn each other's lanes from the store.

A heartbeat that has changed once proves nothing, since a dead node's last put can land after we
first look. The survivor of two would then yield to the dead one. It takes two changes, or one
heartbeat which says that its writer no longer hears us (see [checking-histories.md](checking-histories.md)).

At first that proof never lapsed. A node proved its life during a cut and exited, and one of its old puts
landed 9 s later. When the next node paused, the last one read that heartbeat as a sign of life, gave up
its lane and took none for the 2 s that a heartbeat counts. The count now starts again after 2 s with no
new heartbeat. Ignoring lower beat numbers would have mended this case, but not a last put that lands late.
35,000 seeds had missed it. Seed 5730 met it only under [two changes that were dropped](linear-scaling.md),
and with the fix has every lane owned 1.0 s after the pause. It is now
`TestALateHeartbeatOfANodeLongDeadDoesNotMakeTheLastOneYield`.

## A node that only clients cannot reach

We found no sound way to notice this. Peers can dial its Kafka port, but their path is not the
clients'. Clients do not report failed connections, and a node with no clients looks just like one
whose partitions are idle. Moving its lanes away on that evidence would flap, because balancing would
give them back. An operator's probe from the clients' side should stop the node instead.

That did not stand: an independent review saw 30 s without an ack. See [health.md](health.md) for what a node now does.

## The last look is the seal

At first the heir confirmed a stall with one more read, and then sealed. But sealing only the next
slot is the same test: it loses, harmlessly, if the owner has filled it. That saves a round trip. The
longest gap in acks after SIGKILL went from 1.17 s (`make bench WORKLOAD=burst`, one run) to
0.73-0.85 s (`driftlog chaos failover --only sigkill --repeats 3`, a lighter load).
