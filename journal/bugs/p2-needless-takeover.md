# P2: lanes changed hands after the store had been slow for all

**How it showed.** In an independent check the store took 2 to 12 s for all three nodes, for 14 s. Six seconds after it recovered, one node logged that it was stuck and another that it was slow, and all three lanes changed hands.

**Cause.** A put is sent again by the latency of its own size and direction, which stays high until six such puts have been quick. A node judges itself by the latency of small requests, which recovers sooner.
So it still waited for a put from the slow time, while it held its neighbours' new probes against it. That is from reading and from the tests below. The check's run was not repeated.

**Fix.** When small reads or small writes recover, every flush from before is sent once more, if it is a second old ([resend.go](../../internal/store/driver/resend.go)). A stall from the slow time has 3 s more, from the moment that neighbours can vouch again.
And lateness from before the node's own latency recovered is forgotten ([recovery.go](../../internal/cluster/fitness/recovery.go)).

A lack of witnesses excuses nothing by itself, since they may be resting. The node's own latency must have been a second or more, or its puts must have begun to land again after 3 s in which none did.
So an owner whose large puts never land is stuck as soon as before, and so is any owner while the store stays slow.

[An independent review](../reviews/leaving-nodes.md) found that a node whose own path is slow by fits forgot its lateness with each dip, and so kept its work.
Lateness is now forgotten only if the neighbours too took half a second or more in the last 15 s: `TestANodeWhoseOwnPathIsSlowByFitsIsNotForgiven`.

**Tests.** `TestAFlushFromASlowSpellIsSentAgainWhenThatEnds`, `TestAPutFromWhenTheStoreWasSlowForAllCostsNoLane` and the others in its file.

**Cost.** A node that really is stuck as such a spell ends keeps its lanes for 3 s longer, and one that is slow for 4 s. Each flush that is still waiting may be put once more.
