# Pacing packs, and what else held up a busy lane

All of this was on separate machines of four cores, on shared hosts, with a network that is software and uses the same cores.
A machine is full at about 3.1 busy cores. Hosts took from none to 1.9 cores of a machine, which changed from run to run.
Most figures are from one run.

## A pack in a burst

One node took 40 MB/s for four groups. These are four runs of 20 s each way, of about 860 flushes each.

| a 128 MiB pack leaves | flushes over 200 ms | second puts | ack p99 of a usual second |
|---|---|---|---|
| as fast as it can | 11 to 18 | 280 to 420 | 200 to 220 ms |
| at 80 MB/s | 0 | 1 to 4 | 180 to 190 ms |

The slow flushes passed for stragglers, and so the lane flushed in [pairs](pairs.md) for much of the time. Now a pack leaves at twice the rate
at which its lane filled it, and at least 64 MiB/s (`storeio/drip.go`). It is let go when a move waits or memory is short. Smaller packs or
multipart uploads would have cost puts, and this costs none. The price is that a new owner has up to half a pack more to read back.

We had [cleared packs of this](a-run-from-many-machines.md#the-second-attempt) once, on lanes that carried a fraction as much.

## Pairs fed a queue

With packs paced and the store on two machines, the hottest partition still had an ack p99 of 889 ms. The way to one machine stalled, puts to the other
overtook, and that made stragglers. Pairs then doubled the bytes on the full path. A flush has now straggled only if its own twin beat it.
The runs below also have a third machine for the store, so they do not show how much that rule did.

## The hottest partition alone

40,000 one-event requests a second from 12,000 producers, on five nodes, for 24 or 30 s. R was 158 to 166 ms. No answer was wrong in the runs that ended.

| route, groups | ack p99 | due to read, p99 |
|---|---|---|
| map, 12 (two runs) | 198 and 220 ms: 1.19 and 1.36 R | 348 and 341 ms: **2.1 R** |
| map, 6 | 201 ms: 1.27 R | 249 ms: 1.57 R |
| two gateways, 12 | 342 ms | 670 ms |
| straight to the owner, 12 | 1 s, rising to 6.7 s | |

With twelve groups, hashing put six readers on one member, which sent 270 MB/s. With its network, the owner took 1.2 to 1.8 cores, and a member
1.3 to 1.9. Their processes took 0.5 to 0.8.

**A wrong guess: pace every socket.** With no Driftlog at all, writes of 2 or 4 MB stalled a path for 200 ms six times in four minutes, and never under
`SO_MAX_PACING_RATE`. Minutes later they did not stall unpaced either. With nodes, a cap of 200 MB/s gave 210 and 209 ms, and one of 120 gave 243 and 218. Not kept.

## Two lanes of Kestrel

74,000 or 75,000 events/s on 512 partitions, from 10,000 or 20,000 producers, on ten or twelve nodes.

**A ramp overran the first owner**, three times in three. With nine members it was full at 55,000 events/s. The second lane opened 10 s after it was needed, and
the split took 25 s or more, since a parcel took 5 to 7 s. Members that were not fed read segments from the store, which made flushes late, and owners
gave up their lanes as slow. A large cluster now [keeps lanes open](seats-and-maps.md), and live readers have at most 16 MiB on its way from the store.
A split on an owner that is overloaded is still slow.

**Fresh memory stopped the network.** When a late group started, members took 60,000 to 90,000 page faults a second, and some sent 3 MB/s in place of 130.
A virtual machine's host must find each new page too. We changed three things at once: huge pages, `GODEBUG=madvdontneed=0`, and `--memory 3GiB` in place of 6,
so that the heap is all in use early. Ack p99 during the catch-up went from 3,852 ms to 412. `test/scale/machine` does all three. Resident memory then counts
pages that are free, and is no test of `--memory`.

**Members make no flushes**, so nothing [slowed their catching up](catching-up-on-a-full-network.md). The appends that they forward are now the signal.
That alone did not prevent the stall above.

**A crew needs room.** When a member failed, the others fell behind, took themselves for slow, and left. They now bear with that for 30 s. In the
table, each node fails about once in three minutes, one is slow throughout, and a group starts from offset 0.

| members a lane, groups | quiet ack p99 | with faults: within 1 s, 2 s | |
|---|---|---|---|
| 4, 12 | 307 and 408 ms | 42%, 51% | It never recovered. Even when quiet, readers of the hottest partition fell seconds behind. |
| 4, 4 | 548 ms | 84%, 88% | The hosts were crowded, and a third lane opened. |
| 5, 4 | 288 ms | 92%, 94% | A member's failure cost 1 to 2 s. One lane lost its owner and then the heir, and took 25 s. |

None meets the targets of 1.4 R and 99%. Throttling producers whenever appends take over 500 ms was tried once, on crowded hosts, and was no better. Not kept.
