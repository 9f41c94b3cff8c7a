# A KIP-848 group did not settle until its rebalance timeout

**Who found it.** An independent test of groups, with stock librdkafka. A test of random orders, written for the fix, found the other three rows.

A client says what it owns once, when its application has taken an assignment. The project's test clients said it in every heartbeat, which hid all of these.

| how it showed | the cause | the fix |
|---|---|---|
| A third consumer joined during the first one's revocation. Half of the topic had no reader for five minutes. | The member had more to give up and was settling, so `reconcile` returned before it had freed what was acknowledged. | An acknowledgement frees its partitions before anything else is decided. |
| A member that polls less often than it sends heartbeats never let go of partitions that it had yet to take. | They are given back so that it can claim them, but its next bare heartbeat revoked them again, before it had polled. | What is given back stays until the member names it. Its rebalance timeout still bounds that. |
| A client that saw neither a partition nor its revocation left it unread for 18 s. | It was told again only after 15 s, and for only 3 s. | It gets the partition back after 2 s, as in the row above. The second mechanism, `toldAgain`, is gone. |
| A librdkafka member that changed its subscription before it took its partitions got no new ones for 30 s. | It still owed a claim for partitions that it no longer had, and so was settling. | What it owns is compared again after the reconciliation. |

**Not done.** Revoking nothing that is unclaimed would be simpler, and would save the 2 s. But members that earlier builds have left in that state need the prompt anyway.

**A wrong lead.** The random test first showed two readers of one partition. Its client had changed its subscription in the middle of its own assignment callback, and went on reading the old topic. It now subscribes only between polls.
Partitions of a topic that a member has left are still freed on its word, without a claim.

**The tests** are in group/consumer_orders_test.go, and all three were seen to fail before the fix. In the random one, clients join, leave, restart, subscribe, poll and send heartbeats in any order.
In half of the seeds answers are lost and the coordinator changes. No partition may ever have two readers, no member may be expelled, and all must be read within 14 s. CI runs 2,000 seeds, and 20,000 have passed.

**The cost.** A member that has to give up a partition before it has taken it, and does not poll for 2 s, keeps it for at least 3 s more.
