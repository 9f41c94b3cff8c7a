# ACLs and subscriptions cost more than their size warranted

**Who found it.** Independent tests of memory, and of one tenant's effect on another.

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| One user had an ACL for each of 10,000 topics, and four members with a pattern. Other users' commits took 10 to 22 s. | Each verdict scanned all of the user's ACLs. | It looks up the name, the wildcard and those of the name's prefixes that have ACLs. | `TestAVerdictCostsNoMoreForAUserWithAnACLForEachTopic` |
| The same. | Each heartbeat asked for a verdict on every match, under its shard's lock. | That is done again only when the policy, the client, the pattern or the newest topic has changed. | `TestAPatternIsScreenedAgainOnlyWhenSomethingHasChanged` |
| 400 members each named one topic 80,000 times, and took a node of 256 MiB to 600. | A subscription kept the array from which the repeats had been dropped. So did a pattern's visible matches. | It keeps a copy. | `TestASubscriptionKeepsNoRoomForNamesThatItHasDropped` |

All three tests failed before the fixes. `TestAVerdictHeedsJustTheACLsThatCoverItsName` compares the lookup with a scan, on random policies.

**The cost.** About 150 bytes for each KIP-848 member of a secured cluster.
