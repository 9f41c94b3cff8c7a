# Order without idempotence, when the map changes

## The problem

librdkafka, Sarama and kafka-go have no idempotence by default. Since any node takes any append, a batch that was slow on its way to one node could be stored after a later one that went
to another, and both be acknowledged. An independent review showed it by adding a node, with no fault.

The owner sees a batch through X, one through Y, and one through X again. The third may be older than the second, or the map may have changed back. Nothing in Produce says which.

## Options

All but the first two were built.

| | |
|---|---|
| Kafka's rule: only the node that the map names takes the batch. | Nodes hear of a change at different moments, and maps change back within seconds here, so it leaves holes. It also refuses every such producer at every change of a crew. |
| Never change the map of a producer without idempotence. | Metadata does not say which kind of client asks, or which map it has. Such producers would also never use a node that is added. |
| Refuse on any doubt, unless a timestamp clears the batch. | It passed the simulator and the review's test, and [did harm](#refusing-on-doubt) with no fault. |
| Hold a new route for 100 ms, and refuse what timestamps and arrivals show to be older. | It did no harm, but took five durations and five flags, and left three holes for every client: misleading timestamps, a map that changes back, and a shared `client.id`. |
| A fence for all but Java, KafkaJS and the clients that need none. | It has no hole, but [reordered librdkafka](#refusing-on-doubt) with no fault. |
| **A fence for every client that it cannot harm, and waiting for those that it can.** | Chosen. |

## The fence

**A batch is taken only if its connection was made after the last batch of that client and partition that came through another node.** Then it was sent after that batch. This needs no timestamp, no bound
on any delay, and no clock but the owner's. Two producers with one address and `client.id` count as one client, which can cost a refusal but not the order.

- A batch through a new node is held for 100 ms, while the old route's stragglers are taken. Then the old route ends, and the batch is held to the rule. The old route ends even if the batch fails, or a producer with the same id
  and an old map could keep it out for good.
- A refused batch gets NOT_LEADER_OR_FOLLOWER. The node sends all its remaining answers together, [refuses what comes in the next 50 ms](bugs/fenced-in-doubt.md), and ends the stream. It closes the socket only a second later, since a reset could destroy acks that the client has yet to read.
- A new owner knows no routes, so it takes nothing on a connection that is older than the partition's arrival. Keeping routes in the chain would spare that refusal, for a new table in segments, checkpoints and moves.
- An owner keeps one time for each client and node, and a bit for each partition. So 40,000 producers on 512 partitions take about 15 MB, where a time for each pair would take 300 MB.
  A client that it has had to forget is fenced as of its last batch. With more active clients than fit in 1% of the heap (about 50,000 with 2 GiB), that would be often.
- A member tells the owner the last reading of the owner's clock that it had heard before the connection was made. A client that has not waited for ApiVersions may have sent its batch into the listen backlog, so its connection counts from when that was last seen empty.

Half of the simulator's routed producers get this rule, with any timestamps, shared ids and a table that holds one client. Its only excuse is one that Kafka needs too: a client hangs up on a batch, and sends the next to the same node.

## Refusing on doubt

An independent check ran default clients, two to a machine with the same `client.id`, while a node was added.

| client | with refusals on doubt |
|---|---|
| KafkaJS, ten pairs | 41 events stored twice, and 5 reported as sent that were not in the log |
| Java without idempotence | 14 to 125 events out of order, also for a producer alone |
| Sarama | 9 stored twice |
| kafka-go with `acks=0`, one node stopped | about seven times as many dropped |

We expected librdkafka to bear the fence, since it sorts refused events back into its queue. In `test/clients/order_test.go` three producers with one id send 8,000 events while two nodes are added and partitions move. With the fence
none was stored twice and none failed, but **3 to 25 were out of order in 8 runs of 10**. Its debug log shows why. Answers leave a connection in order, so a refusal waits behind acks, for a round trip to the store.
If the map changes in that time, the next batch goes to another node and is stored before the client hears of the refusal. And one connection's refusal is just what makes it ask for a new map while another's is on its way.
No rule at the owner closes that gap, since the batches that a closing connection has not read may be for other owners.

## Clients that a refusal harms

| client | two nodes at once for a partition? | after a refusal | how it is known |
|---|---|---|---|
| librdkafka | Yes. It waits for the old node only with idempotence. | Retries without end, in order, unless its map changes. | its name |
| Java | Yes. | Puts each refused batch at the head of its queue, which reverses them. | its name; before 2.4, its traits |
| kafka-python | Yes. | The same. | its name |
| KafkaJS | Only if the application does not await each `send`. | Sends the whole request again, stored batches too. | its traits |
| franz-go | No. It waits until nothing is in flight to the old node. | May wait 5 s for Metadata. | its name |
| Sarama | No. It changes node only after an error. | Spends one of three retries. | its name, or its traits |
| kafka-go | No. It sends one batch of a partition at a time. | Spends one of ten attempts on each old connection. | its traits |
| aiokafka | No, likewise. | Retries. | It is not, so it has the fence. The test above had 64 batches refused, and no harm. |

Traits are the versions of a connection's first requests, how it counts them, and what it puts into a batch's unused fields. The client tests check them against each release that they run.

**For a client that retries, a refusal cannot mend the order.** Say batch 2 is stored while batch 1 is delayed. If batch 1 is taken, it is stored behind 2. If it is refused, the client sends it again, and it is stored behind 2.
Kafka's old leader refuses it, with that result. So a refusal helps only a client whose retries are off, which no request shows, and the only thing that helps the others is to make batch 2 wait.

These clients, and any with `acks=0`, therefore have no fence:

- For a second after a batch has come through another node than the last, or the partition has come to this owner, each batch waits 100 ms in a queue that is sorted by timestamp. A straggler goes ahead, and
  those behind it wait for it, for up to 1 s. So a route that lags costs no error and no disorder. Timestamps that are equal, or have lately gone back on a connection, are ignored, and the old route goes first.
- Each batch has a number: Java's correlation id, which counts across its connections, or else its first timestamp. It is refused only on a connection that the partition has left, and only if its number
  is not above the one with which the new route began. Such a batch is overtaken already. Numbers count for nothing at a node that has seen two connections with one address and id, or anywhere once those are known to be two producers.
- A batch is also refused on the evidence that the rule before the fence went by. It reached its node 100 ms before one that was taken. Or its connection is the older, and its timestamp is behind those of another node's route,
  or behind the partition's greatest when that came to this owner. If its timestamps are not the time of sending, the age of its connection alone decides.
  A client that does not name its software, or shares its id, is refused only a batch that is a second late. One with `acks=0` is never refused.

One of them that does not retry can ask for the fence, with `order=fenced` in its `client.id`.

Before the last of those rules was added, the test above had no event out of order, stored twice or failed in 26 runs: one for each of its 14 clients and releases, and two more for the six that pipeline most. None of them but aiokafka was refused a batch.

We had hoped that this would be less code than the rule that it replaces, and it is more: about 600 lines in the lane against 300. It has four durations there, against five.

### A doubt with no fault

Of 42 more runs, with up to ten clusters on four cores, one had 16 of Java's events stored twice and 9 out of order. A second after a node had joined, four batches got REQUEST_TIMED_OUT although they were stored, and Java sent them again.
The build from before the fence stored 8 events twice in one run of seven. We could not make it happen again with real processes, so we looked in the simulator, with no failure and a link in ten read up to 200 ms late.
It left a batch in doubt in 124 seeds of 300, for two reasons.

- **News of a move outran the old owner's answers.** It goes by other connections. A member took back all that it had sent as soon as its view named another owner, in case the old one was frozen.
  Now a queue that has written a batch without idempotence waits for the old owner's answers, unless nobody hears that node, and for no longer than a link may be silent (0.9 s). That left 49 seeds.
  A queue of idempotent batches does not wait, so its failover is as quick as before. One that has both kinds can be 0.9 s later when a live owner does not answer.
- **An owner that was stopped exited with batches on its links.** Members now hang up on a node that has handed over, once they have all their answers. It waits for that, within the 0.5 s that it has for its own clients. That left none.

Nothing else gives that answer unless a node or the store stalls: a link that is silent for 0.9 s, a request that is 3.5 s old, or a hand-over with a backlog. A new link carries no batch until its hello is answered, so a slow handshake leaves none in doubt.

### What the test judges

For a while the test made a run again if it had such an answer, or if a node had stood still. That is to run a test until it passes. Now it has one run, and stalls appear only in its log.
For a while `make test-clients` also left the order of the clients that have two nodes at once to `make order`, which an independent review found weaker. It judges them again, and excuses an event only if a node stood still
for over 100 ms while that very event was on its way. `make order` excuses none.

## A refusal with no fault

At four times the test's rate, with six clusters on four cores, Java had 5 to 132 events out of order in 8 runs of 12. It also failed `make order` on idle cores. We logged every batch at every owner:
all 16 refusals were needless, and all came in the first millisecond after a move.

A new owner had not seen how the stored batches came, so it refused any batch on an old connection whose first timestamp was not above the partition's greatest. That was another producer's, and 1 to 131 ms later.
The batch had only lingered in its client while the partition was frozen. A refusal as a straggler ends the connection, and Java sent the batch again behind later ones. Sharing a `client.id` was not the cause.
It spared the two producers that were known to share one, and the third was alone at its node.

| option | |
|---|---|
| Judge after the wait, by when another node has said that the id is shared. | It would pass the test, and leave producers with ids of their own as they were. |
| Allow the timestamp some slack. | A batch may linger for any time and a clock be behind by any, and the slack is a hole for clients that do not retry. |
| The old owner vouches for a batch as it turns it away. | A batch that lingers may never reach the old owner. |
| Keep every route in the fold. | It would cover takeovers too, for a new table in every segment and checkpoint. |
| **An owner that gives a partition up on purpose leaves a legacy.** | Chosen. |

A *legacy* has the greatest first timestamp of each client and node, and whether the client's timestamps rise and its id is shared. It rides in the segment with the release, and then the adoption, or in a hand-over's last segment.
The next owner holds a batch only to its own client's trails through other nodes. That is a subset of the old refusals, and leaves out none that was true.

It is a hint, in an odd tag, and counts only while the partition's end has not moved. No checkpoint has it. It keeps the newest 64 trails of a partition apart and one timestamp for the rest, within 1 MiB a segment.
An owner that gets none, as after a takeover, goes by the greatest timestamp as before. A lane with no spared client writes none.

The simulator's planned changes now fail on a refusal that nothing of the producer's own explains. Without legacies, a first form of that check failed 22 seeds of 300.

Four more ways to reorder a client in a planned change came to light. We found the first three by reading, and each has a unit test that failed.

- **A freeze took all held batches at once,** which cut short the wait for their stragglers. They are now turned away, and wait again at the next owner.
- **A partition that came back to an owner had no wait,** since the owner remembered its clients.
- **A move that lasted a second made batches seem a second late,** which is what gets producers with one id refused. They now get no refusal in the first second after a planned change.
- **A member gave up a batch that was turned away once any later one was stored,** even another connection's. An owner sorts what it holds by timestamp, so that happens at a freeze. It reordered kafka-python in 4 runs of 46,
  once the first change was made. Only a later batch of the same connection counts now.

All these runs were on four cores of a machine that others kept at a load of up to 370. All but the last row excused no stall.

| runs | with | result |
|---|---|---|
| Java at four times the rate, six clusters at once | no change | 8 of 12 reordered |
| the same, and with a `client.id` each and eight clusters | legacies alone | 0 of 48, and no refusal |
| kafka-python at that rate, ten at once; the eight releases that rely on the wait, all at once | all but the next paragraph's change | 0 of 40; 0 of 64 |
| Java at that rate, six at once | all changes | 2 of 24 reordered, with no refusal as a straggler. A node had stood still for 443 and 987 ms. |
| all 14 clients, five at once, which is as crowded as CI | all changes | 0 of 98 reordered. In one, librdkafka stored 11 events twice, and a node had stood still for 589 ms. |
| all 14 at once, three times as crowded | all but the next paragraph's change | 8 of 140 failed, seven of them on duplicates. In each a node had stood still for 0.4 to 2.1 s. |

The last row's logs showed a move that had lost its legacy. A lane that has just been opened can adopt before it has committed the write version, and could then not write the hint. Such an adoption now waits, as one with digests does, which can cost it a second.

**What is left.** A node that stands still for half a second is taken for failed, and the test excuses no duplicate that follows. We did not trace those. A client can also stand still itself:
kafka-python once did for 1.2 s, and then wrote a later batch to one node before an earlier one to another.

## Wrong guesses

- **That these clients needed only their numbers, since they retry.** An independent review showed that one with its retries off had lost refusals that it used to get: after a takeover, after the map had changed back, and with a shared id.
  The simulator had stopped testing their rule too. The earlier evidence is back, with its tests, and half of the simulator's routed producers now have no fence. The price is the earlier one too: a partition's greatest timestamp may be another producer's,
  so a batch that races a takeover can be refused needlessly. We took that for rare in a move too, and it was [the usual case](#a-refusal-with-no-fault).
- **That a refusal is free,** twice. See [above](#refusing-on-doubt).
- **That a member could tell the owner a connection's age.** The time on the link makes it seem younger. We then sent the time on the owner's clock, worked out from its last frame, and the simulator's clocks, which run
  25% apart and jump, reordered two seeds in 600. A reading that was heard before the connection was made needs only that no clock goes back.
- **That timestamps could clear a batch.** With some that run backwards at the clock's pace, 11 seeds of 10,000 were reordered. With random ones, one pair in about 2,400 that raced was, just after a takeover.
- **That an old timestamp is evidence against producers with one id, too.** A review showed a bystander refused with no fault, for a batch that had only lingered for a second.
- **That the route last used could be trusted.** Once a client was back at X on a new connection, its old connection to X was let in too. The fence goes by connections.
- **That these clients could do without timestamps too.** We first held only the batches of a new route. With three Java producers under one id, 4 and 5 events were out of order in two runs of eight.
  While their maps differ one of them is always being held, and nothing told the owner that a batch by the other route was that producer's next. A new owner also held nothing.
- **That correlation ids would make Java airtight.** Two producers on one machine are both `producer-1`, and a new owner has no id to compare with.

## A batch that was turned away

A node used to send a batch without idempotence once, even if the owner answered that it had stored nothing. So each move of a partition refused such producers. That became common when new clusters
began with several lanes, and merged them after two quiet minutes. An independent check ran stock clients through that merge, with no fault: KafkaJS lost 1 to 4 events that it reported as sent and stored 5 twice, and Java had 170 to 227 out of order.

Such a batch now waits for the next owner. An owner may turn one away and take the next, as when a move is called off, so it is still refused if a later one may have been stored.
