# Seats and maps

## The problem

At Kestrel's full rate, release 0.1 had an ack p99 of 27 to 62 s on 124 machines, while its nodes used 29 to 40 of their 224 cores. All of a
partition's connections and readers met at its owner. Once any node can [forward appends](forwarding.md) and [serve readers](copies.md), two
questions are left: which nodes help which lane, and which of them a client is told about. Nobody may plan that for the others.

## Who takes which seat

| option | why not, or why |
|---|---|
| Each owner appoints its members, as it did relays | Owners pick the same idle node at once. And only a member knows that it cannot reach its owner. |
| Hash nodes onto lanes, weighted by load | It needs no statement, but with three or four nodes to a lane chance leaves some lanes with none. Every change of load moves somebody. |
| **Each node picks its own seat, and states it** | Every node works out the whole seating from the seats stated so far, and takes only its own. Seats stay put until a move is worth 15% (at first 25%, which left equal lanes with five members and three), for 15 s. That time does not run while the member's owner is late or full, since its load is then only what gets through: the simulator's flood of every link moved a member, and its clients, with seed 48. |

These were weighed on paper; only the last was built. A seat is named in maps only while its node says that it is fed. So a member that is cut from its owner
leaves every node's maps by its own word, in about 1.1 s.

A lane takes no more members than it has partitions or MiB/s. A cluster with one quiet partition is thus served by its owner, with no hop.

## What a client is told

The design gave a client one member of each crew. With one lane that is one connection, which is worse than what 0.1 gave it, twice over:

- An idempotent client has five requests in flight to a node. At 15 events/s and 130 ms each, Erlang's formula has all five taken for 3% of its events, which is p99.
- A client that talks to one node cannot be told that the node has frozen. Release 0.1 kept a [lifeline](a-lifeline.md) through a relay for that.

So a client gets ceil(4 / lanes) nodes of each crew, and its partitions are hashed over those. Lifelines went with the relays. From four lanes on it is the
design's one member a crew.

Both choices are rendezvous hashes of broker ids, which survive a restart. When a node goes, a client that was not using it keeps its whole map
(`TestMapsSpreadEachPartitionOverTheMembersAndAllNodesAgree`).

We thought of sorting clients into 64 classes, to go on sharing one encoded reply among many, as [wide topics](readable.md#5120-partitions) need. But four members would then have
shares of a hot partition that differ by about 22% (one standard deviation). Instead the routes are looked up once for each view, and a reply fills in its client's leaders.

## Where this leaves the design

**The standby still gets its headers over the link between nodes,** beside the feed. A node of release 0.1 has no feed, a standby with no seat needs no bodies, and the seal of a hand-over
must not wait behind megabytes. A lane's standby is one of its members if it has any, and so has the data too.

## Wrong guesses

- **"Any cluster can begin with one lane."** A crew could have 31 members at first. On separate machines, one owner with only nine was using two of its three free cores at 18,000 events/s,
  and was full at 55,000. Its split then took 25 to 35 s, while the load doubled, and the cluster collapsed. Now a crew has nine at most, and a cluster keeps a lane for every five nodes, up to 16.
  So a large idle cluster pays for lanes that it does not need yet, about as much as for its cores.
- **"A stale map costs only a hop."** After a lane split, producers kept their maps for five minutes, since nothing refused them. Each request then spanned all lanes, and waited
  for the slowest: `fan-out` had a p99 of 267 ms, against 227 once they were nudged. And a producer that had met a cluster of one node never heard of another, so it was lost when that node died.
- **"A hint will move a client."** Clients ignore a hint that has no newer leader epoch, and a change of crew made none.
