# H28: a static member that crashes between cooperative rounds

**How it showed.** The partitions that it was giving up had no reader, while the group was "Stable". Kafka does the same.

**Cause.** The member that gives partitions up asks for the second round. Restarted, it got its reduced share back with no rebalance, and knew of nothing to ask for.

**Fix.** A static member's restart starts a rebalance if its last subscription claimed a partition that no member is assigned. That goes by the stored records and not by the assignor's name, so it holds after a takeover and for any assignor.

**Test.** `TestAStaticMemberThatRestartsBetweenCooperativeRoundsBringsOnTheSecond`.

**Cost.** One needless rebalance at a restart, if the partition that nobody has is of a topic that was deleted or dropped in the last generation.
