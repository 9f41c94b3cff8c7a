# How many nodes a load needs

*This stood in the manual, in `scaling.md`, until release 0.2. [The current figures](../../docs/performance.md) are there.*

Figures in **bold** were measured, on virtual machines of four cores whose network is software and uses those cores. The rest is arithmetic. Your machines may well do better,
so check with driftlog bench. The figures are of builds between commits 145381b and 4149cb2, or earlier ones.
One of those carried Kestrel's full load, but **it did not meet its targets under constant faults**: see [below](#what-to-expect). **The present code has not been run at that size.**

## Lanes

One rule gives a cluster of any size its lanes, and its bill. Load is counted in bytes, with 1 KiB more for each batch.

- **For capacity,** there is a lane for each 22 MiB/s times the cores of a node, up to six cores. That is 11,000 one-event batches of 1 KB a second for each core.
- **For quick acks,** the cluster pays a share for each 10 MiB/s, up to eight, and has a lane for every two of those.

No node has more than one share, so a node that is added to a cluster with more nodes than shares opens no lane, and does not raise the bill.
The exception is an owner that has been *strained*: short of processor time, or holding appends back, for about two seconds. For an hour or more, lanes then split down to half of its load, until there are eight, or one for six nodes.

## Nodes

While producers batch, and are a few thousand at most, take one core for each 25,000 events/s of 1 KB, and three nodes at least. operations.md has the rules for memory and files.

Beyond that, count the lanes, and add the members that their clients need. Once there are three members for each lane, one node for every four lanes is a reserve, and has no clients.

| what runs out | where | it carries | so allow |
|---|---|---|---|
| processor and network, for puts and feeds | an owner | **33 to 49 MB/s of one-event batches at 35 to 55% of its machine; it is full at 55,000 batches a second** | what the rule gives: 43,000 batches a second on four cores |
| processor, for requests and readers | a member | **7,500 requests and 90 MB to readers a second, at 45% of its machine, or 55% with TLS; acks are late from about 80%** | 45%, so that three of five can carry a crew |
| connections | a member | 2,048 fewer than its open files. Every producer connects to every crew, so a member has a fifth of all producers, however many lanes there are. | files for half of all producers |
| one partition | its owner, and each consumer | **A stock franz-go consumer kept up with 39 MB/s, but only just,** at 1 MiB a fetch. It [now gets up to 8](../hot-partitions.md), **and a group that began three minutes behind caught up with that partition.** | 40 MB/s |

A member's failure leaves its clients to its mates, and a larger crew gives them another member. An owner's is covered by a reserve. If nodes fail often, or clients use TLS, add members, or cores.
Each lane costs every producer a connection, unless lanes share a door's broker.

| one-event batches of 1 KB a second | cores a node | lanes | shares | store requests a month, when quiet |
|---|--:|--:|--:|--:|
| 150,000 | 4 | 4 | 8 | $4,850 |
| 600,000, which is Kestrel | 4 | 14 | 14 | $8,500 |
| | 8 | 10 | 10 | $6,200 |
| 6,000,000 | 4 | 138 | 138 | $84,000 |
| | 8 | 92 | 92 | $57,000 |

Those follow from **$9,700 for sixteen lanes** at Kestrel's load. If each of 48 nodes fails once in three minutes, add about $1,400, [by a count in virtual time](../lookouts.md#the-bill-under-constant-failure).

## What to expect

