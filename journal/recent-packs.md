# Recent packs, and segments in flight

Two things that [the fault runs under crews](crews-under-faults.md#the-runs) left open.

## A moved partition was readable only after 2.5 s

A move packs all that a partition has, and the next owner has none of its segments. Every read of a pack was catching up. After a throttle those go out at two a second,
in volleys of four, and a read takes two in a row: the head, and a chunk. The run's history agrees: the same node served a later event of that partition 1.1 s before the late ones.

`TestEventsThatWereJustPackedAreReadAtOnceAfterAThrottle` has the real driver behind a store that has just throttled for 3 s. The pace was only one of four things that could hold a reader up:

| the reader is | before | what else it waited for | now |
|---|--:|---|---|
| one of 16 live ones | 1.7 s | | under 0.5 s |
| beside a member of its group that is behind | 4.3 s | that member, to share a get | the same |
| itself behind in other partitions | 4.1 s | its own older packs, which go first | the same |
| among 32 that are catching up | 1.7 s | memory, which paced gets held | the same |

| option | |
|---|---|
| The new owner and its crew load the release's pack as they adopt. | It misses mirrors, and members that take a seat later. It reads what nobody may want. |
| A reader is live if its offset is near the end. | Readers share gets. One that is behind reads heads ahead, and a live one would wait for that paced get. |
| **A pack is live for 5 s after its stamp, whoever reads it.** | No new state: every ref has the stamp, which is after the acks of its events. |

A node sends 256 such gets at once, and then 32 a second. Beyond that they are paced as before. A storm of old data gets none until it reaches the last 5 s, and leaves an eighth of the readers' memory free.
The bound is shared, so very many readers that stay just behind the tail can use it up.

Unpacked segments had the same hole. Owners and members took the last 32 for live, which is 0.75 s of a busy lane. They now take 96, as mirrors did.

## An overloaded owner reached 242 of 256 MiB

We guessed at feeds' queues, or copies. Neither showed in a profile: a queue points at the tail's bodies, and members stayed at 214 MiB.
It was the owner's segments. Each append is held twice until its ack, in its request and in its segment, and the second was in no share of `--memory`. Forwarding raised it from 12% of the heap to 22%.
Appends waited once the tail was full of unpacked bodies, but by then all that was in flight was still to be added.

We flooded three nodes of 256 MiB, with a slow store, packs that took 3 s longer, and readers of old data:

| | most resident | most unpacked, of a tail of 82 MiB |
|---|--:|--:|
| before | 244 MiB | |
| segments on their way take their room in the tail | 239 MiB | 108 MiB |
| **and room is asked about after each MiB of appends** | **215 MiB** | **82 MiB** |

The first step alone did little, because the end of a throttle accepted all the waiting appends at once. 215 MiB is what any node reaches whose heap is at the collector's limit.
The price is that a flooded node with little memory takes appends only as fast as it packs them, where it used to overdraw.
