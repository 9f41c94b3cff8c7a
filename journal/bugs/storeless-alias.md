# franz-go stayed at an alias that had lost the store

**How it showed.** In `make chaos`, [three members got events 4.4 s late](../ci.md#two-late-reads-in-make-chaos).

**The cause.** It is inferred from that run's history. They read a stuttering owner's partitions at an alias, which then lost the store and refused them. franz-go heeds a hint only with a new leader epoch, and owners raised none for a node that is merely storeless.

**The fix** is from [the work that was set aside](../set-aside.md). For 14 s after a raise, they now do. An owner that never saw the silence still does not.

**The test.** `TestLeaderEpochsRiseWhenANodeThatMayBeAnAliasLosesTheStore` fails without it. It tests the rule alone.

**The cost.** One more record in each chain, after two failures in a row.
