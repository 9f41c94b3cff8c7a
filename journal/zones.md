# Bytes between zones

Crews are spread over the zones, doors keep their clients in their own, and appends that cross are compressed. That leaves about 0.3 bytes across zones for a byte appended, wherever the producers are.

## The problem

By arithmetic, two thirds of Kestrel's appends cross a zone on their way from a member to the owner, as they arrived. That is 0.7 bytes for a byte appended, and $23,000 a month. The targets, under failures, are 0.1 from outside the region and 0.3 from inside.
Nothing had measured it, so the rigs came first. In `test/scale/machine` and `kestrel-small` the kernel counts what passes between zones, with doors' traffic and packets' headers.

**The arithmetic had left out the larger part.** Seats ignored zones, and a door left its zone whenever a crew had no node there. A crew of four lacks a given zone 20% of the time, and each time four groups fetch their own copies across.
That is 0.9 more for merged events, and 2.5 for plain ones. A member that is down makes the same gap.

## Compressing appends

One core, payments of 1,000 bytes with 110 of headers. Each cell has bytes for an event, and µs to compress and decompress it.

| events in a write | each write alone | one zstd stream for the link, 32 KiB window | the same, 128 KiB | deflate, level 1 |
|--:|--:|--:|--:|--:|
| 1 | 812 (25, 11) | 438 (26, 8) | 452 | 494 (26, 26) |
| 4 | 520 (13, 4) | 400 (14, 4) | 402 | 454 (23, 14) |
| 16 | 417 (10, 2) | 377 (16, 2) | 379 | 440 (10, 9) |
| 16, each already in snappy | 515 | 453 | 443 | 513 |

We took **each write alone.** A stream wins where a link is quiet, and a quiet link costs a few dollars. A member at Kestrel's load writes 16 events or more at a time, where the stream gains a tenth.
A stream also keeps 0.7 MB for each link and direction, outside the node's accounts, and an owner may have a link from every node. zstd's default level was no smaller, and took twice as long.

It wraps the connection, so the forwarder's core and the simulator know nothing of it, and outcomes shrink too. TLS chooses it by the service's name, so an older owner gets plain frames with no second dial.

Noise costs as much to try as text, so what follows a chunk that does not shrink goes untried. **At first that was 15 chunks of any size.** On many machines members' bytes then shrank to anything from 0.38 to 0.51:
a write of just over 32 KiB leaves a scrap, and the scrap turned compression off for half a megabyte. It is now 15 times the failed chunk's bytes, and they shrank to 0.37 to 0.42.

Feeds are not compressed, since their large bodies come from the store. Their headers had 13 bytes for each batch's producer, which a replica throws away. Without those, feeds between zones fell from 0.044 in one run to 0.004 in the next.

## Readers: seats and guests

- **Zones choose only among nodes that take or change seats anyway.** Swapping two members for their zones would end as many connections as two failures do.
- **Guests cover what seats cannot.** Under Kestrel's failures a crew still lacks a given zone 6 to 10% of the time, which would be 0.3 to 0.4. A door then uses two members of other crews in its zone, which follow the lane while they have its clients. Readers' bytes across zones were 0.016.
- **A whole crew in the owner's zone loses before it is built.** Eight groups would read across zones, at 3 bytes for a byte, or guests would serve them for good and be members in all but name.
- **The price is that a lone member has all of its zone's readers.** When one had 60 Mbit/s, they all fell behind for the 17 s until it was judged slow.

## Producers outside the region: the design that lost

