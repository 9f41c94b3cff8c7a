# A reader was sent round and round to the node that refused it

**This bug is fixed.** Nothing was lost.

**How it showed.** In a `make chaos-fresh` with seed 903639960, a franz-go group got events 2.18 s late during a one-way cut between peers. [No check explained that](delivery-excuses-after-failures.md), so it could fail CI by chance.
The history has about 900 refusals of that consumer by one member, a millisecond apart, until the cut ended. It asked for no Metadata meanwhile, and dialled nobody.

**The cause.** Two remedies met. A node that had lost the owner had given the client that member's address as the owner's [alias](../one-nudge.md).
The member had no feed, so it refused the fetch, and named the owner as the preferred replica, since the leader epoch had not changed.
franz-go follows a preferred replica at once and ignores the error beside it. So it came back by the alias, and was told the same.

**Wrong guesses.** The first reading was that a named leader refused its own readers. The next was that franz-go spun on a hint with an old epoch, which it does not.
Some forty runs in virtual time then showed nothing, because franz-go does not know its release in a test binary, and an unknown release is never given a preferred replica.
With the release named, readers stalled for 3.2 to 6.7 s, and sent 2,000 fetches a second.

| option | |
|---|---|
| Serve a reader that insists, even if it gives a leader epoch. | It would still spin for 150 ms at each event, and the node would have to ignore its epoch. |
| Name no preferred replica beside an error. | A franz-go that had been steered would stay at the node that refuses it. |
| **Give the bare error to a reader whose next fetch has the same partition.** | Chosen. franz-go then asks for Metadata, which has the true address. It also ends a loop between two nodes that each name the other. |

**The tests.** `TestAReaderThatComesStraightBackIsNotSentBackAgainAtOnce` has the replies. `TestAReaderIsNotSentRoundAndRoundToAnAliasOfTheNodeThatRefusesIt` has whole nodes and 16 readers, and failed in four runs of six without the fix.
With it no reader spun in 60 runs. The longest time without an event of some partition was under 1 s in 59 of them, and 1.98 s in one, which was not traced.

**The cost.** A reader that is refused twice in a row on one connection asks for Metadata once more. If it asks a node that still gives the alias, it goes round again, at the pace of its own backoff.
