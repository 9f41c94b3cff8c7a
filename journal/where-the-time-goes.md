# Where the time goes

## The question

Written before any machine was borrowed. The last runs at Kestrel's size said how late acks were, and guessed why. They did not say how an ack's milliseconds are spent, nor what the machines were doing meanwhile.
One machine cannot say: its links cost nothing, and it holds a sixteenth of the load.

1. A quarter of Kestrel on the joined tree, before the work on failures and bytes, with no flag that tunes lanes or copies and with one slow node. It also tries the rig's new counters cheaply.
2. The full size after that work. Which part of the wait is then furthest from its limit, and do machines compute, send or wait?

The rest was written after the runs.

## Method

Every machine had four cores on a shared host, and a network that is software and uses those cores. Clients used TLS, stock timeouts and a door on their own machine. Each row is one run.
Each node was killed, stopped, frozen or cut off once in three minutes, and one had 60 Mbit/s throughout. `go run ./test/timesheet` made the tables from the machines' logs.

    RAMP=25 WARMUP=90 QUIET=30 DURATION=180 TLS=yes DOORS=yes machine HOSTS INDEX 4,24,19,12 START LOGS faults \
        rate=150000 partitions=128 producers=10000 light.producers=9950 members=10 zipf_exponent=1.3

**The limit.** An ack needs one put and two round trips of 2 ms, from the door to a member and from there to the owner. The store takes 30 to 150 ms, so that is 94 ms for a typical ack and 153 for the slowest 1%.
A failed owner's lane needs three trips in a row to seal, check and open, which take about 290 ms once it is suspected.

## A quarter, before the work on failures and bytes

This was 48e966d2, on 24 nodes. **It collapsed before the first fault.** No event was wrong, and no append failed. Twelve times a group was still behind at the end.

| | limit | quiet | under failures |
|---|--:|--:|--:|
| an ack, typical / slowest 1%, ms | 94 / 153 | 241 / 33,915 | 382 / 72,679 |
| of that, from a member's reading it to its answer | 92 / 151 | 199 / 1,496 | 243 / 2,485 |
| of that, the flush's put | 90 / 149 | 141 / 904 | 162 / 1,626 |
| each owner's slowest 1% of puts: half / 90% / last | 149 | 380 / 1,444 / 1,444 | 936 / 2,988 / 4,692 |
| a frozen or cut owner until its lane is taken: half / last | 290 | | 1,114 / 1,918 |
| the median node's machine: programs / kernel / disk / the host's / idle, % | | 12 / 30 / 0 / 19 / 38 | 15 / 33 / 0 / 12 / 38 |
| the host's share at 90% of them, and at the last | | 45, 60 | 35, 50 |

So nearly all of the slowest acks' time passed before a node read them, in the clients and their sockets. Why those were last:

- **A slower machine, which was never relieved.** The hottest lane's owner lost 43% of its machine to its host. Its puts took 271 ms on average, where the best owner's took 113. It kept the lane for the 230 s until a fault took it.
- **More work.** That lane had 27% of the requests and three members, like every other. One of them lost 51% to its host. Twenty-four nodes began with six lanes, which left no reserve.
- **Waiting for others.** Late acks shrank those members' windows, once to 2 MB for ten seconds, and they held back 1,700 to 2,600 connections each. The lane then carried less than was offered, so the clients' queues grew.
- **Copies.** Owners sent 45 to 92 MB/s of flushes for 20 to 27 of load, which was more than their feeds. Those with the most copies had the slowest puts, though we cannot say which caused which.
- Under failures partitions moved 14 times in three minutes, and the slow node was let back in four times.

