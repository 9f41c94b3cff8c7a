# A run from many machines

## Checking reads against acks that are elsewhere

The bench's ledger keeps 8 bytes an event, and needs the ack and every read in one process. Ten minutes
of Kestrel are 360 million events: 2.9 GB for the acks, and as much for each of twelve groups.

Each event is now a 32-bit term of its offset and its bytes, and terms are summed by block of 16,384
offsets. Sums add up across processes in any order. The hard part is a group that reads some offsets
twice, on two machines, after a rebalance: the overlap must be taken out again, which needs single terms.

| who keeps single terms | a share's file after 45 s |
|---|---|
| whoever starts reading inside a block | 9.4 MB: after the first rebalance that is nearly everyone |
| **whoever loses a partition without committing** | 35 KB (after 90 s) |

Only the one who lost the partition knows that there may be an overlap. It also makes a check of its
own: going back behind a commit that succeeded is now a wrong answer. In a run where groups kept
losing members, a file still reached 40 MB.

## The store

A proxy in front of several stores would put every byte through one machine. Teaching the S3 client
about parts would test code that production does not run. So a router runs beside each node. A
listing asks every part, and takes as long as the slowest, which is harsher than S3.

## One-second timeouts can feed themselves

The light producers give up on a request after a second, as we recommend for a quick failover, and
then reconnect and send again. That is stable only while the cluster has room for the retries.

- Three nodes of two cores at 20,000 events/s, one killed: two thirds of the acks stopped and did not come
  back. The node's process used 0.6 of a core; the machine's network, which is software, took the rest.
- We blamed the light producer, which kept five requests in flight after a failure and timed each from
  when it was sent. Real clients try one at a time, and wait for each answer from the one before. It
  now does both. **The collapse was the same.**
- Four nodes of four cores at 37,500, one killed and one paused: 99.86% were acknowledged within 2 s.
- Five nodes at 50,000 for ten minutes rode out three being down at once. Later, a node with two lanes and two
  load machines all reached 90% of their CPU, and it took the rest of the run.

A timeout that doubles would probably break the loop. We did not give the light producers one, because
franz-go does not have it. What a node could do about it is open: it cannot shed load that it spends in
the kernel before it sees a request. So far the answer is room: a standby takes a whole lane, so a node
needs to be under half busy. Two causes were found later: [reconnect-storms.md](reconnect-storms.md).

## Readers that never catch up

In that ten-minute run the nodes sent readers 958 MB/s where 600 were wanted, and 233 GB came from packs, of which the late group
needed a twentieth. Our reading: readers that are behind each get 16 MiB replies, a dozen of those on a busy machine take longer than
the client's 1.25 s, and each is thrown away and asked for again. So a connection's replies now halve when one takes over 150 ms to
leave, and while any is slow a new connection starts at 1 MiB (`internal/kafka/transport/portion.go`). Starting every connection small was
tried first, and dropped: a lone large fetch on an idle node should get what it asked for.

The same run again, with the same faults: the nodes sent 669 MB/s for 573 read, so most of the waste was gone. **The storms were not**:
82.6% of appends were acknowledged within 2 s. They began earlier, with the late group, and twice ended by themselves. Other changes
had landed between the two runs, and one run of each cannot show whether this one helps acks or harms them.

## The second attempt

With [the spin fixed](reconnect-storms.md) and more ports for the load machines, we had 29 machines for ten minutes and 21 for longer. The first
attempt's quiet p99, 1.71 R, had risen in episodes that we could not explain. So the bench now prints each second's own latencies, and
each machine logged its CPU and the packets that its network dropped.

| events/s, nodes | what happened | why |
|---|---|---|
| 150,000, 10; quiet | p99 1.7 s | The node with the hottest partitions had 22,000 requests a second and more. Its machine dropped 810,000 packets in all. |
| 90,000, 10; faults | 93.3% within 2 s | The late group filled the store's network. That was ours: [catching-up-on-a-full-network.md](catching-up-on-a-full-network.md). |
| the same, with that fixed | 98.5% | For 30 quiet seconds one load machine, at 30,000 events/s, dropped up to 30,000 packets a second. Its p99 was 15 s while the other two's stayed near 220 ms. A node with two lanes did likewise. |
| 60,000, 10; faults | 98.7% | The store was on disk, and one disk stalled for six seconds. |
| the same, the store in memory | **99.7%** | |
| 75,000, 10; quiet | **1.21 R** | |
| 100,000, 9; quiet | 1.43 R | The episodes are back, and most come with dropped packets. |

So the episodes were probably the network's then too: those four nodes had 15,000 requests a second each. A dropped ack waits 200 ms to be sent
again, and a client that loses a few in a row reconnects, which takes more packets.

**Wrong guesses.** We suspected checkpoints of large producer tables, but the run at 1.21 R had the same 40,000 producers. We suspected that a
128 MiB pack, sent at full speed, holds up flushes, and were about to pace it. But on three nodes 0 to 1.2% of acks took over 200 ms in ten seconds with a pack,
and 0 to 0.9% in those without.

**Left.** After a pause, a client that times out at 1 s asks for the new owner about 0.3 s before there is one, and waits on the old a second
time. So each pause or cut costs some appends 2.3 s. A standby that waited less would avoid that, and would also take lanes from owners that
merely stutter.
