# One death used up old Sarama's retries

**How it showed.** `TestClientsCarryOnAcrossANodesDeath/owner/sarama-1.38.1` failed in one run of CI. That producer has no idempotence and three retries, and it failed two events with EOF, 0.84 s after the owner was killed.

**The causes.** One retry is due in any case: a batch was with the dead node, or a living node had passed it there. That node answers REQUEST_TIMED_OUT and [ends the connection](l10-past-a-refusal.md), since Sarama has two requests in flight even with `MaxOpenRequests=1`. The other retries were our doing.

- **Sarama was not recognised on its new connection.** It gives no name, and one of its [traits](../order-across-routes.md#clients-that-a-refusal-harms) was a first correlation id of 0. But it goes on counting when it connects to a node again.
  So that connection had the fence, and the next owner refused it for being older than the takeover. Since a fenced connection [stays open for 50 ms](fenced-in-doubt.md), and this Sarama does not pause, that often cost two retries: the refusal, and then EOF.
- **A node held its answer for up to 0.7 s, until the lane had an owner.** Meanwhile Sarama moved the dead node's partitions to that connection, and each lost a retry when it ended.

**The fix.** Sarama's traits no longer include its first correlation id. And an answer for batches in doubt is not held if its connection is to end, it can carry no hint (Produce before v10), and the node will hold the retry. The rule that nothing is stored past a refusal is as it was.

We ran 20 to 30 clusters at once on 11 cores, and took the most retries that any event had from Sarama's log.

| build | runs | 1 retry | 2 | 3 | failed |
|---|--:|--:|--:|--:|--:|
| before fenced connections stayed open | 40 | 0 | 25 | 14 | 1 |
| as in that run of CI | 40 | 0 | 3 | 34 | 3 |
| with Sarama recognised | 40 | 18 | 21 | 1 | 0 |
| and with the answer not held | 60 | 53 | 7 | 0 | 0 |

**Tests.** `TestOldSaramaIsSparedTheFenceWhenItConnectsAgain`, a row of `TestClientsWithNoNameAreKnownByTheirTraits`, and `TestAConnectionThatIsToEndDoesNotWaitForTheNextOwner`.

**The cost.** An unknown client that sends no ApiVersions, and fills a batch's unused fields just as Sarama does, is now taken for Sarama whatever its first correlation id. It can ask for the fence with `order=fenced`.
If no node can take the lane, a producer whose answer is no longer held runs out of retries up to 0.7 s sooner.
