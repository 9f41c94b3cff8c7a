# The commands and the metric disagreed about lag

**This bug is fixed.** An independent test of the operator's tools noticed it.

**How it showed.** A group had committed offset 1 of 5 in a partition that was trimmed to 3, and nothing in another with 3 events. `group describe` and `status` gave its lag as 7. By the rule of the metric and the console it is 2.

**The cause.** The commands took the client library's figure, which counts from the commit even if those events are gone, and counts all of a partition with no commit.

**The fix.** All four use `monitor.PartitionLag`, which is the rule in docs/console.md. A partition with no commit has a dash, as in Kafka's own tool, and adds nothing.
The other choice was to count it everywhere. But a group that begins at the end would then seem to lag by the whole log until its first commit, and the coordinator does not know where it begins.

**The cost.** `--json` gives -1 as such a partition's `lag`, as it does for its `committed`. No figure shows a member that never gets to commit in a partition.

**The test.** `TestClientCommands/lag_is_of_retained_events_past_commits`.
