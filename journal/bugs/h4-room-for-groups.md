# H4: throw-away groups keep an existing one from resuming

**How it showed.** After some 2,500 groups had each committed 512 partitions once, a group that was there first got GROUP_MAX_SIZE_REACHED. limits.md promised 16 MiB a shard, and refusals began near 2.3.

**Cause.** Commits last for 30 days, members only while they run, and both drew on one room, first come first served. The node's bound, which is the one that is met, was not documented.

**Fix.** Needs are ranked, in `internal/coordinator/shard/room.go`. New groups stop at three quarters of each bound, and whatever else lasts at seven eighths. The last eighth is for the members of groups that have commits, and only live members can fill it. Keeping room from new groups alone would not do, since a throw-away group exists after its first commit.
A node cannot refuse shards that it takes over, so it keeps those two eighths on top of whatever it then has. The node's total is now counted as it changes: each shard used to be promised all that was spare, until the next tick.

**Tests.** `TestAGroupResumesAndCommitsAfterOthersHaveTakenAllThatTheyCan`, `TestAShardThatClosesGivesItsRoomBack`.

**Cost.** New groups are refused a quarter sooner. A node that takeovers have overfilled may grow by a quarter of its room each time that it gains a shard. A first commit in a partition is still refused if groups that exist have themselves grown by an eighth of the room.
