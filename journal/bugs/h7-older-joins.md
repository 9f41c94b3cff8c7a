# H7: a client with an old JoinGroup gets no generation

**How it showed.** With a node restarted every 15 s, a member with JoinGroup v2, as kafka-go has, never got a generation. One with v4 did.

**Cause.** Before v4 a client learns its id only with its generation. Its waiting join was stored, so after each takeover it came back as a new member, and the group waited a session for its former self.

**Fix.** Such a member is stored only with its first generation. Until then its bytes are held against the shard's room, so waiting joins are bounded as before.

**Test.** `TestAnOlderClientsJoinLeavesNobodyForTheNextOwnerToWaitFor`.

**Cost.** After a takeover the other members may form a generation before it is back, and then rebalance once more.
