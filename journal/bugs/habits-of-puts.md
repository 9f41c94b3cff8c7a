# A proxy's bare 200 with an ETag counted as a stored put

**Found by** reading what [an earlier fix](l5-answers-in-place-of-the-store.md) had left.

**How it showed.** A test's proxy dropped a put, and answered with an ETag and nothing else. The put counted as stored.

**Cause.** Only an answer with `Last-Modified`, as a file has, was read back.

**Fix.** Once the store has named a request or echoed a put's CRC32C, any answer to a put that does not is read back too. A store that does neither cannot be told from such a proxy by its answers.

**Test.** `TestAPutThatIsNotAnsweredAsEarlierOnesWereCountsOnlyIfItWasStored`.

**Cost.** None, unless only some of a store's gateways send those headers. Each put through the others then takes a get too.
