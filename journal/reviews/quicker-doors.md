# A second reading of the relay's rounds, resets, and "replace all"

The reader wrote none of these changes. **No defect was found.**

## Read

| change | what was looked for | |
|---|---|---|
| One thread serves all of the relay's loops | Two helpers on one loop, a loop that is never watched again, and a helper that outlives `Stop`. | None. A loop is taken out of the outer epoll before its helper starts, and put back on each way out. A hook that blocks would now hold up every loop, where it held up one in eight. |
| A quiet producer is sent away by a reset | A reset for a client without idempotence, or for a group's member. | Both still get a FIN. A request that arrives just before the reset is lost, and only clients that retry safely are exposed to that. |
| New clients are led past a swamped node | Clients that connect and say nothing, which could make a node look swamped for good. | Each counts for a second at most. Sixteen of them a second do make it look so, which costs new clients a hop. |
| Spare brokers for Java | A broker number past the door's ports. | The count stops before the solo broker. |

## Is "replace all" as strict as before?

**Its checker is stricter, and its fault is narrower in one respect.** A scanner that stayed at dead addresses for a minute was excused and started anew, and now fails the run.
The nodes are frozen 300 ms before they are killed. They stop at as arbitrary a moment as before, with puts on their way and replies half written, so safety is tested as it was.
What is gone is a connection that ends within 300 ms of its last reply, at every node at once. That is the librdkafka race, which has a test of its own and is listed as a known issue. Single kills still end connections so.
A machine that keeps a client from reading for longer than 300 ms could still meet the race, and nothing would excuse that.

## Tried

Three nodes and a door on four shared cores, for 42 s. One node was stopped, another frozen for 4 s, and then the door was killed and started again. Meanwhile 75 connections a second came and said nothing.

| client | failed | wrong | longest ack |
|---|--:|--:|--:|
| 60 franz-go producers, and two groups that compared every event | 0 | 0 | 2.3 s |
| two franz-go producers of 700 KB events, and two such groups | 0 | 0 | 1.7 s |
| librdkafka 2.16, 1,000 events/s on 48 partitions | 0 | not read | 4.2 s |
| Java 4.4, 200 events/s | 0 | not read | p99 1.6 s |

The idle door used 1% of a core. This load was probably too light for the relay to gather events, and had no TLS, so those were only read.
