# Kestrel, with stock clients

[earlier-figures/scaling.md](earlier-figures/scaling.md) has what we concluded. [The full run](#the-full-run) is below. The others were a quarter of it, with 24 nodes on 51 separate machines of four cores, at 150,000 events/s from 36,000 producers, with a partition as hot as Kestrel's:

    RAMP=30 WARMUP=80 QUIET=35 DURATION=150 machine HOSTS INDEX 3,24,12,10 START LOGS faults \
        rate=150000 partitions=128 producers=36000 light.producers=35940 members=10 zipf_exponent=1.3

The same 19 faults strike the same machines in each short run. **But which nodes own lanes is chance,** and an owner's failure costs five times a member's. Each row is one run, on shared hosts.
Three machines were replaced on the way, because their hosts took 12 to 34% of their busy time. So a difference of two points means little.

| | build | quiet ack p99, ms | takeovers | within 1 s, 2 s | failed |
|---|---|---|---|---|---|
| 1 | as it was, with honest producers | 270 | 7 | 90.4%, 93.3% | 136 |
| 2 | one nudge; spares at once; strays nudged after 5 s | 306 | 6 | 95.3%, 98.5% | 8 unanswered at the end |
| 3 | that, with any member in place of spares, and fed before the commit | 317 | 4 | 96.9%, 99.0% | 20 unanswered at the end |
| 4 | 2, with quicker takeovers, and the slow member out | 431 | 5 | 97.3%, 99.4% | 0 |
| 5 | 4, with no spares, and fed before the commit | 338 | 6 | 95.9%, 99.0% | 0 |
| 6 | 4, with quick checkpoints, and no throttle after a takeover | **233** | 8 | 94.4%, 97.0% | 3 |
| 7 | 6, with strays in the crew left for 30 s, as they are now | 1,145 | 5 | 97.2%, 99.2% | 16 |
| 8 | 7, with TLS, and strays sent away at once by a node that is late | 670 | 3 | 90.6%, 93.3% | 37 |
| 9 | all that was kept | **231** | 9 | 86.9%, 92.1% | 0 |
| 10 | that, **with TLS, for ten minutes** | 588 | not counted | 86.8%, 90.4% | 0 |
| 11 | b873287: the same, after [the work on what a failure costs](what-a-failure-costs.md), [TLS](tls.md) and [hot partitions](hot-partitions.md) | 239 | 18 or more | 96.0%, 97.7% | 0 |

In runs 2 and 3 the wait for the last acks was 15 s, and a node was still paused. The other failures were at nodes that were full and closed new connections in an orderly way, as far as the logs show; those now reset them.
In run 9 two owners' puts took 400 to 700 ms at the same moments, twice for five seconds, while their machines sent 1,000 packets a second again. We did not find why. No run had a wrong or repeated event.
In runs 2, 3, 6 and 8 to 10 some groups were still behind when the run ended, so their last events were not checked.

Run 10 checked 104 million acks and 1,237 million reads. It kept its four lanes and its rate, and came back from each backlog, but the longest ack took 68 s. **609 of 29,686 probes took over 2 s,** live groups
fell up to 174 s behind, and the late group never caught up with the hottest partition. The bench itself ran 32 ms late at p99. In its quiet time one owner's puts took 184 ms on average, with many packets sent again,
so that p99 is not the price of TLS alone.

## Run 11

It checked 100 million acks and 1,197 million reads, and every group finished. The late group caught up in 158 s. 99 of 29,759 probes took over 2 s, the latest 5.8 s.
Real librdkafka had 97.0% of its acks within 1 s and Java 93.5%, and their consumers got 99.97% and 99.72% of events within 2 s of the ack.
It ran on other machines than run 10, so the gain is not all the code's. The logs of two nodes were too large to collect.

A single failure is now over in about 2 s. The acks that took much longer came in four stretches of 20 to 40 s:

| seconds | what happened |
|---|---|
| 276 to 315 | Ten members failed within 40 s. One that was left reached its limit of connections. |
| 489 to 511 | An owner and a member were killed. The nodes whose logs we have were not behind, so one of the other two probably was. |
| 517 to 552 | An owner and two members failed within 3 s, and the takeover came after 6 s. |
| 602 to 630 | One member had 15,500 connections, where most had 8,000 to 11,000, and its machine was 92% busy. Its owner was then cut off, and that same member took the lane, 3.4 s later. With 13,000 clients of its own it held the whole lane to less than its load for 12 s. |

**So the next change is to the heir.** A standby is chosen with no regard to its load, and a late node is slow to suspect anyone. Its clients are nudged only as their requests are read, and the gate was holding 11,800 of them.
[reserves.md](reserves.md) has what was built, and runs 12 to 14.

Resident memory peaked at up to 3.6 GiB with `--memory 3GiB`. These runs set `GODEBUG=madvdontneed=0`, under which pages that Go has given back still count as resident, so they cannot judge that promise.

## The full run

    TLS=yes DURATION=540 machine HOSTS INDEX 10,96,46,42 START LOGS faults

This was one run, on 196 separate machines of four cores, with the changes of [reserves.md](reserves.md). It had 600,000 events/s from 40,000 producers, twelve groups, and 285 faults in nine minutes, 61 of them at owners.
It kept its sixteen lanes and its rate, and was no worse at the end than in the middle. It checked 378 million acks and 4,536 million reads: none failed, none was wrong, and every group finished.

| | target | measured |
|---|---|---|
| quiet, for 45 s: ack p99 | 1.4 R | **208 ms, 1.27 R** |
| quiet: due-to-read p99, over all partitions together | 2 R for each | **319 ms, 1.95 R** |
| with faults: acks within 1 s, and 2 s | 99%, 99.9% | 96.8%, 98.8%; the longest took 47 s |
| real librdkafka's, and Java's, within 1 s | | 98.5%, 93.5% |
| their consumers, within 2 s of the ack | all | 99.81%, 99.63%; the latest after 12 s |
| probes over 2 s | none | **268 of 27,003** |
| due-to-read p99 of the live groups, with faults | | 29 s |
| the late group | catches up | in 310 s, at 830 MB/s |
| store requests a month | $10,000 when quiet | $13,350 with faults; not measured when quiet |

**So the promise of 2 s was broken.** 220 of the late probes came from three of the 46 load machines, which were over 95% busy at times, and one of those also had the longest ack. The other 48 of 25,225 are not explained by that.
Fifteen nodes reached their limit of connections at some time. Producers met 49 million refusals, or one for every seven appends.

## Honest producers

Light producers used to send no ApiVersions, so no node nudged them. They are now a copy of franz-go's rules, down to those that hurt: a dial that hangs is not ended by an alias, Metadata goes to a random broker on a
connection of its own, and it is asked for once in 5 s. Scripted nodes on a clock that is not real hold the copy against the real client. In the runs, the sixty real producers' p99 was within a fifth of the whole.

## What the runs found

- **Checkpoints were the quiet p99.** Most seconds had 205 to 225 ms, and some had 400 to 500. A trace of waits for the lane's lock showed episodes of 0.3 s, one for each owner in 10.5 s. A checkpoint copied each
  partition's producers into a growing slice under the lock, one partition after another, and only one append got in between two. It now copies into one buffer, and takes fresh memory once the lock is free.
  We had blamed lost packets and the collector first.
- **A slow member flapped for the whole run.** On 7.5 MB/s it fell behind its feed, left the maps, lost its readers, caught up, and came back. Its appends looked timely, because their delay was in the clients' sockets.
  A member that alone gets its lane neither from its owner nor from the store is now late, and so becomes slow. The first rule left the store out. The simulator's seed 549 showed that a cut of a second then made a sound
  member slow, since a feed that is cut takes 5 s to be replaced. It still comes back after each wait, because its probe is sized by the little that it moved.
- **Crews began lopsided.** Lanes open a moment apart, the first two took nine members each, and a move waited 15 s. One owner got 18,000 connections, and run 7's quiet time was still paying for that. A new crew now gets its members at once.
- **A takeover brought a throttle.** Its backlog is late for a second, which was enough for members to ask every client to wait up to 2.2 s, and so came a second wave of late acks. A client with a long timeout
  is now asked only once the trouble has lasted for 2.5 s. No pair of runs isolates this.
- **Seven members were over the feed's budget** of 300 MB/s, and read a tenth of their segments from the store. It is now 400.
- **The bench read the hottest partition for nine groups on one machine,** whose network was full. Until run 4, the figures for reads mean nothing.

## Where a failed member's producers go

| to | runs | |
|---|---|---|
| the rest of the crew ([patch](../test/scale/variants/rest-of-crew.patch)) | 1, 5 | Fine for one failure. In run 1 a crew of four lost three nodes in 7 s, and the last had 18,000 connections and acks of 25 s. |
| **a spare, taken at once from a larger crew** | 2, 4, 6 to 9 | Kept. It bounds how small a crew gets, and adds no new kind of node. Its old crew's clients are nudged. |
| any member ([patch](../test/scale/variants/any-member.patch)) | 3 | As good or better, and its members were the most even. But Metadata cannot tell a producer from a consumer, and a consumer at another crew's member costs a whole feed. The patch goes by client ids. |

The runs cannot tell the three apart by their shares of late acks. Sending strays away sooner made no clear difference in runs 6 to 8, and was not kept.

## Feeding before the commit

With [this patch](../test/scale/variants/feed-before-commit.patch) a body goes to the members 8 ms after its put, and only the head at the commit. Java's and librdkafka's median from ack to read fell from
16 ms to 1 or 2, in run 5. Acks gained nothing: their median was 155 and 161 ms with it, and 152 to 167 without. It needs a new message and a second place for bodies, so **feeding after the commit stays.**
It is the next thing to try for the 2 R of reads.

## Where a quiet ack's milliseconds go

From run 6, in which R was 172 ms, and 158 in most others. The first three lines are means, and the waits are arithmetic.

| | ms |
|---|---|
| the wait for a flush | 12 |
| the put | 103 to 113 |
| the slots before it, and the hop to the owner and back | 26 to 35 |
| from the member to the client, at the median | about 8 |
| **the median** | 158 |
| the store's own spread, from its median to its p99 | 65 |
| the rest: lost packets, and nudges after a member has changed seats | 10 |
| **the p99** | 233 |

## What is left

- **Handshakes.** A failed member's clients dial its alias, and then the same node under its own id. One of its mates took 1,600 handshakes a second for 5 s, and lateness follows those bursts.
- **A crew that loses two members at once** can fill a third with connections.
- **Reads do not give way to appends** at a member that is short of processor, except those of old data, and slowly.
- **Refusals.** Producers met 3.2 million in run 11, or one for every thirty appends. Some come in the quiet time too, while clients settle on their maps.

## Earlier runs

### The network

`go run ./test/sockets`, in MB/s, with nothing else running:

| cores | one sends to three | four send to each other, each way |
|---|---|---|
| 1 | 242 | 124 to 171 |
| 2 | 307 | 223 to 323 |
| 4 | 657 | 529 to 589 |
| 8 | 501 | 287 to 404 |

On another day the ten machines that ran the nodes below sent **6,670 MB/s in all** to the other eleven, 510 to 700 each. Kestrel's nodes
must send 8,400: twelve copies to readers and two to the store. Small packets run out sooner. A machine began to drop them at 22,000 to
30,000 one-event requests a second, and Kestrel's hottest partition alone has 40,000.

### Kestrel's shape, in release 0.1

40,000 producers, 512 partitions, keys by Zipf's law, and twelve groups that read everything, for ten minutes. Eighty producers were franz-go
clients. The rest were light ones, **four to a connection**, because a node may hold only 20,000 files here. There were 21 machines with 96 cores:
nine or ten of four cores for the nodes, with `--memory 6GiB`, two or three for the store, and nine or ten for the load. Their round trip was 2 ms.

    driftlog bench -w kestrel --set rate=75000 --set light.producers=39920 --set members=5 --set warmup=30s \
        --set topic_config.retention.ms=60000 --set reading_shares=5 --share 0/13 ...

**Quiet.** The target is a p99 of 1.4 R, which is 217 ms.

| events/s | nodes | ack p50 / p99 / max, ms | | due to read, p99 | cores in the nodes | puts and gets/s a node | a month |
|---|---|---|---|---|---|---|---|
| 75,000 | 10 | 135 / 188 / 1,815 | 1.21 R | 290 ms | 5.7 | 45, 2 | $5,810 |
| 100,000 | 9 | 141 / 222 / 2,232 | **1.43 R** | 367 ms | 6.1 | 45, 2 | $5,270 |

Together they checked 110 million acks and 1,324 million reads: none failed, and none was wrong. franz-go's p99 was within 3 ms of the whole.
At 100,000 the nodes used a sixth of their cores, but with the network their machines were half busy, and dropped packets now and then.
At 150,000, ten nodes and five load machines fell into storms of timeouts, with a p99 of 1.7 s.

**With faults**, at 60,000 events/s on ten nodes: 7 kills, 17 pauses of up to 20 s and 10 cuts of up to 15 s, so one for each node in three minutes,
and some at once. After five minutes the twelfth group began from offset 0. The target is 99% acknowledged within 2 s.

| the store | within 2 s | ack p50 / p99 / max, ms | due to read, p99 | the late group caught up in | a month |
|---|---|---|---|---|---|
| in memory | 99.71% | 134 / 1,082 / 8,782 | 1,307 ms | 26 s, at 729 MB/s | $5,710 |
| on disk | **98.73%** | 141 / 2,523 / 13,419 | 3,093 ms | 33 s, at 591 MB/s | $5,720 |

Each checked 37.8 million acks and 454 million reads: none failed, and none was wrong, skipped or repeated. The run on disk came first.
One of its store's disks stalled for six seconds, which stopped every lane.
At 90,000 events/s, a run of three and a half minutes had 98.5% within 2 s.

Earlier runs did far worse. [The journal](a-run-from-many-machines.md) has them, and what was changed.

### With crews

Machines of four cores, with light producers that have connections of their own, and twelve groups. R is not capped: it was 159 to 166 ms.

| | ack p99 | due to read, p99 | |
|---|---|---|---|
| the hottest partition alone: 40,000 requests a second on 5 nodes, for 30 s | 198 to 220 ms, 1.19 to 1.36 R | 341 to 348 ms | 342 ms through gateways; straight to the owner it rose past 6 s |
| an eighth of Kestrel: 74,000 events/s on two lanes | 268 ms, **1.69 R** | | none failed, and none of 91 million reads was wrong |
| the same, run again with four members a lane | 307 ms, **1.9 R** | | readers of the hottest partition fell 4 to 40 s behind |
| that, with constant faults, twice | | | **It collapsed**: 42% of appends within 1 s. The hosts took 0.5 to 1.9 cores of each machine. |
| five members a lane and three groups, with a fourth that returns late | 288 ms, **1.8 R** | 341 ms | |
| that, with constant faults | | | **92.3% within 1 s, 94.1% within 2 s**; 9 of 6,311 probes were over 2 s; none failed or was wrong |

So the targets of 1.4 R, 99% and 99.9% are all missed at an eighth of the size. The causes that are known, the worst first:

1. **An overloaded node does far less than it can.** Clients time out and send again. Nodes have since learnt to admit less, which
   helps clients with stock timeouts ([journal](overload.md)).
2. A crew that has lost two members is overloaded. Most of the last run's slow acks came from one lane, whose owner was cut off and whose successor was killed 3 s later.
3. An overloaded owner takes 5 to 7 s to release each parcel, so it cannot split its way out.

In one early run, whose load was stopped before it had drained, the bench reported 228 blocks of events that did not match. It then said the same of a group that had only stopped short,
and now tells the two apart. That run's records are gone, so **its cause is not proved**. No run that drained has had a wrong answer.

**The first full run** was on 96 nodes of 196 machines, with stock timeouts and no faults. Fifteen lanes were well. One owner fell behind in the ramp, and its lane
had six owners in a minute and acks of two minutes.
