# A node that started while the store's clock was a little behind stamped packs early

**How it showed.** In an independent test of real processes, events with 80 s of retention were gone after 52 to 57 s, in four runs of four.

**The cause.** At a node's start, only a difference of over a minute between the clocks counted as skew. A clock that was ahead let things expire early in the same way.

**The fix.** Any difference of over 3 s counts, unless a slow answer explains it. A peer bears the store out only if its time is nearer to the store's than to the machine's.

The first version kept one signed uncertainty, and dropped the skew when the date moved the other way. An independent test set the clock right in two steps, and an event went after 63 s of 80.
It now has two sides. A peer of commit 5b3c11be still bears out a store that is under a minute off.

**The tests.** `TestADateThatIsALittleOffAtTheStartEndsNothingEarlyOnItsWayBack`, `TestANodeThatStartsWhileTheStoreIsALittleBehindStampsNothingEarly` and `TestASlowFirstAnswerIsNoSkew`.

**The cost.** Where no machine is within 3 s of the store, things expire late by the difference, and nodes warn.

At first such a skew also had transactions timed by their coordinators' count alone. In an independent test, one of 40 s then lasted 80 across downtime.
Under a small skew with no jump, they are now dated by the later clock and timed by the earlier: `TestADeadlineOutlivesDowntimeWhileTheClocksAreALittleApart`.
