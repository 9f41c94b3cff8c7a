# Seeks by time went on past their deadline

**Found by** an independent test of what one user can do to others.

**How it showed.** One ListOffsets named a partition 130,000 times. Another user's seek had no answer after 45 s.

**Cause.** Each seek decompresses a batch. Only reads from the store heeded the deadline, and the batch was in memory. Meanwhile the request held the room for large requests.

**Fix.** A seek checks its deadline before it looks into a run or a chunk. Such a request still works for up to 9 s, as one for that many different partitions may.

**Tests.** `TestSeeksEndWithTheirContextThoughAllIsInMemory`, `TestNoSearchLooksIntoAChunkPastItsDeadline`.

**Cost.** None.
