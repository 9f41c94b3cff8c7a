# A pack that was stamped in the future stopped retention and compaction

**How it showed.** In an independent test of real processes, the store's clock was 14 days ahead for 30 s. Later events were then neither expired nor cleaned, even after a restart.

**The cause.** In doubt, a pack gets the latest time that it may be, since the machine may have stood still. Retention and passes stop at the first pack that is too young.

**The fix.** Such a pack says that it was stamped in doubt. Once the clock is believed and the stamp is over a minute ahead, the pack is rewritten with the present.
[Why no other stamp is lowered](../ages.md#stamps-in-the-future).

**The tests.** `TestAStampThatWasGivenInDoubtIsLoweredForGoodOnceTheClockIsBelieved` and `TestEventsExpireBehindAPackThatWasStampedInTheFuture`.
That none goes early: `TestAClockThatIsWronglyBelievedLowersNoStamp` and `TestAStampThatIsTooEarlyTakesNoEarlierPackWithIt`.

**The cost.** All that was packed during the jump is copied once, and its age counts from then.
