# An append that was already late is refused before the new owner comes

**Who found it.** The simulator, in seed 5901 at 12942e86, after other fixes had given every seed a new schedule.

**How it showed.** A lane was working off a backlog, so its acks took 1.6 s. Its owner exited. Another node refused an idempotent append 1.35 s later, while the takeover was under way.

**The cause.** A node held an append for 3 s from its arrival. The promise gives the new owner 3 s from the failure. Neither has changed lately. That takeover was also a round trip slower than it need be, which has been mended.

**The fix.** When an idempotent append comes back from another node, its hold begins again, from when that node was last heard. The Produce's own deadline moves by as much, but stays within the timeout that the request states.
Either alone would help no client. A hold begins again only once, so a partition whose owners keep refusing it holds nothing for ever. To count from when the failure was noticed would have had every append wait longer at a node that is itself cut off.

**The cost.** An append that was late is refused later, by as much, if no new owner comes. A node that has noticed that it has no store still refuses at once.

**The tests** are `TestAnAppendThatWasAlreadyLateWaitsThreeSecondsForANewOwner`, and `TestAnAppendThatWasLateWhenItsOwnerDiedIsAcknowledgedByTheNext` for both deadlines. The simulator's excuse is gone.

**How much later.** An independent test got REQUEST_TIMED_OUT after 5.7 s, with stalled puts and an owner that was killed 2.8 s in. That breaks no promise: the 5 s are for a node without the store.
`TestAnAppendThatNoOwnerCanStoreIsRefusedInBoundedTimeThoughOneDies` took at most 4.5 s in an outage and 6.3 s with stalled puts, in 25 runs at each of four times. To cap it at 5 s would bring this bug back for appends that are 2 s late.
