# H18: a node that had lost the store and its peers kept its clients

**How it showed.** One node of two lost the store and its peer, and clients could still reach it. The other served every partition within seconds. After 90 s, 7 of 27 clients were still not served.

**Cause.** That node's Metadata listed only itself. A client keeps only the brokers of its last reply, so it had nobody else to ask. And Java and librdkafka ask on a connection that they have before they open another.

**Fix.** While the store is silent and half of the brokers that a node knew are missing, it forgets none of them. Once it has given up its work and is [in doubt](../../docs/security.md#a-node-in-doubt), Metadata lists them all, and the connection ends behind the reply
([marooned.go](../../internal/kafka/steer/marooned.go)). An outage that all nodes share changes nothing, since they still hear each other. Nor does the death of all others, since the store still answers.

[An independent review](../reviews/stranded-clients.md) added the wait for doubt. A node with no neighbour gives up its work after half a second of silence, even if only its puts fail.
So the last node alive sent its readers to dead and frozen nodes while it could serve them.

**Test.** `TestANodeThatHasLostTheStoreAndItsPeersListsThemAndHangsUp`. The trial with real clients was run once more, and all 27 were served.

**Cost.** Clients stay for those 17 s. If half of the nodes die or stop during a longer outage, or in the 13 s before it, the rest list them and hang up after Metadata until the store is back. A client may then be waiting on a frozen one when the outage ends.

## A majority that is cut off together

**How it showed.** Three nodes of five that had lost the store and the other two listed only themselves, for good. To them it looks like an outage of the store in which two nodes died, and nothing can tell them which it is.

**Fix.** A node now forgets no broker while the store is silent. If fewer than half are missing, it lists them and hangs up once the silence has lasted 45 s or [five minutes](#a-node-that-freezes-in-an-outage), and it is in doubt. It serves nobody then, so no client loses anything by leaving.
A store that is only slow leaves no node in doubt, and an outage that costs no node changes nothing. `TestNodesThatAreCutOffTogetherListTheFewThatTheyHaveLost` shows it.

**Cost, at first.** Those clients stayed for 45 s. In an outage of over 45 s in which a node has died or frozen, the others hang up after each reply to Metadata. A client may then be waiting out its own timeout at the frozen one when the store comes back.
The 45 s keep that from shorter outages, where the timeout would be most of the wait.

[An independent review](../reviews/leaving-nodes.md) measured that with stock producers: three nodes, an outage of 80 s, and one node lost 2 s into it. These are seconds from the store's return until every partition had an ack, from one run each. No append failed.

| | dead, before | dead, after | frozen, before | frozen, after |
|---|---|---|---|---|
| Java | 1.7 | 2.4 | 1.1 | 29 |
| librdkafka | 1.3 | 5.7 | 1.5 | 4.7 |
| franz-go | 4.8 | 2.4 | 0.8 | 21 |
| KafkaJS, with more retries | 16 | 24 | over 50 | over 50 |

So with a frozen node, Java's stock delivery timeout of 120 s could be counted on only for an outage of 90 s. The cut-off majority itself was not tried with real clients.

## A node that freezes in an outage

**Fix.** One cut takes the store and the peers at the same moment, while a freeze has nothing to do with the outage. So the 45 s now hold only for nodes that went between 2 s before the store was found silent and 1 s after.
With real processes, a node that stopped as the outage began was missed 0.25 and 0.55 s before. Any other is listed after five minutes, when every stock delivery timeout has passed.
`TestANodeThatFreezesInAnOutageIsNotListedWithinAnyStockDeliveryTimeout` shows it. The same outage of 80 s, with one run for each column:

| | a member frozen 2 s in, before | now | the owner frozen 2 s in | the owner frozen at once |
|---|---|---|---|---|
| Java | 29 | 1.6 | 3.6 | 31 |
| librdkafka | 1.2 | 2.1 | 3.4 | 3.6 |
| franz-go | 21 | 0.9 | 2.9 | 34 |

**Cost.** A majority that loses the store and its peers in two steps keeps its clients for five minutes (`marooned-in-steps`). A node that freezes just as the outage begins, or in one of over five minutes, still costs what the last column shows (`frozen-with-the-store`).

**No rule avoids both.** The majority sees the same whether the others are frozen, or cut off and well. A client can find out only by trying one, and the store may come back just then.
A short window at long intervals would only make that less likely, and a client that did not ask within it would stay.