**A wrong guess:** we expected it to resemble [run 5](kestrel-through-doors.md#every-run), whose quiet p99 was 241 ms. That run had 32 nodes, four lanes by a flag, and the best of more machines than it needed.

## A quarter, after it

This was 80545c2d, with the same command and `topic_config.compression.type=zstd`. It has [merged batches](merged-batches.md), lent bodies, lanes that follow demand, and takeovers on suspicion.
**The hosts were calmer too, so the pair does not say what the code gains.** No event was wrong, no append failed, and every group finished. The late one caught up in 74 s.

| | limit | quiet | under failures |
|---|--:|--:|--:|
| an ack, typical / slowest 1%, ms | 94 / 153 | 156 / 829 | 160 / 1,120 |
| of that, from a member's reading it to its answer | 92 / 151 | 143 / 420 | 143 / 291 |
| of that, the flush's put | 90 / 149 | 101 / 194 | 99 / 194 |
| each member's slowest 1%: half / 90% / last | 151 | 208 / 2,431 / 3,111 | 242 / 377 / 4,043 |
| the median node's machine: programs / kernel / disk / the host's / idle, % | | 12 / 33 / 0 / 3 / 50 | 13 / 29 / 0 / 6 / 49 |
| an owner's MB/s of flushes / packs / feeds | | 14 / 14 / 15 | 14 / 15 / 15 |

The put's slowest 1% is interpolated in a bucket from 150 to 200 ms. 98.87% of acks came within 1 s, and 99.63% within 2 s. The longest took 17 s. A usual second had a p99 of 205 to 260 ms, so the rest is episodes:

| share of the acks over 1 s, roughly | cause |
|--:|---|
| 40% | The slow member kept its clients for 17 s before it was judged slow. It was then let back in, twice. |
| 25% | A frozen owner's standby had just been changed, and was cold, so its takeover took 1.6 s. A cut owner's took 1.0 s. |
| 15% | Five lanes merged into four, 84 s into a steady load. That is the whole of the quiet p99. |
| 15% | A crew lost two members within seconds, and 4,900 connections shook hands with the one that was left, while twenty nodes had time to spare. |

Doors also ended 400 to 700 connections a second while nothing failed. That was a fault of the same morning: a franz-go with a stale map was reset, and a reset does not make it ask for Metadata.
We first blamed a kill whose lane went 2.2 s without an owner. That lane had been empty since the merge, and nobody waited for it.

## The full size

This was e962ba06, which also answers the four causes above: 600,000 events/s from 40,000 producers to twelve groups, on 96 nodes of 226 machines. Failures went on for three minutes, and not ten. There were 95 of them, 32 at owners.

    DURATION=180 TLS=yes DOORS=yes machine HOSTS INDEX 10,96,76,42 START LOGS faults topic_config.compression.type=zstd

It checked 162 million acks and 1,944 million reads. None failed, none was wrong, and every group finished. The late one caught up in 145 s, at 958 MB/s. No probe of 9,136 took over 2 s.
**It missed its times widely: 90.9% of acks came within 1 s, and 94.9% within 2 s.** That is worse than [run 7](kestrel-through-doors.md#run-7), which had 128 nodes, no slow one, and its lanes fixed by flags.
The longest ack took 19 s. Live groups' p99 was 7 s, from 49, and requests cost $13,300 a month, from $19,200. The hosts took little this time, so the fault is ours.

| | limit | settled, for 15 s | the quiet 45 s after that | under failures |
|---|--:|--:|--:|--:|
| an ack, typical / slowest 1%, ms | 94 / 153 | 170 / 275 | 205 / 3,471 | 191 / 5,038 |
| of that, from a member's reading it to its answer | 92 / 151 | 150 / 245 | 170 / 1,779 | 161 / 1,555 |
| of that, the flush's put | 90 / 149 | 98 / 192 | 102 / 196 | 103 / 263 |
| each member's slowest 1%: half / 90% / last | 151 | 238 / 270 / 438 | 1,488 / 2,232 / 4,418 | 1,406 / 2,336 / 5,000 or more |
| each owner's slowest 1% of puts, likewise | 149 | 193 / 194 / 196 | 194 / 235 / 265 | 196 / 399 / 1,533 |
| from a kill until a loaded lane is taken, by a warm standby | 290 | | | 460 to 470, three times |
| the same from a freeze or a cut | 290 | | | 830 to 1,210, six times, and 2,620 once |
| the same from any fault, with no warm standby | 290 | | | 1,690 to 6,030, six times |

In the settled column, the ack's figures are those of the median second. **So a settled cluster is within twice the limit, and under failures the slowest 1% is 33 times it.**

| under failures, % of a machine's time: half / 90% / last | nodes | producers | readers | stores |
|---|--:|--:|--:|--:|
| computing, in programs | 17 / 22 / 25 | 20 / 21 / 22 | 20 / 23 / 24 | 4 / 4 / 4 |
| in the kernel, mostly sending | 39 / 41 / 43 | 45 / 46 / 50 | 30 / 32 / 34 | 15 / 16 / 18 |
| waiting for a disk | 0 | 0 | 0 | 0 |
| taken by the host | 1 / 2 / 3 | 1 / 1 / 6 | 0 / 1 / 1 | 0 / 0 / 1 |
| idle, waiting for requests or the store | 42 / 46 / 75 | 34 / 35 / 38 | 50 / 54 / 56 | 80 / 82 / 82 |
| MB/s sent | 61 / 75 / 95 | 12 | 6 / 8 / 12 | 47 / 49 / 50 |

The nodes' processes used 79 cores, the producers' doors 40 and the readers' 15. The rest of what is busy is the software network. An owner sent 16 MB/s of flushes, 16 of packs and 10 of feeds, so **links are no longer full.**
A tenth of a member's processor time answers the pings of 120 doors. Some thread waited for a core 41% of the time, though 42% of the cores' time was idle, so work comes in bursts.

A typical settled ack has 98 ms of put, 12 of waiting for the flush, and about 30 of waiting for earlier slots and of merging. The hop to the owner adds 9, and the door and the client 20.

### Why the last were last

Machines mostly waited for each other. The median second under failures had a p99 of 1.6 s, and one second in ten was under 0.45 s.

| when, s | share of the acks over 1 s | what happened |
|---|--:|---|
| 76 to 105 | nearly all of the quiet time's | **The new cluster merged its 22 lanes into 14,** two minutes after it began, at full load. That was 59 releases in 16 s, eight lanes at once. Members then followed up to three lanes each, and doors ended 12,000 connections a second. |
| 120 to 151 | 22% | The slow node's first 10 s, until it was judged slow, which it then stayed. And a frozen owner whose heir was cold. |
| 234 to 266 | 52% | **Eight loaded owners failed in 20 s.** Four of their lanes had no warm standby, and waited 1.9 to 6 s. The cluster then opened four lanes again, though the load had not risen. |
| 267 to 300 | 14% | The rest of those 39 releases, and more failures. |

**A wrong guess, for the second time.** Half of the takeovers after a freeze or a cut took 2.3 s, and we suspected that failed neighbours had kept the standby from trusting its suspicion. Those were lanes that the merge had emptied, which pulse once a second.
`test/timesheet` now leaves them out.

### What stands in the way

1. **Moves.** They cost more than any failure, and none was needed. A cluster should not merge under a load that it carries on time, unless slowly and one lane at a time. The split after a burst of failures shows that a backlog still passes for demand.
2. **Cold heirs.** A reserve stands by for four lanes, so one failure leaves three lanes without a warm standby for seconds. We infer that from the times. Two warm standbys for a lane would end it, and [now do](second-heirs.md).
3. **Doors take two minutes to settle** after partitions move: they ended 4,000 connections a second in the settled time too. [That was mostly the bench](calmer-doors.md), and shared brokers cost far more.
4. **A frozen owner costs 0.45 to 0.6 s of suspicion,** and then 0.35 to 0.45 s of trips. The check's listing is the longest, at 150 ms.
5. **The kernel.** A request of one event costs several packets, and these machines' network is software. Fewer nodes need fewer packets, which no change so far has given.

## The next question

Written before machines were borrowed again. Kestrel is to run on 256 cores, and the run above had 384, with no zones. One machine cannot say what real links and TLS connections cost a member.

1. Does a quarter of the load keep its times on a quarter of those cores, as 16 nodes of four cores in three zones, now that lanes stay put and each has two heirs?
2. Do eight nodes of eight cores do better, and what do incompressible events change?

## A quarter again, in three zones

Each column is one run of the quarter's command, with `ZONES=3 LANES_PER_BROKER=1 topic_config.compression.type=zstd`. The builds have second heirs, calmer doors and the mended meter of demand.
No run lost, repeated or reordered an event. The two small clusters were given the lanes that a quarter of their full size would have, by `--first-lanes`.

| | 16 of four cores | 24 of four | 10 of eight | 24 of four, producers inside |
|---|--:|--:|--:|--:|
| build | 1343bd96 | 1c65dbff | e5b5eb61 | e5b5eb61 |
| quiet ack p99, ms (limit 153) | 10,912 | **254** | 12,829 | 337 |
| under failures: within 1 s, % | 59.1 | **99.68** | 49.9 | 97.65 |
| within 2 s | 66.0 | **99.999** | 63.4 | 98.77 |
| the longest, s | 77 | 5.5 | one failed | 10.5 |
| due-to-read p99, s | 88 | 2.5 | 68 | 2.7 |
| busy lanes | 4, then 8 | 5 | 3, then 8 | 5 |
| the median node's machine: programs / kernel / the host's / idle, % | 27 / 34 / 12 / 24 | 16 / 31 / 5 / 45 | 18 / 25 / 8 / 44 | 15 / 25 / 7 / 53 |
| MB/s sent by the median node, and the busiest | 71, 91 | 47, 93 | 113, 160 | 47, 100 |
| bytes between zones for a byte appended | 0.39 | 0.31 | 0.72 | 0.50 |
| store requests a month | $6,282 | $3,962 | $6,251 | $3,989 |

**Sixteen nodes ran out of processor, at the members, before the first fault.** Owners were 40% idle, and their puts took 105 / 200 ms. The median member took 10,000 appends a second, but three took 18,000 to 19,500,
had 12 to 18% idle while their hosts took 9 to 31%, and held back up to 1,400 connections. That unevenness was ours: doors [leant to the owner's zone](zones.md), which we then took out.
Even shares would be 12,500 a member, or about 16,000 with one node slow and two failed. So we did not try again: on these machines that leaves no slack. Two groups were still behind at the end.

**Ten nodes of eight cores ran out of link.** A machine here sends about 170 MB/s whatever its cores, and from there on resends thousands of packets a second. Owners put 50 to 64 MB/s of flushes for 14 of load,
because a change of the same hour had given a lane of merged batches four copies of each put. Feeds fell to nothing, and members read the store. So this run judges that change, and not large nodes.
The one failed append was very probably the bench's own: its light producer took a reset for a close.

**A wrong guess:** we expected fewer, larger nodes to do better, since they forward less. They did 14% more for a core-second than the sixteen, but here they also have fewer links.

**Twenty-four nodes nearly keep the times, and moved nothing.** Their acks over a second had two causes:

| | in the second column | in the fourth |
|---|---|---|
| The slow node, until it was judged | one zone's readers lost a lane for 17 s, and it had the longest ack | most of them: 18 s with acks of up to 10 s |
| A frozen or cut owner | 78% of them. Its lane was taken after 0.7 to 0.9 s, and the backlog took 0.6 to 1 s more. | none happened before the zone's loss |

In the fourth run all of one zone's nodes were also cut off for 30 s. The p99 of a second was then 0.4 to 1.1 s, and once 2 to 4 s.

### With events that do not compress

One more run had the second column's command and `events=random`, on 8e367520. **It missed widely:** the quiet p99 was 578 ms, and under failures 80.3% of acks came within 1 s. No append failed, and lanes stayed at five.
Links were the limit again. The median node sent 101 MB/s, and the four stores 134 to 165, so the rig lacked slack too. Hosts took 10% of the median node and 40% of the worst.

Four of the twelve groups, all in one zone, read a fifth less than was appended from the first minute on, and 84 times a group had not finished a partition when the run ended.
**They were slow, and not stalled.** Once the load had ended, three nodes in that zone sent them 107 to 265 MB/s each from packs, and were still sending when the time ran out. Two groups ended at the same offset of one partition, probably a pack's end. The logs have no readers' positions to prove that.

We first blamed a full link, and the counters say otherwise. At the member where the zone first read from packs, gets had taken 613 ms on average, 25 s into the load. It then sent readers 26 to 70 MB/s, with its machine a quarter idle, while others in its zone sent 120. We have not found why it sent so little from memory.
From 70 s its readers needed packs, and catching up gives way to live traffic: its window stayed under 27 MB, and at times under 1, and it delivered 25 to 30 MB/s. So they could not recover while the load lasted. Nothing sends a reader to another member, or out of its zone, for being behind.

The rig's draws follow from a machine's index, and so strike one zone after another. That is harder on a zone than independent failures would be.

## The full size again: it collapsed

This was e0d08466, which also finds slow nodes sooner and no longer leans to the owner's zone. The command was the first full run's, with `ZONES=3 LANES_PER_BROKER=2`. It began with 19 lanes.

**From 160 s on it carried less than was offered, and did not recover before the end.** A quarter of all appends, 40 million, were still waiting when their producers were closed. At the end acks took two minutes.
No node died. Each share's own checks found nothing wrong in 122 million acks and 1,512 million reads. **Acks were not compared with reads,** since the watcher got only part of one share's outcome.
The Java and librdkafka clients beside the load had acknowledged events that no group had read by the end. We take those for late, as reads were two minutes behind, and could not check.

| | limit | the quiet 45 s | under failures |
|---|--:|--:|--:|
| from a member's reading a request to its answer, typical / slowest 1%, ms | 92 / 151 | 165 / 1,408 | 237 / 4,896 |
| of that, the flush's put | 90 / 149 | 109 / 626 | 127 / 3,544 |
| each owner's slowest 1% of puts: half / 90% / last | 149 | 537 / 1,328 / 1,712 | 3,472 / 4,691 / 10,900 |
| the median node's machine: programs / kernel / disk / the host's / idle, % | | 18 / 35 / 0 / 8 / 38 | 18 / 28 / 0 / 9 / 43 |
| the host's share of a store's machine: half / 90% / last | | 21 / 35 / 50 | 22 / 49 / 53 |

Nodes waited for the store. **The rig's store had no slack, which was our mistake:** we gave it the ten machines of the first run. Hosts took 36 to 55% of four of them, which left those 12 to 22% idle, and every lane has keys on each.
And zones had tripled what members read from it, since one in another zone than its owner gets only headers.

| from the store, in spans of 20 s | the first run, no zones | this one, quiet | from 160 s on |
|---|--:|--:|--:|
| gets of recent events, a second | 400 to 1,200 | 2,000 to 2,500 | 2,700 to 3,800 |
| their MB/s | 110 to 480 | 620 to 770 | 360 to 790 |
| gets of a flush's class, as for takeovers and heirs, a second | 370 to 2,700 | 250 to 1,900 | 2,500 to 4,800 |

**That it stayed down is the product's fault.** The late group began at 156 s, and five lanes changed hands from 143 to 160 s. Puts then took seconds. Owners found themselves unfit, 94 times in a minute, and handed lanes over.
Heirs loaded state, checkpoints fell behind, and so more nodes followed each lane from the store. All of that ranks with flushes or just below them, and a store that is slow and sends no 503 makes nothing give way. One lane had no owner for 82 s.
That chain is read from the logs. [Repeated in virtual time](a-store-that-queues.md), the collapse needed no hand-over. The new rules for slow owners may have a part in it, since [a store that is slow with every byte](steady-lanes.md) can trip them.

### The same build at a quarter

To tell the build from the rig, it ran once more on 24 nodes, with six stores in place of four. Nothing was wrong, no append failed, and no partition moved after the first 10 s.

| | limit | quiet | under failures |
|---|--:|--:|--:|
| an ack, typical / slowest 1%, ms | 94 / 153 | 161 / 272 | 167 / 1,065 |
| of that, from a member's reading it to its answer | 92 / 151 | | 148 / 435 |
| of that, the flush's put | 90 / 149 | | 100 / 195 |
| each member's slowest 1%: half / 90% / last | 151 | | 282 / 1,496 / 4,786 |
| from a kill, and from a freeze or a cut, until the lane is taken | 290 | | 369; 553 to 956 |
| the median node's machine: programs / kernel / disk / the host's / idle, % | | | 18 / 35 / 0 / 3 / 46 |

98.89% of acks came within 1 s and 99.69% within 2 s, and the longest took 5.2 s. Live groups' p99 was 1.6 s, 0.31 bytes crossed zones for each that was appended, and requests cost $3,951 a month. The load's own p99 was 35 ms late.
That is worse than the 99.68% above, and one run each cannot say whether the build or the faults' luck did it. The slow node was an owner and lost its lane after 4 s, against 9 in the last such run, but still cost the longest acks.
The other episode lasted from 178 to 192 s, while three to four nodes were down at once and no lane lacked an owner. We infer that the members that were left were full.

### What stands in the way now

1. **A slow store feeds itself.** Late puts cause hand-overs, and those cause reads. Nothing but a 503 slows those reads, and each owner judges alone whether the fault is its own.
2. **Zones triple the gets of recent events,** and with 19 lanes requests would cost about $15,800 a month. One lender in each zone already shares them, so fewer lanes or feeds across zones are what is left.
3. **Members' processor time,** two thirds of it in the kernel. 256 cores do not carry the load on these machines, and 384 have little to spare when a sixth of them are down.
4. **The backlog after a freeze** takes as long as the takeover, if the heir is a busy member.

The next full run needs twice the stores, and should be ended early if a host takes a third of one.

That chain was partly a wrong guess: [in virtual time](a-store-that-queues.md) the collapse needs no hand-over.

## The question for the release

Written before machines were borrowed again. The collapse had two causes, a store without slack and a cluster that fed it, and one machine cannot load a store with 96 nodes' reads.

1. With twice the stores and the same build, does the full size keep its times for the whole ten minutes? No run has lasted that long, or has compared acks with reads in three zones.
2. If a mend of the feedback is ready, does it change that?

The rest was written after the runs.

## The full size for ten minutes, with twice the stores

This was the build that had collapsed, with the same command, `DURATION=600` and 20 store machines. Hosts took 5% of the median store and 17% of the worst.

**It carried the load through 322 faults, and did not keep its times.** No append failed. 414 million acks were compared with 4,968 million reads, and none was lost, repeated or out of order.
One live group was 16,000 events short on the hottest partition when the 40 s for draining ran out. Three readers' machines had been two to three minutes behind, and were still receiving then. No partition moved under failures, and lanes stayed at 18 or 19.

| | limit | the quiet 45 s | under failures |
|---|--:|--:|--:|
| an ack, typical / slowest 1%, ms | 94 / 153 | 173 / 369 | 197 / 3,484 |
| of that, from a member's reading it to its answer | 92 / 151 | | 164 / 1,612 |
| of that, the flush's put | 90 / 149 | | 102 / 222 |
| each member's slowest 1%: half / 90% / last | 151 | | 1,405 / 2,711 / 3,533 |
| from a kill until the lane is taken (21 times): half / 90% / last | 290 | | 591 / 766 / 2,361 |
| from a freeze (23) | 290 | | 895 / 1,578 / 2,091 |
| from a cut (22) | 290 | | 945 / 1,201 / 2,149 |
| from a stop (16) | 290 | | 239 / 330 / 4,706, with a cold heir |

93.65% of acks came within 1 s and 97.3% within 2 s, and the longest took 39 s. Live groups' p99 was 70 s. Twelve of 29,998 sampled events took over 2 s to be readable. Requests cost $17,800 a month, and 0.34 bytes crossed zones for each that was appended.

| under failures, % of a machine's time: half / 90% / last | nodes | producers | readers | stores |
|---|--:|--:|--:|--:|
| computing, in programs | 21 / 23 / 26 | 21 / 22 / 24 | 20 / 23 / 33 | 4 / 5 / 5 |
| in the kernel, mostly sending | 34 / 38 / 39 | 46 / 46 / 50 | 27 / 29 / 40 | 15 / 16 / 17 |
| waiting for a disk | 0 | 0 | 0 | 0 |
| taken by the host | 3 / 8 / 30 | 4 / 7 / 10 | 3 / 7 / 15 | 5 / 8 / 17 |
| idle | 40 / 49 / 70 | 29 / 31 / 33 | 49 / 55 / 59 | 76 / 79 / 83 |

### Why the last were last: more work

The median second's p99 was over 2 s, with or without a takeover in it. We took ten late moments, and looked at the five nodes whose acks had waited longest in sum.

| over 5 s | the median member | most of those five |
|---|--:|--:|
| appends a second | 8,700 to 9,900 | 11,000 to 17,400 |
| its machine's idle time | 31 to 36% | 3 to 25% |
| new connections a second, each with a TLS handshake | 15 to 40 | up to 960 |

**A crew is too small to lose a member.** About 66 nodes serve 19 lanes, so a crew has three or four, and a door gives a failed member's clients to the other two or three. That is a third to a half more for each, with a handshake for each client, on machines that had a third to spare.
Meanwhile the other crews keep their slack. The rest of those five were members of lanes that had just changed owners, or machines whose hosts took a third.

Readers that fell behind at such a member then needed packs, and catching up gives way to live traffic. So a few stayed minutes behind.

What would help, in the order that we would try it:

1. Doors lend a short crew's clients to all other crews, since any node forwards to any owner. A failure would then cost each member a sixtieth more. It needs a link and a replica for each guest, so readers should stay in the crew. It was not built: it changes what every fault run does, and the release was due.
2. More nodes for each lane, which the next run tries.

## Half as many nodes again, on the same lanes

This was the first candidate for release 0.2, on 144 nodes with `--first-lanes 19`, so that crews had six members. Left alone they would have opened 29 lanes, with crews as small as before.
Hosts also took less than in the last run: nothing of the median node, against 3%. So the nodes may not be all of the gain.

**Through 484 faults no append failed, every group caught up, and all 414 million acks matched the 4,968 million reads.** No partition moved under failures.

| | limit | the quiet 45 s | under failures |
|---|--:|--:|--:|
| an ack, typical / slowest 1%, ms | 94 / 153 | 145 / 201 | 148 / 704 |
| of that, from a member's reading it to its answer | 92 / 151 | | 136 / 374 |
| of that, the flush's put | 90 / 149 | | 96 / 191 |
| each member's slowest 1%: half / 90% / last | 151 | | 306 / 740 / 4,556 |
| from a kill until the lane is taken (25 times): half / 90% / last | 290 | | 487 / 646 / 995 |
| from a freeze (27) | 290 | | 707 / 802 / 967 |
| from a cut (21) | 290 | | 769 / 1,400 / 2,794 |
| from a stop (22) | 290 | | 196 / 227 / 292 |

99.47% of acks came within 1 s and 99.86% within 2 s, and the longest took 20 s. Live groups' p99 was 0.87 s, and no sampled event took 0.6 s to be readable. Java and librdkafka beside the load had 99.7% within 1 s.
The late group read 750 MB/s, so it gained at a quarter of the live rate, and was level only as the load ended. Requests cost $17,850 a month, and 0.38 bytes crossed zones for each that was appended.

| under failures, % of a machine's time: half / 90% / last | nodes | producers | readers | stores |
|---|--:|--:|--:|--:|
| computing, in programs | 15 / 18 / 21 | 19 / 21 / 24 | 21 / 24 / 29 | 3 / 4 / 4 |
| in the kernel, mostly sending | 29 / 32 / 34 | 46 / 47 / 50 | 25 / 26 / 29 | 11 / 12 / 12 |
| waiting for a disk | 0 | 0 | 0 | 0 |
| taken by the host | 0 / 1 / 31 | 1 / 2 / 8 | 0 / 1 / 12 | 0 / 1 / 7 |
| idle | 55 / 61 / 81 | 34 / 38 / 43 | 53 / 59 / 65 | 85 / 87 / 87 |

**The last were now last for a fault.** The median second's p99 was 258 ms. Of the acks over a second, 69% came in the 6 s after an owner was frozen or cut off, which is 39% of the time, and 17% more after one was killed or stopped.
The node with the worst acks was the slow one, which doors sent 94 appends a second. We did not trace the longest ack.

### What stands in the way at the release

The quiet tail is 1.3 times the limit, and under failures the slowest 1% is 4.6 times it.

1. **A frozen or cut owner costs its lane over a second,** with the backlog. The lane is taken after 0.7 to 0.8 s, of which 0.29 are the store's. Each lane meets that once in four minutes, so 99.9% within 1 s needs nearly all of those to end sooner.
2. **Members need slack that lies idle.** The nodes' processes used 96 cores of 576. Lending a short crew's clients to other crews is the way to fewer nodes.
3. **The bill.** Nineteen lanes make 1,040 puts and listings a second, and zones most of 4,200 gets. The targets need about twelve lanes, and so owners that carry half as much again.
