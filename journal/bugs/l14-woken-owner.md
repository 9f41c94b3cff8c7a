# L14: a former owner that woke said that there was nothing more

**How it showed.** An owner was frozen and replaced. Five seconds after its successor's acks, it woke and answered a fetch with no events, no error and its old end.

**The cause.** An owner answered live fetches from memory without asking whether the lane was still its own. Since [waking.md](../waking.md) it reads the catalog first,
and usually hears of its successor meanwhile, so the independent review's test passed. Nothing made that certain.

**The fix.** After a pause, an owner's "nothing more" waits for a confirmation of the lane, as "out of range" always does, until one has succeeded.

**The test.** `TestAnOwnerThatWakesSaysThatThereIsNothingMoreOnlyIfItStillOwnsTheLane`.

**The cost.** One trip to the store for the first empty fetches on each lane after a pause.

The same row had two sightings from fault runs: ListOffsets 5.5 s ahead of Fetch, and a member 1.03 s behind. This change is not about those.
The fault run judges both, as "ListOffsets does not run ahead of Fetch" and "no copy passes for current 600 ms behind". A smaller miss of the second [has its own page](l14-member-behind.md).
