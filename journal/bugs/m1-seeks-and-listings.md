# M1: seeks by time, and listings of many topics, passed `--memory`

**How it showed.** Twenty seeks by time took 1.2 GiB on a node of 256 MiB, and listing many topics 755 MiB.

**The cause.** A request was charged for its own size, and not for the chunks that it read or the answer that it built.

**The fix** is in [heavy-requests.md](../heavy-requests.md): such requests are weighed and wait their turn, and all seeks share one allowance for chunks.

**The tests.** `TestMemoryHoldsWhenEveryAPIIsSentALongList`, `TestMemoryHoldsWhenCrowdsAskAboutManyTopics`, `TestMemoryHoldsWhenCrowdsAskAboutLargeGroups`, `TestMemoryHoldsWhenCrowdsAskAboutManyUsersAndACLs`, `TestMemoryHoldsWhenCrowdsSeekAndFetch`, `TestMemoryHoldsWhenCrowdsSendBatchesThatInflate`, `TestMemoryHoldsWhenClientsFillTheCatalog`.

**The cost.** A crowd of such requests is answered in turn.
