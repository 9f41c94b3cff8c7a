# Downtime starts the retention of unpacked events again

**How it showed.** In an independent test of real processes, an event outlived its retention by as long as the only node was stopped.

**The cause.** `Packer.Pack` stamps inherited segments with the present.

A pause, an outage of the store and failing puts of packs did the same under one owner.

**The fix.** Events that have waited over 35 s for their pack get [the store's time of their segments](../ages.md#late-packs), as far as their writer trusted it.

**The tests.** `TestEventsFromJustBeforeAStopExpireOnTime` and `TestEventsThatCouldNotBePackedForAWhileExpireOnTime`. That none goes early:
`TestInheritedEventsAreDatedByTheStoreAsFarAsTheirWriterTrustedIt`, `TestAnInheritedEventIsNoOlderThanTheLandingOfTheSegmentsBeforeIt` and the simulator.

The first version asked with the lowest class of request, so that a pack could wait behind deletes: `TestALatePackWaitsForNoRequestOfALowerClass`.

**The cost.** While listings hang, a late pack waits up to 30 s for them, or 15 s if appends wait. Nine bytes in a segment, a get before a new owner's first pack, and a listing and more gets before a late one.
Segments of an earlier build, or written while the clock was doubted, still count from their pack. Those in a copy of a bucket count from the copying.
