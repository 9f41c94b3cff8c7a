# A producer id was given out again after the newest claim was lost

**Found by** an independent test of lost objects.

**How it showed.** With the newest object under `ids/` gone, `verify` passed, and the next node gave a second producer the id of the first.

**Cause.** `claimBlock` took the block after the newest that was listed, and `verify` checked only those that were listed.

**Fix.** A claim has a copy under `id-copies/`, as [a catalog slot](../catalog-copies.md) has. A node lists both prefixes, and uses a block once it has won both keys. `verify` names a claim that has only its copy.
Comparing the log's producer ids with the claims was rejected: a client may make its id up, and a producer that has an id need not have appended yet.
A claim of an earlier build has no copy, which matters only until this build has made its first.

**Tests.** `TestTheLossOfAnyOneClaimGivesNoProducerIDTwice`, `TestVerifyNamesEachLostSlotOrClaimAndTheCopyThatMendsIt`.

**Cost.** A claim takes three round trips in place of two. A node makes one in five minutes at most, unless it gives out 65,536 ids sooner.