[The patch](patches/all-in-the-owners-zone.patch) has it, and goes on top of the one for [heirs](#where-the-heirs-are). A crew has one member in each other zone and the rest in its owner's, and so are its heirs if they can be. A door in no zone *leans*: it gives each member there up to 5/3 of its share.
When the owner changes zone the door takes two minutes to follow, since at once it would end 45% of a lane's connections in 15 s.

It ran twice on many machines, at a quarter of Kestrel, but with standbys in other zones. So each takeover changed a lane's zone, and under failures about 58% of appends still crossed.

| nodes of four cores | appends a second at near members | at far ones | between zones: all, and appends | ack p99: quiet, and under failures |
|--:|--:|--:|--:|--:|
| 16 | 14,800 to 18,500 | 4,000 to 11,800 | 0.39, 0.20 | 10.9 s, 45.8 s |
| 24 | 10,300 to 16,000 | 2,900 to 12,100 | 0.31, 0.26 | 254 ms, 607 ms |

On 16 nodes the near members were full while the far ones were not, and the cluster collapsed. It might have done so anyway, since hosts took up to 46% of a machine. But four of the five members with the latest acks were near ones.

**The wrong guess** was that a near member has fewer readers, and so has room for more producers. That holds with three members in one zone and one in each of the others. Kestrel's crews have three or four members in all.
A lean that leaves all members equally busy would move nothing in a crew of three, and 8% of the appends in a crew of four.

So leaning trades headroom for bytes. With heirs near too, it would bring the appends that cross from 60% to 29%, which is 0.13 or $4,000 a month. To keep the busiest member as it was takes about 40% more members, which is $3,400.
That is no gain, and until those nodes are there the slowest acks pay. **We took it out, and so miss the target of 0.1.** It would pay where members have cores to spare, or in crews of five and more.

## Where the heirs are

A lane has [two heirs](second-heirs.md), so one can be in its owner's zone without the risk of a cold takeover. We ran three placements in the simulator: 48 nodes and nine lanes, for six minutes in which each node dies every three, and then a zone's loss. There were three seeds of each.

| the standby is | takeovers | that changed the lane's zone | by a member | loads of a lane's state | appends that would cross, with leaning | after a zone's loss: owners again, s | the most lanes on one node |
|---|---|---|---|---|---|---|---|
| in another zone, borrowing another row's reserve if need be | 25, 28, 23 | 25, 27, 23 | 8, 8, 5 | 189, 193, 174 | 36, 38, 33% | 1.25 each | 5, 2, 1 |
| **its zone's own reserve, or else a member elsewhere** | 27, 24, 28 | 6, 2, 8 | 6, 2, 8 | 121, 115, 112 | 28, 30, 36% | 1.25, 1.25, 1.5 | 1, 1, 1 |
| its zone's own reserve, or else a member there | 25, 26, 24 | 1, 1, 1 | 6, 6, 5 | 173, 184, 177 | 30, 29, 27% | 1.25 each | 1, 1, 1 |

No heir was cold. The shares that would cross leave out the door's two minutes, which matter only in the first row.

We expected a standby in the owner's zone to be the worse for a zone's loss. **It is the better.** Reserves elsewhere stood by for many of one zone's lanes, and one took five at once. Now each lane goes to its own second.
The middle row also loads a third fewer states, of 160 MB each, and most of them within a zone. It is for clusters of eight lanes or more, where it takes one more reserve at most.

**It is not in the product yet,** but in [a patch](patches/a-reserve-in-each-zone.patch). With it other nodes inherit lanes, and a test of steady load then met a case in which a backlog passed for load. Other seeds met that without the patch, and it has been mended since. The patch has yet to run on real processes.

We also meant to compare the placements in `kestrel-small`. Setting up the kernel's counters failed on the machine for that, so those runs are void, and **no placement's acks have been timed through a zone's loss but today's.**

A first attempt at this table showed no difference: the idle lanes had merged, and it was counting the hand-overs of empty ones.

## Where it stands

A quarter of Kestrel on 24 nodes, with its producers inside the region, in one run. The columns are seconds into it. Failures began at 90.

| bytes across zones for a byte appended | 55 to 90 | 90 to 195 | 195 to 228 | all failures, to 228 | a zone lost |
|---|--:|--:|--:|--:|--:|
| appends, from members to owners | 0.26 | 0.27 | 0.37 | 0.29 | 0.21 |
| outcomes, feeds, heirs' headers and states | 0.02 | 0.02 | 0.03 | 0.02 | 0.02 |
| from doors | 0.00 | 0.03 | 0.18 | 0.06 | 0.46 |
| to doors | 0.00 | 0.02 | 0.56 | 0.12 | 1.60 |
| all (target 0.3) | 0.29 | 0.32 to 0.36 | 1.14 | **0.50** | 2.28 |

**That misses the target too.** The rig's times of failure follow a node's index, and so does its zone, so failures visit one zone after another. From 195 s that was the zone with three of the five owners, and only five members.
With two of them down it had under two thirds of its share, which ends its guests, so its doors crossed. We infer that from the counts. The rule is deliberate: the three that were left would have had 17,000 appends a second each.

Without the lean, producers outside have not been measured under failures. They send nothing across themselves, so they should cost the first, second and fourth rows.

What is left to try:

- Guests that take a share of a short zone's clients, in place of all or none.
- A reserve in each zone also keeps owners from gathering in one.
- Appends cannot go below two thirds of 0.34 unless fewer cross. A dictionary for each topic would bring a write of 16 events from 0.38 toward that.
