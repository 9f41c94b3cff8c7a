# A node that started while the store's clock was a little behind stamped packs early

**How it showed.** In an independent test of real processes, events with 80 s of retention were gone after 52 to 57 s, in four runs of four.

**The cause.** At a node's start, only a difference of over a minute between the clocks counted as skew. A clock that was ahead let things expire early in the same way.

**The fix.** Any difference of over 3 s counts, unless a slow answer explains it. A peer bears the store out only if its time is nearer to the store's than to the machine's.

**The tests.** `TestANodeThatStartsWhileTheStoreIsALittleBehindStampsNothingEarly` and `TestASlowFirstAnswerIsNoSkew`.

**The cost.** Where no machine is within 3 s of the store, things expire late by the difference, and a takeover starts a transaction's time again.
