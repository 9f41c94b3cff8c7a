# A Java consumer skips the first events of a topic that is made again (open)

**Found by** an independent test of clients.

**How it shows.** The consumer does not poll while its topic is deleted, made again and given two events, and its leader changes. It asks where its old leader epoch ended, is told the new topic's end, and goes on from there.

**Cause.** A partition's first leader epoch is its lane's epoch, which the old topic had too.

**Not tried yet.** Start a new partition's epochs above those of any deleted topic of its name. The start would have to be in the lane's chain, where commit 5b3c11be would fold it differently, so it needs a new write version.
The old epochs may also be another lane's, and the catalog does not know them.

**Test.** `TestAnOldTopicsLeaderEpochEndsAtTheStartOfItsNamesake`, which is expected to fail.