This was measured at 600,000 events/s on 96 nodes, with stock clients and TLS, in one run. R is the p99 of a bare put, which was 163 ms.
[The journal](../kestrel-runs.md#the-full-run) has the details, and the smaller runs.

| | target | measured |
|---|---|---|
| quiet: ack p99 | 1.4 R | 208 ms, 1.27 R |
| quiet: due-to-read p99, over all partitions | 2 R | 319 ms, 1.95 R |
| each node fails once in three minutes, and one is slow, for nine minutes: acks within 1 s | 99% | 96.8% |
| within 2 s | 99.9% | 98.8% |
| the longest ack | 3 s | 47 s, at a load machine that was itself overloaded |
| failed appends, and wrong answers | none | none in 378 million acks and 4,536 million reads |
| acknowledged events that a new reader did not get within 2 s | none | 268 of 27,003; 220 of them at three overloaded load machines |
| due-to-read p99 of the live groups, under those faults | | 29 s |
| a group that starts from far behind | catches up | in 310 s, at 830 MB/s |
| store requests a month, under those faults | | $13,350 |

The long waits come when several nodes fail within seconds, and a member that is left gets more clients than its machine can serve. So give nodes more slack than the 45% above if they fail this often.
At a quarter of the load, nodes of eight cores left 1 event in 17,904 unreadable for over 2 s, where nodes of four left 145.

A Java producer without `--healthy-bootstrap` can wait 30 s or more for a frozen node. [scenarios.md](scenarios.md) has what one machine can show.

## What breaks first

Ten times Kestrel is 6,000,000 events/s from 400,000 producers, on 138 lanes and 480 to 960 nodes of four cores. Nothing has run at that size. These are its limits, by the load at which each comes.

| times Kestrel | what runs out | how we know | what to do |
|--:|---|---|---|
| 1 | **A consumer of the hottest partition,** which has 6.7% of the events. | *Measured:* a stock franz-go consumer only just kept up with 39 MB/s, before fetches grew to 8 MiB. | Split the key. No broker can help. |
| 1.4 | **That partition's owner,** which must give every batch its offsets. | *Measured:* four cores are full at 55,000 one-event batches a second, and its lock allows about 260,000. With large batches, two cores carry 300 MB/s. Ten times is 400,000 events/s. | More cores, up to about six times. Then its producers must batch, or the key be split. |
| 1 to 7 | **Connections.** A producer has one for each lane, so they grow as the square of the load. | *Arithmetic:* at ten times there are 55 million, or 14 million with `--lanes-per-broker 4`. That is 18,000 on each member of 960 nodes, and 78,000 at each of 180 sites' doors. *Measured:* a node has held 19,500, at 12 KB each. | Doors with that flag, from Kestrel's size on. Nodes of eight cores save a third. Beyond that, raise the limits on open files, and run several doors at a site. |
| 1 to 10 | **A load that arrives before its lanes.** | *Arithmetic:* a new cluster begins with a lane for four nodes, but a quiet one merges them. An overrun owner commits only a quarter more than it is rated for, so beyond eight lanes each split may add no more than that. [Sudden loads](scenarios.md#sudden-loads-with-stock-clients) were *measured* only on six nodes. | Raise a large load in steps, or keep six nodes for each lane. |
| 5 to 10 | **Producers' entries,** which are producers times partitions. | *Arithmetic:* with 512 partitions, 1.5 million a lane at ten times, and with 5,120, 15 million. *Measured:* five million did not show in the acks. | Add no partitions for their own sake, and allow 200 bytes of `--memory` for each entry. |
| 10 | **News of failures.** Every node hears of each, and every owner then states its partitions again. | *Counted* in the simulator, with eight lanes: a node sends up to 1,000 statements for a lost owner. With 960 nodes that each fail once in three minutes, there are five failures a second, and each owner states twice a second. | Nothing yet. The store's part does not grow with the cluster: under 100 puts for each lost node. |
| 10 | **A split of the network** that leaves nodes at work on both sides. | *Arithmetic:* every node then writes its heartbeat and reads up to 64 others, five times a second. From about 50 nodes that is more than S3 allows one prefix. | Mend the network, or stop one side. |
| 10 | **Metadata.** A failure makes all of that node's clients ask again. | *Arithmetic:* 100,000 clients and 20 KB a reply are 2 GB. *Not measured* beyond 2,500 clients. | Doors whose lanes share brokers, so that a node has fewer clients. |
| 30 | **The listing of heartbeats,** which stops at 3,000. | | Larger nodes. |

Doors grow with the load and no faster: at **40 µs a request and 0.4 core-seconds a GB**, ten times Kestrel takes 270 cores of them.

## Hundreds of nodes

In the simulator, where computing is free, 1,000 nodes that start at one instant settle in 1.75 s, and have owners again 0.75 s after they lose a zone (`go test ./test/sim -run LostZone -fleet 1000`, one seed).
Real nodes need processor time for that. [The journal](../lookouts.md#starting-together) has what one machine can show.
