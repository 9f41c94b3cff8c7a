# An append that was already late is refused before the new owner comes

**This bug is open.**

**Who found it.** The simulator, in seed 5901 at 12942e86, after other fixes had given every seed a new schedule.

**How it showed.** A lane was working off a backlog, so its acks took 1.6 s. Its owner exited. Another node refused an idempotent append 1.35 s later, while the takeover was under way.

**The cause.** A node holds an append for 3 s from its arrival. The promise gives the new owner 3 s from the failure. Neither has changed lately. That takeover was also a round trip slower than it need be, which has been mended.

**Not tried.** The hold could begin again when an append comes back from a failed owner. That alone would pass the simulator and help no client, since a Produce waits only a little longer than the hold. Both deadlines must move together, within the client's own timeout.

**The tests.** `TestAnAppendThatWasAlreadyLateWaitsThreeSecondsForANewOwner` is the expected failure. The simulator expects this refusal only for an append that had waited for a second when the fault came, and was then held for its whole 3 s.
