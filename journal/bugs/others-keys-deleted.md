# A node deleted a cluster that lay below its prefix

**Found by** an independent test of the operator's tools, with real processes.

**How it showed.** With no fault, a node at `s3://b` deleted most of a cluster at `s3://b/members` once its objects were two minutes old, and a stranger's `members/alice.csv` too.
`doctor --mended` deleted a cluster at `s3://b/unsafe`.

**Cause.** `ParseHeartbeatKey` read as many hex digits as there were, and ignored the rest. `doctor` took every key below `unsafe/` for a record.

**Other cases,** from reading every delete and every parser of keys:

- The parsers of slots, checkpoint parts and open records ignored the rest of a key too. In a cluster without a mark, a sweep deleted `SLOT.bak`.
- The catalog deleted all but the first two keys among its checkpoints, unread. A mark spared others' keys here too.
- A move took the first key among a lane's checkpoints for the newest, whatever it was.
- Others' keys counted against a listing's limit. Once they were no longer deleted, 3,000 of them would have hidden living nodes, and 1,000 a record against the store.

Packs, spills and hints were parsed exactly already. All other deletes name keys that the node has made itself, or that a peer has named in a race, below a random folder.

**Fix.** A parser takes a key only if it prints back the same. `store.ListWanted` lists on past the rest.

**Tests.** `TestAParserTakesOnlyTheVeryKeysThatAreWritten`, `TestOthersObjectsAmongTheHeartbeatsAreKeptAndHideNoNode` and `TestOnlyNodesRecordsAreRemovedFromTheirFolder`.

**Cost.** Each listing of the heartbeats takes one more request for every 1,000 foreign keys below `members/`.
