# The suites under crews

Tests with real processes took Metadata's leader for the lane's owner, and three nodes for three lanes. Neither holds now. Left alone they
would have passed while killing members and never an owner, or while no partition ever moved.

**Options.** Run everything with `--lane-load 0`, which tests what few users run. Run everything on the defaults, which never has a
second lane. Or run each fault test in every shape that reaches other code, which we do:

| shape | who is struck | what only it reaches |
|---|---|---|
| one crew | the owner | a takeover of all partitions and groups at once, with members holding appends |
| one crew | a member | clients lose their leader, and no epoch changes |
| a lane a node | an owner | clients lose their leader and its lane together; lanes are handed back |

A rig finds the owner as the partition's first replica, or as a group's coordinator. No limit, workload or timing changed.

## What the suites found

- **A producer that had met a cluster of one node never heard of the others.** A move used to refuse its next batch, which made it ask for
  Metadata. Now the old owner forwards, so when that node was killed the producer had no address left, in every run. A producer is now
  nudged when all the other nodes came after it did. That must not wait for the look at its map, which comes
  only every 30 s while its node is in the crew. One without idempotence is not, and learns of new nodes only when its Metadata is five minutes old.
- **kafka-go fails an append for good** if a Metadata reply drops a broker while a request for it is being routed: it forgets the
  broker's connections a moment before it publishes the new leaders. The window grows on a busy machine, and we saw it once. Nodes now go on
  listing a departed node to clients with no `client.id`, so the leaders move first.
- **librdkafka did not join its group** in 4 of 69 starts beside a restarting node. It asks one node about its topics, and its coordinator
  about none. If that second reply leaves the first node out, the first request is dropped and never sent again. The node was usually one
  that had taken itself for deserted for a second, since its last client had just left and a new one had asked elsewhere. Replies
  about no topics now list departed nodes too. Replies about topics must not: that is what frees the client from a frozen node.
- **A hang in one run of a hundred** (5 of 480) of `TestAnIdleMemberFindsItsNextCoordinator` was its set-up. A topic that is made before the
  nodes have met lands on one lane, and a light load never spreads it. Rigs that want a lane a node now wait for the nodes to meet.

## kafka-go and its one source of Metadata

It once spent all ten attempts on a dead member, and failed 78 appends. Its source shows how. It asks for Metadata on one connection, by a
random timer of up to 6 s, and a request that fails waits for the next turn. Its attempts last 7.4 s. If the node that dies is both a leader and
the one that it asks, it needs two turns, and those take too long 15% of the time. With three nodes that is one death in twenty, by arithmetic.

No reply makes it ask sooner. Holding its request until something changes would need 4.6 s, which breaks any client with a shorter `MetadataTTL`.
But any node takes any append, so **a node never names itself to kafka-go**, if another can serve the lane. A death then costs it a leader or a turn, and not both.
That goes by a request for all topics with no `client.id`, so a `Transport` that has one is not helped. Nor is one in a cluster without crews.

## Retries of a flood of producers

The flood of new producers in `test/e2e`, on 64 partitions, had retries refused on a busy machine. Each of a request's 10,000 batches had a goroutine to read its
spill, and the cache holds a few of the 64. Those that ran late read theirs again. Now all that wait for a spill share one goroutine and one reading.

| two cores, one run each | a request, which has 3.5 s | the node's peak, of 128 MiB |
|---|--:|--:|
| before | 3.0 s | 118 MiB |
| after | 0.24 s | 82 MiB |

## KafkaJS and scraps

Its test has 240 s, and took up to 222 s when an owner died. On a machine with eight times more runnable threads than cores it timed out. We took the
cost of its commits for the cause, but it was their number. A read stops at a pack that is still loading, and again where the packs end. So after its
restart KafkaJS got each of 512 small backlogs in two or three scraps, and it commits after every one. Members suffer most, as they have fewer bodies in memory.

Now such a fetch is **topped up**: its reads go on from where they stopped, within its own `maxWait` and 3 s. That is only for a reader that is new or has been away
for 3 s, with 16 unfinished reads or more, and up to 4 MiB. Java, librdkafka and franz-go are left out: a scrap costs them nothing, and the wait would.

| the owner dies, beside other tests | runs |
|---|---|
| before | 206, 208, 218, 222 s |
| after | 171, 174 s |

The other two shapes take 171 to 181 s, as they did. What is left is three passes of commits and [its own back-offs](failing-by-chance.md#kafkajs-near-its-limit).
