# Live readers at an overloaded member fell into the packs

**Mended in part.** Nothing is lost.

**How it showed.** In a rehearsal of CI, `make chaos` failed: four groups got events of one partition 2.2 s after their acks. They read it at a member that was being flooded, and whose store was 200 to 600 ms slow.
That member gave them other partitions within 0.7 s. This one came in steps, 0.5 to 0.8 s apart, each with a third of a second of events. No fetch took 600 ms, so the check saw no wait on a faulty node.

**The cause,** from replays of that episode with a log of each load. The flood makes bodies of up to 5 MB, and a few slow gets take all of the tail's 16 MB for live loads.
A body that came then was not even borrowed, though a mate had it. If its segment was packed before a reader asked for it, it never came. The reader went to the packs, where it had one get at a time beside 40 rude readers.
That this is what happened in the rehearsal is inferred from the steps.

**Wrong guesses.** We suspected that day's change to when replicas look at the store, but the replica was current. We thought that the tail had shrunk, but it kept about its 81 MB.

**The change.** A body for which there is no room to load is asked of its lender all the same, and of the owner if that fails. It is not read from the store.

With the real fault, none of 55 replays had a delivery of over 2 s, and the worst took 1.5. So the others had that member's store 400 to 800 ms slow. Each run had six cores.

| | episodes | with a delivery of over 2 s | over 1 s | the worst, s |
|---|--:|--:|--:|--:|
| before | 15 | 4 | 5 | 3.4 |
| up to eight gets of recent packs at once (not kept) | 15 | 5 | 7 | 2.4 |
| ask the lender, or the owner only if this node is the lender | 28 | 2 | 3 | 2.7 |
| **ask the lender, and then the owner** | 30 | 1 | 2 | 3.1 |

Nodes reached 225 or 226 MiB of 256 with the change, and 223 to 228 without.

**What is left.** One episode in 30 still took 3.1 s, and we did not trace it. A reader that does reach the packs catches up as slowly as before. So `make chaos` can still fail here, though more rarely than the one or two runs in a hundred that we guess it did.
The change asks more of mates' and owners' links just when a member is behind. That was not measured on a full link, or at scale.

**The test** is `TestABodyIsBorrowedThoughSlowGetsHaveAllTheRoomForLoads`.
