# A paused import moved commits back

**Who found it.** An independent test of `import`. [A review](../reviews/last-fixes-of-the-join.md) had foreseen the lesser form, in which a follower replaces the cutover's own commits.

**How it showed.** A follower was frozen while it copied the commits of 100 groups. Another run made the cutover, and the groups committed 200 in Driftlog. The follower woke, put them back to 100, and exited with 0.

**The cause.** A run read the target's commits and the lock once, and wrote later. A node took its commits whatever had happened in between. So did the deletion of a commit that the source had dropped.

**The fix.** Each of an import's commits states its premise in a tagged field: the offset that it replaces, and whether the topic was locked. The node checks the lock against the newest catalog, and the shard checks the offset in the commit's own turn.
A run reads the target before the source, so a commit that it has seen is older than what it brings. If it is refused, it reads that group again.
The shard also refuses any import's commit that would lower another client's, which covers earlier builds of the command. A deletion is such a commit with no offset, since OffsetDelete has no tagged fields.

A follower no longer copies commits once it has noticed the cutover, and does not lower an imported commit to an end that it alone still believes in.

**The options that lost,** by reasoning. To refuse only what lowers another client's commit leaves a follower free to undo the cutover's, and to skip events after an operator's rewind.
A second leader epoch for a follower's commits would settle both, but is a new stored value, which nodes of an earlier build would show to consumers.

**The tests.** `TestAPausedFollowerUndoesNoCommitThatWasMadeMeanwhile` and `TestAnImportsCommitReplacesOnlyWhatItHasSeenAndLowersOnlyItsOwn`.

**The cost.** Each request that an import commits with waits for one read of the catalog. Nothing new is stored. Nodes of an earlier build ignore the premise, so it holds once all have been replaced.
The audit log shows a withdrawn commit as a rewind to -1.
