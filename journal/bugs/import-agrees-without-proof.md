# `import` said that both sides agree when they did not

**Who found it.** An independent test of `import` against Apache Kafka found the first four. A reading of the manual and the code found the last two.

| how it showed | the cause | the fix |
|---|---|---|
| After an unclean election, 20 offsets had other events in the two clusters. | What had been compared was never looked at again. A cut was seen only if the source's end stayed below the copy's for 5 s. | A comparison notes how far it has read each leader epoch. The source must confirm those with OffsetForLeaderEpoch before a mark is stored, when one is recalled, and on both sides of the unlock. |
| One cutover in three went through under a producer that sent once a second. | Any one round with no event counted as quiet, and a round lasts a fraction of a second. | The ends must stand still for `--quiet-for`, 10 s, and are read again just before the unlock and after it. An event that comes in between locks the topics again. |
| With a broker down, groups lost their commits. | ListGroups leaves out the partitions of `__consumer_offsets` that have no leader. | Each must have the same live leader before and after the listing. A group that is named in full is asked for by name, and needs no listing. |
| A key that was erased in Kafka lived on. | Whether a tombstone might have been missed was judged by `delete.retention.ms` as it was afterwards. | It is judged by offsets. A missed tombstone leaves an offset that has no event in the target and is in no whole batch of the source. On meeting one, the partition is compared from its start. |
| A group that the user may not describe was left out. | ListGroups hides it. | A pattern needs Describe on the cluster, with which Kafka lists every group. The fetch of a hidden group's commits then fails, and names it. |
| A commit that an open transaction held was missed. | OffsetFetch did not have RequireStable. | A cutover sets it, and waits. A follower and a snapshot do not, since a busy application always has one pending. |

The first fix of that last one asked for all of a group's commits. A second independent test showed that Kafka then passes over a partition whose first commit is pending.
So a cutover now asks about each imported partition by name first, which costs an answer for each group and partition.

A follower also printed "The two sides agree" when another run, or a person, had lifted the lock, and a snapshot did so with events left behind. Each now says only what it knows.

## The options that lost

They were weighed by reasoning, and not built.

- **Compare every compacted partition again at each cutover,** or after any break in following. That is as safe, but stops the business for as long as those topics take to read, and misses a topic that was compacted only for a while.
- **Refuse as soon as any round has seen growth.** A first run without `--follow` may last for hours, and its producers be stopped half way.
- **Take quiet from the last event's timestamp.** That is the producer's clock.
- **DescribeProducers.** It shows only idempotent producers, and for a day after they have stopped.
- **Refuse whenever the source answers with an older epoch than it was asked for.** A replica that was built after compaction has never seen some epochs. So that answer only has the partition compared again.
- **DescribeCluster's authorized operations,** to learn whether all groups are shown. Kafka has had that only since 2.8, and DescribeAcls needs the same right in every release.

## What is still not proved

A producer that pauses for longer than `--quiet-for` cannot be told from one that has stopped, by any client. On Kafka before 2.3, an election during the cutover's own run is seen only if it leaves the end lower.

**The tests** are in `test/virtual/import_proofs_test.go`, with `TestAPartitionIsComparedAfreshIfAnOffsetWasCompactedAwayBeforeItWasCopied`.
A Driftlog source has no unclean elections and no `__consumer_offsets`, so those two tests change its answers. Both cases were also run against Apache Kafka.

**The cost.** A cutover takes up to 10 s longer. A follower sends the source three more small requests a second. The user needs two more rights in the source, or a list of groups.
A mark of an earlier build has no epoch, so the first run of this one compares everything again. So does a run that locks a topic again after its cutover.
