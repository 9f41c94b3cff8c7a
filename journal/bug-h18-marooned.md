# H18: a node that had lost the store and its peers kept its clients

**How it showed.** One node of two lost the store and its peer, and clients could still reach it. The other served every partition within seconds. After 90 s, 7 of 27 clients were still not served.

**Cause.** That node's Metadata listed only itself. A client keeps only the brokers of its last reply, so it had nobody else to ask. And Java and librdkafka ask on a connection that they have before they open another.

**Fix.** While the store is silent and half of the brokers that a node knew are missing, it forgets none of them. Once it has given up its work, Metadata lists them all, and the connection ends behind the reply
([marooned.go](../internal/kafka/marooned.go)). An outage that all nodes share changes nothing, since they still hear each other. Nor does the death of all others, since the store still answers.

**Test.** `TestANodeThatHasLostTheStoreAndItsPeersListsThemAndHangsUp`. The trial with real clients was run once more, and all 27 were served.

**Cost.** If half of the nodes die during an outage, or in the 13 s before it, the rest list them and hang up after Metadata until the store is back. A client may then be waiting on a frozen one when the outage ends.
A node that has lost the store and fewer than half of its peers still keeps its clients' connections, and sends them to the peers that it has.
