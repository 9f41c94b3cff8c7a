# A lifecycle rule made `recover` keep nothing of a partition

**Found by** an independent test of backup and recovery, which followed the manual.

**How it showed.** A copy got no deletes, and its packs expired after the longest retention. The rule took the oldest pack between the disaster and the recovery.
`recover` then kept nothing of the partition, though every event within its retention was in the copy.

**Cause.** A missing pack was excused only if it had expired by the copy's last write, and only if every pack before it was missing too. Any other was a hole, which ends the log.

**Fix.** A pack's age is taken at the recovery, by the store's clock. The log may begin after any missing pack that has expired, since a rule takes objects in any order.
If the lane's checkpoints have expired too, nothing says how old the missing packs were. The log then begins after a loss that is too old for the lag to explain, if all before it has expired.
The report names the offsets that are given up in this way (`expired`).

**Not done.** Keeping what follows a missing first pack of any age. That would show half of a transaction that retention had not yet touched.

**Cost.** Expired events that are in the copy, and are older than a missing pack, are given up seconds before the new cluster would do so.

**Tests.** `TestPacksThatALifecycleRuleHasTakenCostNoOthers`, and the lifecycle rules of `TestALaggingCopyRecoversToAWholeState`.
