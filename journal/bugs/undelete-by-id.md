# An undelete hid a commit, or left franz-go idle

**Found by** an independent test of undelete, with franz-go 1.22, which names topics by id in OffsetFetch v10.

**How it showed.** A member that asked while its topic was in the trash got UNKNOWN_TOPIC_ID, dropped the partition after three, and never read it after the undelete.
If the undelete came while the request waited for the coordinator, the answer was "no commit" with no error, and the group skipped events.

**The cause.** [The wait for the trash](undelete-skips-commit.md) was only for requests by name. And the reply looked each topic up again, so it took the coordinator's silence about a topic that it had not been asked about for an answer.

**The fix.** A request's topics are looked up once after the catalog has been read, in the trash too, by name or by id. The question and the reply both go by that.
An id whose name another topic has taken is unknown, as before, so that its client reads Metadata. A request about several groups is a tool's, and still does not look in the trash.

**The tests.** `TestAConsumerThatAsksByIDWaitsForATopicInTheTrash` and `TestATopicThatIsRestoredWhileTheCoordinatorIsAskedHidesNoCommit`.

**The cost.** A franz-go member whose commit in the trash has no leader epoch waits, and so do the partitions that it was given at the same time. It used to go on with those after 3 s.
