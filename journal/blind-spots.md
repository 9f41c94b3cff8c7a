# What the fault run could not see

## The problem

An independent review lost an acknowledged event and reordered a producer, on a commit whose fault runs kept every promise of safety. No client in the run gave up on an event, and those without
idempotence had one connection each. The review also found that "readable within 2 s" was judged by probes that may ask any node, while 0.4 to 5.2% of the real groups' events came later.

## Decisions

**Producers of our own, not old libraries.** An old franz-go gives up only under faults that last for its whole deadline, and one process can link only one version. Ours give up after 0.6 s on average,
so the opening alone has dozens of such cases. They need one new episode, in which every put takes 6 s. It adds 13 s to a run, and changes which schedule each seed gives.

**A promise counts as tested only by the case that could break it.** Order across maps counts each answer that comes on an old route after a later event's ack. Giving up counts each ack of a sequence that was used before.
Events that merely arrive in order count for nothing, so a run that stopped provoking either would fail.

**Half of the producers that follow their maps have random timestamps.** An owner [takes timestamps as a sign of order](order-across-routes.md). The brief promises order whatever they are, so the check does too.

**Groups are timed from each ack to each first delivery.** The one excuse beyond the probes' conditions is the documented one, a fetch that is waiting on a frozen node. To excuse every freeze for a client's
whole timeout, which is a minute for librdkafka, would excuse most of a run. So the tap records each overdue fetch with its node and partitions, and only those partitions' clocks start again.

**A node is held to its own ListOffsets at once,** as a Kafka leader is. Another node's gets the 2 s that it had when this was part of the check of copies.

**Expected failures are a list, not looser bounds.** They are judged in full, and must be put to the test. One that happens to be kept does not fail a run, since the 600 ms is missed in only some runs.

## What they catch

The opening alone, on 145381b (seed 12):

| promise | broken |
|---|--:|
| acks keep their order when the map changes | 968 times, in 1,500 answers that were overtaken |
| an append refused as not stored never appears | 533 of 6,708 |
| a producer that gave up gets no false ack | 17 of 38 |

The first fix for order was then run for eight minutes twice, and **was reordered once** (seed 13), in about 2,400 such answers. A new owner had taken a single batch from a producer with random timestamps. An older
batch with a greater timestamp then came by a late link, through a node that the map had come back to.

In those two runs, on a very busy machine:

| expected failure | seed 13, with Java and librdkafka | seed 14 |
|---|---|---|
| live groups get events within 2 s | 0.95% late, the worst 7.2 s | 0.43%, 4.7 s |
| no copy passes for current 600 ms behind | 5 of 5,040, 1.03 s | none of 3,794 |
| ListOffsets does not run ahead of Fetch | 56 of 5,063, 0.7 s | 76 of 3,807, 1.5 s |

## A wrong guess

The first count of late deliveries was 40%. The audit asks for the commits of groups that a run may not have had, and those were taken for groups that never read.
