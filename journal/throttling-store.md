# A store that throttles

## The problem

On a store that allowed 50 requests a second, four nodes with 200 events/s had a median ack of 3 to 4 s. [Rationing](bugs/h9-throttled-flushes.md) made flushes rarer, but up to 64 slots a lane each retried within 200 ms, though only the oldest could commit.
A refusal counted as silence, which raised alerts, and those are requests too.

## What was decided

- **A lane narrows.** While it is rationed and refusals go on, it has as many slots in flight as make half a refusal among them: two when a quarter are refused, and then one. Its rate then follows the store's with no estimate of that. A full segment still leaves, or a busy lane would starve.
- **All else gives way.** Any other request that is refused waits 100 ms, which doubles up to a second. At first that held on every node, and an independent review saw that it would slow takeovers and replicas for nothing. Now what clients wait for gives way only on a node whose own slots are refused. A race that only repeats an earlier pass waits for up to ten minutes.
- **A refusal excuses silence** for its first 2.4 s. A prototype let each refusal end the silence. But then a store that refuses everything would never have appends refused, and nor would a node that it alone refuses give up its lanes.
- **A node's first race turns frugal.** The store took only the first puts of a round of 28, and those went to different keys. After such a round it races two puts to one key.
  We took that for the end of `join-while-throttled`, since its test passed. With real nodes at 50 requests a second, a fourth node was ready after 11 to 22 s where it had not been after 35, and a fifth still was not.
  Narrowed lanes use every request that the store has, so it seldom takes two together. The issue stays open. Its cure is for lanes to leave some unused, which means flushing less than ten times a second.

Every 503 and 429 counted as "slow down" already, whatever its code.

## The store's latency, without the node's own

A flooded node waits for a processor before it sends a request and before it reads the answer. It took that for the store's latency, so its windows grew with its own backlog.
`remote.Trip` now times a request from when it was written until the kernel had the answer, by `tcpi_last_data_recv`. The kernel's own time of sending would have been simpler, but a retransmission renews it, and so would hide a lossy link.
Twins, timeouts and the rule for copies still go by the whole time, since that is what an append waits for.

## Measured

An outside rig: four nodes of one core, a lane each, 200 events/s and one group. Each row is one run of about 15 s at each limit. Times are the median second's ack p50 / p99, in ms.

| | 50 requests a second | sent to the store | 20 a second |
|---|---|--:|---|
| before, as an independent review measured it | 3,000 to 4,000 at the median | | 700 sent a second |
| lanes narrow, and refusals excuse silence | 324 / 854 | 145 a second | 1,900 / 3,700 |
| and other requests and repeated races give way | **232 / 553** | 79 | 1,500 / 3,500; 118 sent a second |

The surprise was in the second row: 60 of those 145 requests were nodes racing each other again, which the nodes' own metrics do not count.

At 20 a second the cluster still sends six times what is taken. Slots are then refused for over 2.4 s, so nodes raise alerts and read each other's lanes from the store. Nothing was lost or refused.
