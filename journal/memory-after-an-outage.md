# Memory as an outage's backlog arrives

In an outside rig's `outage` workload, through doors, a node of 256 MiB twice reached 266 or 267 MiB. All nodes had been replaced while the store was away, and 330 MB of appends then came at once.

**Wrong guesses.** We first blamed a starved machine, but it happened on cores of its own too. Charging requests and connections to the ledger between collections did not help.

**What a heap profile showed,** at 247 MiB resident, with a heap limit of 194 MiB:

| | MiB |
|---|--:|
| the node's own segments, not yet packed | 81 |
| bodies read from the store | 36, and 53 a moment earlier |
| requests | 29 |
| forwarded appends | 21 |

The ledger counts on the tail to give way, but segments that are not packed cannot. They had filled all of it, because the new owner must first pack what its predecessor wrote.
That reads back up to a third of the tail's size, and holds it whether or not the tail does.

**The change.** While any lane has an earlier owner's segments to pack, appends may fill only two thirds of the tail.

In the first 66 s of that workload the peak went from 254 to 224 MiB, in one run each on twelve cores. The rig called both runs void for its own lateness.

**What it costs,** by an independent review's reading. Bodies that have been read back also count as unpacked, so during such a round appends can have as little as a third of the tail.
And two thirds is also where lanes begin to pack for lack of room, so a small node with three or more lanes may hold appends for a round of packing. Neither was measured.

The whole workload then passed on twenty cores, in one run, with a peak of 221 MiB.
