# A store that answers 409 to every put of an overlap

**Found by** an independent reading of Amazon's documentation, which promises no winner among overlapping puts-if-absent. A relay that refuses all of them kept a node from getting ready. The model is pessimistic, and Amazon's own store has not been tried.

**The cause.** A 409 was a failure like any other, and was retried after at most 200 ms. That is about as long as a put takes, so the three racers for each key of the proof met again, until 60 failures in a row ended it.
A flush with copies did the same to itself: the first 409 sent a new put while the other copies were still under way.

**The fix** is in `driver/overlaps.go`. A 409 is now `ErrOverlap`.

- A request that has another put under way waits for that one. This also saves a put where the store lets one of them win.
- If all of a request's copies have been refused, the node sends none for 15 s.
- From the second refusal on, retries are spread over up to eight times as long as a put takes.

**Not chosen.** To stop copies at any 409 would lose them on a store that refuses only the later ones, as Amazon's is said to do. To count a race in which all puts got 409 as a pass would pass a store that takes nothing.

**What is left.** On such a store a node's own race passes only by the puts that overtake a held one. A race between two nodes has none of those, and may end without a verdict. By reading, the peer is then excused after two tries, as one that does not answer is.

**The tests.** Those of `internal/store/driver/overlaps_test.go`.
