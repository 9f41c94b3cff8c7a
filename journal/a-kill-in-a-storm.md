# A kill in the middle of a storm

## The problem

`make bench WORKLOAD=storm` met its targets the first time that it ran: three nodes take 60,000 events a second while three groups
replay, and the store allows 200 requests a second in all, of which flushes need 125. `storm-kill` is the same with the busiest
node killed, and there **appends to two lanes of three stopped for 20 s**. Nothing was lost. Without a throttle the same kill had
shown only as 30 to 60 gets a second on the survivors, which had been taken for harmless.

A takeover reads a lot, and the reads were in the wrong classes both ways.

| who reads | how much | was | what came of it |
|---|---|---|---|
| each new standby: the slots since the last checkpoint | up to 430 | unpaced, up to 256 at once, retried at once | flushes were refused for seconds |
| the new owner: unpacked segments, to pack them | up to 1,100 | paced, ahead of the node's other packs in one queue | the tail filled, and appends waited |
| consumers that were behind: the same segments | the same | unpaced | found by reading; fixed before the first run |

Reading the code had predicted the last two. The first showed when the survivor with 101 gets a second turned out not to be the
one that took the lane.

## What was built

- **An owner writes a checkpoint when its standby changes**, and the standby waits for it instead of reading slots. It already holds
  the headers that follow. That is a listing or two and a get. Pacing the standby's reads was considered, and dropped: a step
  cannot be interrupted, so a second failure would have waited for them.
- **Packing gets 40 requests a second whatever the pace**, about what a lane writes, so reading back at most doubles what is
  unpacked. Weights inside a node cannot do this, because the leftover is being used by other nodes. They hear of it as 503s.
- The packer keeps 32 gets waiting and not 128, so another lane's pack queues for under a second.
- Only the last 32 inherited segments are read as live. Older ones are catch-up. ([Now 96.](recent-packs.md))

| `storm-kill` | ack p99 | longest gap on a partition | refused a second | leftover used |
|---|---|---|---|---|
| at first | 22,348 ms | 19,907 ms | 79.3 | 42% |
| all of the above, with the standby waiting about 2 s | 1,348 ms | 1,567 ms | 54.4 | 43% |
| the standby waiting up to 12 s | **304 ms** | **939 ms** | **0.4** | **82%** |
| the same again | 388 ms | 1,044 ms | 0.5 | 63% |

The machine's load was 150 in the first two runs and 30 to 50 in the others, so trust the refusals more than the latencies. In the
second, the flood came just as the standby gave up. The likely reason is that checkpoints share a goroutine with collection, which
was seen to take 7 s under the throttle.

## Limits

- A lane whose checkpoint is held up has a cold standby for those seconds. A takeover then reads the slots, unpaced, as it must.
- The takeover's 503s slow the pace's growth to its least, so the dead node's share goes unused for half a minute. That is the likely cause of the 63%.
- If less than 40 requests a second are left over, flushes are refused while a new owner reads back.
