# The baseline

The first commit that does the whole job (a Kafka client appends, the store decides the order,
groups read and resume) is `854446df717ec34508fd4e313bb4b1635df18511`, tagged `baseline`. Later
work is measured against it. It has lanes, takeover, checkpoints, twins and groups. It has no packs,
collection or moves.

`make bench WORKLOAD=baseline`: three two-core nodes, the 30-150 ms store, 50,000 events/s of 1 KB
into 512 partitions with Zipf keys, two groups, every event checked. The machine was busy with other
work (load 18 on 32 cores).

| | |
|---|---|
| held | 50,047 events/s; none failed, none wrong |
| R, the p99 of a bare put | 151.8 ms |
| ack p50 / p99 / max | 148 / 252.5 / 330 ms; p99 = **1.66 R** |
| due to read, p99 | 258.4 ms = 1.70 R |
| creating the topic | 481 ms |
| puts a node | 39 to 40 a second |
| CPU, all nodes | 0.78 cores: 64,400 events a core-second, 15.5 core-seconds a GB with both groups' reads |

A second run gave 255 ms (1.68 R) and 566 ms for the topic.
