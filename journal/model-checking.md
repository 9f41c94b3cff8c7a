# Model checking

The models are in `spec/`, and `make spec` gives every figure here that is not of a discarded version.

## What it found

**The lane protocol had no hole.** Hand-over without the recheck, both kinds of fresh answer, and collecting stray seals and
garbage all hold.

**Deleting a topic had one, before moves were built.** The rule was "a name is free once every lane that held it has committed the
drop". The destination of a half-done move has never held it, so nobody waits for it, and it may adopt after the name is free. The
same goes for a first placement that is still in flight. Two cures pass:

| cure | costs |
|---|---|
| Every lane remembers every drop for ever, and the deletion follows the releases from lane to lane. | A tombstone for each topic in each lane. Only the lanes on the trail need be alive. |
| The name waits for every lane, and an adoption leaves out what the catalog has deleted. | Nothing stored. One lane without an owner holds up the reuse of a name. |

The second was built. The model first described the design with move numbers and the first cure (672,606 states; it failed without
the move numbers). It was rewritten when the code chose otherwise, since a model of something else proves nothing about it.

## Keeping the search small

| version of the lane model | states |
|---|---|
| three full epochs, breadth first | stopped at 36 million |
| the last epoch only opened and checkpointed, depth first | 1,399,895 |
| with hand-overs | 3,602,001 |
| with hand-overs and questions, two followers | stopped at 36 million, out of 4 GB; no failure up to there |
| with hand-overs and questions, one follower | 1,444,927 |

So questions are checked against one successor only. One is enough to make a zombie.

- **Wrong guess:** that breadth first costs the same as depth first. Spin's stores the states inside atomic blocks as well: 47
  million against 1.4 million for one search. It is kept for the checks that must fail, where it gives a shortest run.
- **Nobody puts seals.** The store may invent one in any empty slot, and may repeat any segment that was ever sent. That covers
  every way of sealing ahead, twins and late puts, with no state for requests in flight, and it stays true if the code's way changes.
- **The move model** was stopped at 29 million states. Letting only one lane at a time have a full window loses no behaviour,
  because lanes cannot see each other's uncommitted records, and brought it to 11.1 million and 21 s.
