# Old clients that give up when their coordinator dies

These stay open. The reasons are read from the clients' sources.

## commit-given-up and old-franz-go-rejoins: no node is asked

**franz-go 1.18.1** sends EndTxn, Heartbeat and JoinGroup through `handleReqWithCoordinator` (`client.go`), to the coordinator that it has cached. A refused dial is not a retriable error (`isRetryableBrokerErr`), only a reason to try another broker.
`retryable.Request` then looks the coordinator up again, and goes on only if that gives another. But the cache is cleared at the third refused dial (`failDial`), and this is the first. So it gets the same one, and returns the error.

**kafka-python 3.0** takes the request off its queue, and waits for a connection to the coordinator that it has cached (`_maybe_send_pending_request` in `sender.py`). `await_ready` raises if there is none.
The handler queues a lookup, but queues the request again only if `target_node` is `None`, which on that path it is not. The commit then waits for an answer to a request that nobody has.

**So no server can prevent either.** Between the death and the failure the client asks no living node for anything that it waits for. All that a node can choose beforehand is the coordinator's address, and whichever it names can die
an instant before the request. Only an address that outlives its node would do, which is a proxy's, and not a node's to give. `TestTwoClientsLoseACommitIfTheyCannotDialItsCoordinator` shows both clients against scripted brokers.

**KafkaJS 2.2.4** did the same once in CI: it dialled the dead node six times in 8 s, though that node's lane had been taken after 0.3 s. The cause is inferred from its source, and has not been reproduced.
`withBroker` (`brokerPool.js`) connects to a random broker before each FindCoordinator, outside its `try`. `findGroupCoordinator` retries that refusal without refreshing Metadata.
So with three nodes each try has one chance in three of asking no living node, and five or six in a row end the commit. The test now expects that error of KafkaJS. Nodes that went on naming a dead coordinator would still fail it for the other clients.

## old-transactions-fail

**"Unknown broker".** Before KIP-890, franz-go 1.22.4 finds the coordinator for AddPartitionsToTxn in `addPartitionsToTxnSharder.shard`, and finds it again by its id in `handleShardedReq`. If Metadata drops the id in between, the error is fatal.
A dead coordinator makes that likely. The failed dial does not clear the cache, so the client tries again in a loop while it asks for Metadata, and only the dropping of the id ends that loop.

- To list the dead node for longer, as we had proposed, only prolongs the loop. It ends in the same race.
- To list its id at a living node's address, as is [done for a frozen one](../leaving-a-frozen-node.md), would end the loop, since any node serves a transaction. The id must still be dropped in the end, and a request can meet that, but far more seldom.
  **We wrote this, and did not keep it.** For 13 s after a death, Metadata gave franz-go the dead id at a living node's address. In virtual time, a classic member of 1.22.4 then lost a second node, its coordinator, 8 s after the first.
  It gave up its session in 33 runs of 100, against none without the alias: that is [`refused-at-an-alias`](n5-stopped-coordinator.md#what-is-left-refused-at-an-alias), after any two deaths.
  To give the alias only to capped clients would not do, since a capped member gave up in 34 runs of 100, and a client that transforms a topic is both a member and a producer.
  We saw no gain either. The race did not show in that rig: a transactional producer outlived its coordinator in 100 runs of 100, with the alias and without.

**A partition that stops.** `undoStagedBatches` in `sink.go` sets a partition to the batch that it had staged, even if an earlier one has been put back meanwhile. It runs when AddPartitionsToTxn fails for want of a connection.
A link that breaks can bring about both, with no answer from any node, and the client then sends nothing that a node could answer otherwise. [A scripted broker showed that](../judging-transactions.md#what-it-found-in-driftlog). 1.22.5 has the same code.
