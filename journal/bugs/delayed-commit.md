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

## Proof in place of time

**Who found it.** Independent tests of the core and of the clients, which followed up the last paragraph above.

**How it showed.** A stock Java member on a link of 2 Mbit/s was cut off for 33 s. After the cut its `commitSync` was acknowledged, and some 20 s later the group's offsets went back. librdkafka showed the same, with no proxy and one node.
A held commit of a consumer with `assign()` replaced a member's. A door that had been cut off from the nodes delivered Sarama's old commits.

**The causes.**

- A commit that came 250 ms after a refused one passed for a retry. A kernel's backlog on a thin link does just that.
- Nothing was doubted if the last commit was another member's, though no generation keeps a non-member out of an empty group.
- A connection's age left out its wait at a door, and the door relayed what a client had sent though it had hung up.
- A new coordinator knew no origins.

**The fix.** A commit is taken if it came by the connection of the one that it replaces, by one that was opened since, or from a later generation. Any other is refused, and its connection is never trusted again.
The node answers what is in flight and ends the connection, so the retry comes on a new one. The wait of 250 ms is gone.
From write version 5 a commit is stored with its connection's id, a checksum of its member, and its generation. A door's wait counts in the age, and a door drops a client that it has held for a second and that has hung up.

| considered | why not |
|---|---|
| Take a retry that repeats the refused offsets | An automatic commit repeats its offsets too, without waiting. |
| Take a second commit from a client that sends one at a time | It needs a new guess at who the client is, and none of them promises that. |
| Take TCP's acknowledgement of the refusal as proof | A closed socket does answer with a reset, but any proxy acknowledges for it. |
| Reset at once, with no answer | A heartbeat or a fetch on the same connection would fail too, and franz-go would look for its coordinator again just after a fault. |
| End the connection with a FIN for all | franz-go reads no idle connection, so it would lose its retry and back off again. It, Java and librdkafka get a reset once all is answered. KafkaJS doubles its back-off at a reset, so it and the rest get a FIN. |
| Hide the origin in the unused bits of a commit's leader epoch | It needs no new version, but leaves 16 bits for the connection, and is a trap for the next reader. |
| Store the commit's date, to spare members that reconnect during a takeover | The store's dates are a second coarse, and the gap to be shown is 50 ms. |

**Three exceptions,** each for a healthy client that the rule would hurt.

- Non-members that share a partition would doubt each other for ever. So for 3.5 s after a doubt in its group, a non-member's commit is taken from a connection that is newer than that doubt and under a second old.
- A member that loses its connection with the owner is often back before the next owner has the shard. Its commit is taken if it goes forward, its connection was opened within 2 s of that, and the stored commit came by one that was over 2 s old.
  To be harmed, a member would have to open a connection, give it up, go back to an older one, seek back and lose its coordinator, all in 2 s.
- A tool that seeks on an old connection, after members have come and gone, looks like a held commit. Only Java's and franz-go's would try again. The others' commit waits 1.5 s, and is taken if no close and no other commit has come by then.
  That is no proof, and is what is left of `delayed-commit`. At first a connection's first commit to a group was spared and the rest refused, and an independent test showed that a second rewind then failed.
  I looked for a way to tell librdkafka's admin client from its consumer, but both greet and ask for Metadata alike.

**The cost.** A client that goes back to an older connection has one refusal, as before, and now one new connection. franz-go does so at most changes of coordinator without a door. Sarama may have to start a fetch again, which takes it 2 s.
Non-members that share a partition reconnect whenever they take turns. A stored commit is about 15 bytes larger, by arithmetic, and after a takeover each has 56 bytes more in memory until it is replaced.
kafka-go joins anew if its connection ends, but it has one for each generation, and so never goes back to an older one.

**The tests** are in `test/virtual/delayed_commits_test.go`, with `TestAMemberWhoseConnectionIsTooOldForItsCommitKeepsItsPartitions` for the real clients and `TestAHeldClientThatHasHungUpIsNotPassedOn` for the door.
The fault runs' checker let an unacknowledged commit land at any time. It now may not land once its own client has had a later one acknowledged. Nothing orders it against other clients' commits, so those stay free.

**What is left** besides. A proxy that accepts a connection long before it dials, as a frozen HAProxy does, hides that part of its age. It matters only for a client that commits without waiting for ApiVersions.
Behind a PROXY header that states no age, such a commit is now doubted if its close has come too. One whose close is later still gets through, and to doubt that would refuse KafkaJS for ever.
A commit that follows a transaction's, or one from before the raise, has no origin to go by, and is doubted only if it goes back.
