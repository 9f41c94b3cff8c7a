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

**What is left.** If the close is not seen with the request, the commit looks just like a second client's new one. That is open as `delayed-commit`. So is a held commit that goes forward, behind a seek back that the coordinator has forgotten.

**The test.** `TestADelayedCommitUndoesNoLaterOne`.
