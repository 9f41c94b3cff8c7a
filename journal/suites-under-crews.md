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

## Still open

- **KafkaJS is close to its test's limit of 240 s**, as it commits one partition at a time: 176 s before crews, and 173 to 213 s now. On a machine
  with eight times more runnable threads than cores, two of its three runs timed out.
- **kafka-go once spent all ten attempts on a dead member** on that machine, and failed 78 appends. It asks for Metadata on a timer of up to 6 s, and
  its attempts last 7.4 s. We think that one refresh went to the dead node, and have not shown that.
