# KafkaJS lost its commit to an owner that had just woken

**How it showed.** `TestAProducersTransactionOutlivesAnOwnerThatFreezesAndWakesAsAZombie` failed for KafkaJS in a full run of CI, and then in 6 runs of 48. Its EndTxn got NOT_COORDINATOR, and `commit()` threw.

**The cause,** by the nodes' logs. The pause lasted about a second, and the node did not notice it. It woke, was named as the coordinator, took the request, and lost its lane within the next few milliseconds.
Other clients then ask again. KafkaJS sends EndTxn only once. Any change of owner under that request would have done the same.

**The fix.** The node asks again on its behalf, up to four times, and so passes the request to the next owner as a deputy. That is safe because the client waits for this very answer, and EndTxn is a barrier on its connection.
A request from before a pause, or whose client has gone, is not repeated.

**The test.** `TestANodeRepeatsKafkaJSsCommitIfTheCoordinatorChangesUnderIt`. The test that had failed then passed 120 runs of 120.

**The cost.** A node that can pass nothing on refuses such a commit 200 ms later.
