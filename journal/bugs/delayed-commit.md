# A commit that a cut had held replaced a later one

**Who found it.** An independent test of the core, in three fault runs of eleven, and in 6 of 12 scripted rounds.

**How it showed.** A member sent a commit to a node that was cut off, timed out, closed that connection, and committed later offsets elsewhere. When the cut healed, TCP delivered the old request, and the group's offset went back.

**The cause.** A commit is carried out though its client has hung up, since some clients do not wait for their last. [The guard against late commits](late-commit-at-deputy.md) goes by the time of arrival, and this one arrived last.

**The fix.** A node tells the coordinator if the client had hung up when it read the commit. Such a commit may be of any age. So it is refused if the partition's last commit came by another connection.
If the coordinator no longer remembers how that one came, it is refused if it would go back.

| considered | why not |
|---|---|
| Drop every commit whose client has hung up | A client that commits and closes at once would always lose that commit. |
| Date it by its connection's last answer | Stored commits have no time to compare that with, and the coordinator's memory lasts only 7 s. |

**The cost.** A commit that its client does not wait for is dropped if it is the first on its connection, and another connection committed that partition just before. Its events are read again.

**The test.** `TestADelayedCommitUndoesNoLaterOne`.

## When the close is not seen

A proxy can pass the close on late, and TCP itself sends the close only with the last of what it has held. The commit then looks like a new one.

**The fix.** A commit is *in doubt* if the same member's last commit of that partition came by another connection, and the client has not been seen to use this connection since.
It is refused with COORDINATOR_LOAD_IN_PROGRESS. A client that is still there sends it again, and that shows that the connection is in use. One that has left never does.

Where the coordinator has forgotten the last commit, or has never seen it, a commit is in doubt if it would go back and its connection is older than the coordinator's memory.
Each group also remembers its last commit that went back, since a held one undoes that by going forward. That closed a hole of the first fix too, which had it with the close seen.

| tried or considered | |
|---|---|
| Refuse at once, and trust whatever comes after the refusal | This was the first trial. By reading, a second held commit comes one round trip after the first, just as a retry would, and is taken. So the refusal waits 250 ms, and the test sends two. |
| Doubt a commit of the very offset that is stored | The first version did, and refused 39 of 40 connections that all committed one offset, in a test of memory. Such a commit is now taken, and proves nothing of its connection. |
| Doubt a non-member's retry as any other commit | The first version did. Non-members all look alike, so of two that shared a partition, the busier [shut the other out](../reviews/transactions-and-commits-after-the-join.md). A non-member's commit within 2 s of a refusal is now taken, though others came while it waited for the audit log. |
| Close the connection, in place of the wait | It is the only proof that needs no time. But KafkaJS and Sarama fetch on the same connection, and would fail a fetch at many changes of coordinator. Not built. |
| Doubt every commit that the coordinator has no memory of | It ends what is left, below. Every group would lose a commit and 250 ms at each takeover, and at each commit after a quiet spell. Not built. |

**The cost.** A client that goes back to an older connection waits 250 ms and a retry, once. So does one that seeks back on an old connection after some seconds with no commit. A tool's new connection is never in doubt.

## A memory as long as the owner's term

The coordinator remembered a commit's origin for 7 to 14 s, and each group's last step back. A seek back that stayed above the stored offset was neither, so a held commit undid it: `TestADelayedCommitUndoesNoShortSeekBack`.

**The fix.** Each commit now points to its origin for as long as its owner has the shard. That replaces both memories.

Kept for so long, the first rule would have dropped every commit that is not awaited and is the first on its connection. So that rule now asks what the second does: has another connection committed since this one was opened?
If not, nothing that it holds can be older. That also ends most of the first fix's cost: `TestACommitThatNobodyAwaitsIsTakenFromANewerConnection`.
At first that counted from the connection's last refusal, as the second rule does. But a client that has hung up may never have had it: `TestADelayedCommitThatComesWithItsCloseAfterARefusalUndoesNoLaterOne`.

**The cost.** A pointer in each commit, and 48 bytes for each request that still has one there, where it was about 100 bytes for each partition that was lately committed. These are by arithmetic.
A tool that keeps one connection open is refused once, if another tool or a consumer with `assign()` has committed that partition since. On a quiet shard that was so before.

**What is left.** Origins are not stored, so a held commit that goes forward is taken by the next coordinator. `TestADelayedCommitUndoesNoneOfAnEarlierCoordinator` shows that, as `delayed-commit`.
Left to try: store when a group last had a commit by a new connection, and doubt only older connections. Earlier builds refuse a group's record with more fields, so that needs a new format.
A network that lets one held commit through, and holds the next for 250 ms more with the close hidden, also gets past the rule.
