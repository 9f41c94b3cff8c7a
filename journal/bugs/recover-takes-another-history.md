# `recover` took the deleted objects of another history for its own

**Found by** an independent test of backup and recovery, on a replica with versioning.

**How it showed.** In two ways, and each time the report said that nothing was lost.

- A replica had served for a drill, and was then emptied and filled again. At the real disaster `recover` found the drill's deleted record, and recovered the drill's cluster.
- A bucket had been put back to a backup, and nodes had gone on from there. `recover` replaced acknowledged events with those that had been given up, from a deleted pack.

**Cause.** It was shown the last version of every key that there had ever been, and took all for one history.

| option | |
|---|---|
| Use a deleted object only if a current record names it | A bucket that was emptied by mistake has no current record. Nothing names an open record or a catalog slot by its checksum. |
| Use nothing that was deleted before the first object was put back | An operator who puts an old backup back, and then learns of `recover`, would get only the backup. |
| Compare the ETags of an open record's versions | Under SSE-KMS the same bytes have different ones. |
| **Find the fork, and use nothing that was deleted by then** | Chosen. A backup is complete, so nothing older is needed. |

**Fix.** An open record is written once, so two different versions of one prove that nodes ran on a restored bucket. Each segment and checkpoint is also held against its epoch's nonce and closing seal,
which finds a fork whose new open record has not arrived. If neither of two such objects has been deleted, the copy is refused. A deleted pack that a whole chain does not announce is not used.
A deleted recovery is a drill if the record of the cluster before it has been put back, or if another recovery has claimed its place. No later recovery takes a drill's epochs.

The seeded test of random copies then found a hole in this fix. A run that was interrupted had replaced the record that was put back with its fence, so the next run took the drill for real. A fence from after the deletion now counts too.
It also found that a second recovery took a given-up history's packs for lanes of the recovered cluster, and so for a sign of a short catalog. Packs from before a recovery no longer count lanes.

An independent test of the fix found four more.

| | |
|---|---|
| A real recovery was taken for a drill once a rebuild had followed it, and its packs were hidden. The fix had gone by "deleted before another was made". | It goes by the claims' keys, and no date. |
| On versitygw every deleted recovery was a drill. That store swaps the dates of a deleted object and its marker. | A marker that is older than its object trades dates with it. |
| A sync that deletes last left a given-up history's catalog slots in sight, and a topic's deletion was made again. | After a fork, no deleted slot from before it is used, unless the whole catalog is deleted. |
| `aws s3 sync --delete` leaves a drill's fence, which has the size of the record. | `recover` refuses, and names the object to copy. |

**What is left.** A bucket that was emptied, and in which a restarted node has founded an empty cluster, is not rebuilt. A copy that gets no deletes keeps the history that was given up as current objects. It is refused if one of that history's segments or checkpoints is read.
It is not noticed if the new history has overwritten all of those segments, and only a pack or a catalog slot is left.

**Cost.** With versioning, a listing of all open records, and a get for each version of one that has several. Two more gets for each epoch in the lag.

**Tests.** `TestADrillThatWasDeletedIsNotRecoveredAgain`, `TestAHistoryThatWasGivenUpIsNotMixedIn` and `TestACopyThatHoldsTwoHistoriesIsRefused`. Two more in that file show that a deletion by mistake is taken for neither.
