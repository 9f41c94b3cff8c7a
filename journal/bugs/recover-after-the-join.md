# `recover` did not know what the log had learnt

**Found by** a trial of joining two lines of work. `recover` merged with no conflict, and had been written before all of this.

| what had changed | what went wrong | now | test |
|---|---|---|---|
| Markers have the timestamp -1 | It dated transactions by their markers, so all seemed to be from before any loss. Half of one survived, in 15 of 60 seeds. | A marker was written after every state and run that lacks it, and before every segment, state and pack that has it. | `TestALaggingCopyRecoversToAWholeState` |
| A gap in the catalog is an error | It refused the copy. | The catalog is short. Copies of slots past the gap count too, for whether clients had to log in. | `TestASecuredClusterIsNeverOpened`, `TestSecurityIsKeptThoughOnlyASlotsCopyPastAGapHasIt` |
| Milestones and needs | `--max-lag 0` took a copy that they prove to be short. | Both say which slots were committed. | `TestALaneThatIsKnownToHaveGoneFurtherIsNotTakenForComplete` |
| Slots and claims of ids have copies, and lanes milestones | The new cluster had none. Its nodes also stopped if its record was lost. | It has them. Its catalog's folder shows its mark. | `TestTheNewClusterOutlivesTheLossOfAnObject` |
| Blocks of ids follow the clock | The block that an epoch implied was below all real ones, so a second recovery doubted the transactions that the first had settled. | The recovery's record names its first block. | `TestTheNewClustersProducersFollowAllThatTheOldOneCanHaveHad` |
| Gaps before a start | They were dropped, so a reader who had missed nothing was out of range. | They are kept. | `TestAGapBeforeTheStartIsKept` |
| Commands refuse an unsafe store | `--yes` wrote to one. | It refuses. | `TestNoRecoveryIsWrittenToAStoreThatIsKnownToBeUnsafe` |

Markers also dated the lanes of a copy whose objects have lost their dates. Packs' stamps do that now. Timestamps of older markers are not used, so that there is one way, which the simulator tests.

**Cost.** A marker that is only in a pack, from before the lane's first known state, has no lower bound. If its transaction is in doubt, the copy is refused where it might have been cut. That takes a copy which gets deletes and has no versions.

**With real nodes.** Twelve librdkafka producers committed 2,909 transactions with offsets in 45 s, on four lanes, while two nodes joined and one left. Of 24 copies with no deletes, lagging by 0.3 to 20 s and half of them without their dates,
none was refused, lost a group's commits or showed half of a transaction, and each group's commit was that of its last visible one. That was one run of a script that is not kept.

## Erased commits, and refusals

An independent test of the earlier build found that up to 46 groups lost their commits in eight copies that had got no deletes, all from a run with moves. 20 copies that had got deletes were refused, and one that had got none.
Those buckets are gone, and the run above did not show it. So it was traced in the simulator, where 19 of about 2,000 copies lost commits though they had all that had ever arrived.

The guess was that a move breaks a shard's history. It does, but the recovery then goes back to the stretch before the move. **In all 19, the shard's first lane lacked its first open record or its first segment.**
The cluster was younger than the copy's lag, so the earliest state of the shard came from a checkpoint, with transactions in it that could not be proven. The only state before that is the empty one, so no commit is the right answer, and the report names the groups.
It hits every group of such a shard, since a commit does not say whether a transaction made it. A lane that is older than `--max-lag` has a checkpoint from before any doubt. Nothing was changed.

The simulator refused 66 of 12,646 copies. The five that were looked at had all got deletes and had no versions, which [the manual](../../docs/recovery.md#prepare-for-a-disaster) warns of. The one refusal without deletes is not explained.
