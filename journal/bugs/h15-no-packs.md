# H15: appends got no answer while no pack could be put

**How it showed.** The store refused packs, and the tail filled. A new append then had no answer in 20 s.

**The cause.** Appends waited in the lane for room, and kept their requests' memory even after they had timed out. Once that was full, no further append was read.

**The fix.** When appends have waited for 3.5 s behind packs or spills that have failed, the lane refuses those that wait, and each that comes, with a retriable error.
Packs that are only slow refuse nothing, unless a put is so slow that it is given up: after 15 s and an allowance for its size.

**The test.** `TestAppendsAreRefusedWhilePacksFailButNotWhileTheyAreSlow`.

**The cost.** Clients send their batches again meanwhile. Batches with `acks=0` are lost then, where a short spell might have delayed them.

**A first version** also refused appends while a new owner could not read back a segment, which it gets past by setting that aside.
`TestInheritedSegmentsThatAreNeverServedHoldUpNeitherPackingNorAppends` failed. Appends now wait for that, as they did before.
An independent review then read that this exception also silenced the refusal for failing spills. It no longer does: `TestAppendsAreRefusedWhileSpillsFailThoughPackingIsGettingPastALostSegment`.
