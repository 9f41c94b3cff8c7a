# An import kept what its source had deleted

**Found by** an independent test of `import`, before its release.

**How it showed.** During `--follow`, the source was trimmed, and the copy went on serving those events. A group was deleted there to make it read again, and after the cutover it read nothing.

**The cause.** Starts were asked for only when a copy began or failed, which one that keeps up never does. Commits were only ever added.

**The fix.** Each survey is followed by the source's starts. A commit that the import has made is deleted when the source no longer has it.

Deleting every such commit would be wrong in three cases, and there it is left alone:

- The topic has been cut over. People tidy the old cluster, and may run the import again.
- The group has committed in that topic here, or has members here. It has moved, and its idle partitions still have the imported commits.
- The source only does not list the group, as when the user has lost a right. So the source is asked for those commits by name, just before.

**The tests.** `TestAFollowerThatKeepsUpDeletesWhatItsSourceDeletes` and `TestAnImportDropsTheCommitsThatItsSourceDropsUntilTheGroupOrTheTopicHasMoved`. Both were also tried from Apache Kafka 4.4.

**The cost.** Every 3 s a follower asks both sides for their starts, and lists the target's groups. A group that has lost its commits is still listed, empty.
