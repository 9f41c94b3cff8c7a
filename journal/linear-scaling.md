# Capacity at 4 to 64 nodes, on one machine

**Problem.** Throughput should be at least 85% of linear up to 64 nodes, and we have no 64 machines. The earlier figure offered each node
a fixed light load, which any cluster passes. A capacity needs the nodes to be the limit, and a node to be the same at every size.

## The method

| option | what happened |
|---|---|
| four nodes a core | Four nodes took 39,400 events/s at a p99 of 640 ms, and the generator used 1.8 cores to their one. At 64 it would be the limit. |
| goodput at saturation | There is no plateau within reach. Full windows make requests larger and cheaper: eight nodes on a core took 16,000/s at a p99 of 270 ms and 48,600 at 1,110. So p99 is bounded. |
| a cgroup quota | Not tried: it needs root, and a virtual machine hides which cores share hyper-threads anyway. |
| **eight nodes a core, and always 64 nodes** | Sixteen clusters of 4 load the machine as one of 64 does, so no calibration has to correct for that. |

The median cluster counts, because the worst of sixteen would lower the base and flatter the rest. Fresh clusters for each rate were
a mistake: ten seconds after starting together, nodes close their spare links, and each of 32 sent its peers up to 800 KB/s
instead of 30. The search now waits that out.

## Every run

`make scale SCENARIO=linear` as it was at the time, on 32 virtual AMD EPYC cores with nothing else on them. Events/s a node:

| run | 4 | 8 | 16 | 32 | 64 | |
|---|---|---|---|---|---|---|
| first | 1,839 | | | 1,839 | 1,839 | 100%, but flattered: with sixteen clusters the generator was up to 103 ms late, and the stores 70% busy |
| second | 1,000 | | | 951 | 2,033 or more | no use: the cores waited 2,775 s for their host, in a run of 443 s |
| with both changes below | | | | 1,746 | 1,426 | at 64, one p99 of 566 ms at 1,500 ruled out all above |
| **the one published** | 1,933 | 1,660 or more | 1,837 | 1,660 | 1,746 | 86 to 95%; the generator was at most 4 ms late at these rates |

The middle two had the generator's collector off, and the memory that it then took may be what the host was slow to give. They are why a rate gets
two tries. The 32 and the 64 held only at the second. The runs differ by more than the margin over 85%, so read it as "about 90%".

## What grows with the cluster

Package `cluster` was 7% of the nodes' profile at 4 nodes and 14% at 32 (1,000 events/s a node, unpinned, on a busy machine). A node
has about nine links instead of three, a plan costs as much as there are members, and every statement reaches every node.

Starved of CPU it was 6% and 15 to 17%. Pings come late, links drop and return several times a second, and each time every node gets a statement
and plans again. That is probably why a large cluster does worse past its limit. It weighs most on nodes as small as these.

| change | share of the profile at 32 nodes | |
|---|---|---|
| a statement with only a new load waits for the next ping and plan | 12%; starved, 19% | Our first guess, and wrong: under overload most statements are about links. |
| also, beyond 8 members and not 32, all statements wait for a tick | starved, 7 and 12% | It adds up to 25 ms a hop to a failover. |

**Neither was kept.** Together they carried no more (the third run). And with them the simulator's seed 5730 missed its 2 s for reads after a
failure, on three nodes. They had only changed its course, to [a bug that was there already](membership.md#isolation). What to try next is a link that is
slower to drop when its peer is late than when it is silent.
