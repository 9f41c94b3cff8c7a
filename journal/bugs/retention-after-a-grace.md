# Retention missed its minute after a failure

**This bug is fixed.** Events stayed too long, and none went early. It came with [the grace after a failure](expired-before-its-ack.md), so no build up to 5b3c11be had it.

**How it showed.** In an independent test under heavy faults, retention once took effect 3 s past its minute. A later one met it three times, and then repeated it on real processes: after an outage of 27 s and four kills, events stayed 68 s past their time, though the store had been well for a minute.

**The cause.** Events expire by their pack's stamp. A pack is stamped with the present unless its events have waited over 35 s, as after a takeover or an outage. The grace adds 30 s, and expiry runs every 5 s, which makes 70.
The grace had shortened the usual wait for a pack to 5 s, but had left the 35 s as they were.

**The fix.** That limit now follows the lane's wait for a pack, so it is 15 s where the grace is 30 ([grace.go](../../internal/log/laneio/grace.go)). Events that have waited longer are [dated by their segments](../ages.md#late-packs). The three now add up to 50 s at most.

**The test** is `TestAnEventThatWasPackedLateExpiresInTimeDespiteTheGraceAfterAFailure`. Without the fix the event goes 66.6 s after its time.

**That test's script again,** with the fix: events stayed at most 42 s past their time, but for the 4 s after two of the outages.
Nothing expires while the store is away and lanes have no owner. So an event that the grace had already kept for 40 s was 68 s past its time when the store came back, and went at the lane's next round of expiry.
The promise is for a lane that has an owner. But the script counts that time too, and so still reports 38 late answers.

**The cost.** On a lane with a retention of under 55 s, a pack that is 10 s late costs a listing and a few gets. Before, it had to be 30 s late.
