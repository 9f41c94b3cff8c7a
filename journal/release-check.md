# The release check

Someone who wrote none of the system listed its promises afresh, held the checker to that list, and ran an hour of faults beside an
hour's soak. **No event was lost, repeated, reordered or altered.** Someone else did it again after the last changes, and that still held.
But **neither hour kept every promise.** [The second](#the-second-hour) found a malformed Fetch reply, which is fixed, and two rare misses, of which one is now rarer still. That round's final code kept every promise for 27 minutes.
[The one with crews](#with-crews) had three runs, which all lost nothing, and all missed some bound of time. **The latest check is [of release 0.2.0](#release-020).**

## What the checker missed

| could have passed | now |
|---|---|
| An offset left empty, and filled by an event that was sent after a higher one was acknowledged. | "a later append gets a higher offset" |
| A member that starts past its commit but within what its group has read, or goes back to 0 in a rebalance. | "a group resumes at its commit" |
| Any wrong answer to a seek by time. | "a seek by time finds its event", in the audit |
| Retention that is late at any time but the end. | "retention takes effect within a minute" |
| Changed headers or timestamps; a gap in a topic that is not audited; a partition that the audit never lists. | under the old lines |

Nothing was loosened, and the system broke none of these. But a rehearsal with options that had never been run together found that
[zones made Java and librdkafka groups rebalance](relays.md#racks-that-made-groups-rebalance) at takeovers (fixed in 17ed09a).

## The faults

`driftlog chaos --secure --zones 2 --clients java,librdkafka`, so with TLS, SCRAM, ACLs, relays, packing, retention and moves:

| commit | `--duration`, `--seed` | takeovers | moves | acknowledged | read | promises kept |
|---|---|---|---|---|---|---|
| 27da443 | 1h, 961766332 | 2,674 | 159 | 5,357,502 | 34,829,593 | **28 of 29** |
| faac135, after its fixes | 12m, 165689138 | 552 | 52 | 1,202,380 | 7,846,586 | all 29 |
| d702adb | 1h, 785175549 | 3,055 | 80 | 5,546,546 | 31,452,467 | **26 of 29** |
| c474c68, after its fix | 25m, 785175549 | 1,093 | 33 | 2,231,262 | 14,523,053 | **28 of 29** |
| c474c68 | 35m, 91666371 | 1,586 | 137 | 2,924,125 | 19,026,664 | all 29 |
| 52e855f, the final code | 27m, 796962030 | 1,178 | 110 | 2,253,024 | 14,805,290 | all 29 |

### The first hour

It had 222 SIGKILLs, 195 pauses, 10 losses of every node and 18 outages or restarts of the store. Every promise was put to the test, and
nothing was put down to a starved machine. The librdkafka consumer, which stopped for good in [both earlier hours](long-fault-runs.md), read everything.

A throw-away program that shares no code with the checker took the audit's 4,816,719 events for the truth. All 4,809,691 acks and 29,465,063 reads
of the main topic agreed with it. There was no gap, duplicate, disorder or partial batch, each of six groups got every acknowledged event,
and none of the 260,296 events sent during an outage of the store was acknowledged in it. It found nothing in the shorter run either.

**The broken promise: librdkafka's group rebalanced once.** The cluster had shrunk to one node. At 2,779 s, just as others had been started, that
node was frozen for 150 s. The consumer has stock settings, and did not yet know the others. It waited 45 s for a heartbeat's answer, and gave its
session up: its log says so. No node could have reached it, and the guarantee asks members to reach their coordinator within their session.
The checker has no excuse for this case and was not given one, so a fault run [can fail on it again](failing-by-chance.md#librdkafka-and-a-frozen-coordinator).

The member was committing at the new coordinator by 2,850 s, but had no partitions until 3,004 s. That was 48 s after the last kill, in
the first stretch that long without one. We infer that it joined under a new id, and that the rebalance waited for its old one: each takeover starts every
session afresh, as a new coordinator in Kafka does. So a lane that changes hands more often than the session timeout holds such a rebalance up.

**"Readable within 2 s" is kept only under its conditions.** Within them the slowest of 12,396 probes took 1.85 s. Of the other 7,713, 263 took over 2 s,
and 87 of those were not served in 6 s:

| late probes | when |
|--:|---|
| 235 | the store was away, or unwell for at least one node |
| 23 | the node that was asked had itself failed |
| 3 | several nodes failed within seconds, on a sound store: 2.01 to 2.18 s |
| 2 | a node was cut off from clients alone |

### The second hour

The checker was the same, and so were its options. The hour had 263 SIGKILLs, 219 pauses, 10 losses of every node and 20 outages or restarts of the store.
Every promise was put to the test. librdkafka's group never rebalanced. The slowest of 13,025 probes within the conditions was readable after 1.79 s;
of the other 9,321, 266 took over 2 s, and 96 of those were not served in 6 s.

A new throw-away program, which caught all seven errors that were planted in a shorter history, took the audit's 4,973,768 events for the truth. It found no loss, gap,
duplicate, disorder or partial batch. All 25,899,509 reads of the main topic agreed, no latest offset or fetched commit was stale, and none of the
251,789 events sent during an outage of the store was acknowledged in it. It found the first two failures below, and nothing else in either run. It judges no bound of time.

**A malformed Fetch reply killed Java's consumer** at 401 s, which broke two promises: its group did not get every event, and did not finish.
The other five groups got everything. So Java's consumer was tested for only seven minutes, and the checker said nothing until the end, since it does not record that a consumer's process has exited.

We first suspected nudges, then memory shared between replies. The clue was Java's complaint of 536,870,911 tagged fields: those are the bytes that come five
before the right ones, and the topic's name was five bytes longer than an id. When Java starts again from its seeds it forgets topic ids, and fetches by name. It then
goes on by id in the same fetch session, which still answered with names. Now that gets FETCH_SESSION_TOPIC_ID_ERROR, as from Kafka, and Java opens a new session
(c474c68, `TestASessionDoesNotSwitchBetweenTopicNamesAndIDs`). We made a real consumer start again every 3 s, from a slow seed. Before the fix it died the first time, in three runs of three.
After it, it read everything through eight times in each of three runs, and also through the 25 minutes of faults.

**One batch of 15 events was acknowledged with offset -1,** which broke "offsets are dense". They are stored once, and in order. Their owner was
isolated before it could answer. Java went on at the new owner, and retried this batch only when five later ones were stored: it allows five in flight to each node, not
to each partition. We [remember a producer's last five](producers.md#memory), so it got DUPLICATE_SEQUENCE_NUMBER, which Java takes for success without an offset. **Narrowed, not removed:**
a new owner now keeps what it inherited (52e855f). The case is too rare for a clean run to show that this works. A third reader tried 95,617 random retries across takeovers,
moves and zombies, 7,930 of which that memory answered, and none got a wrong offset. One could, from a client that starts its sequences again without a new epoch after it was forgotten.

**In the 25 minutes, one event of 5,411 was readable only after 2.12 s,** on a machine that was also running CI, but whose lateness explained none of it. Two lanes were being handed back to a node that had just regained
the store. A Metadata reply waits up to 0.7 s for any lane that is changing hands, and the probes of that moment waited 0.6 s. Just as they were answered, this event's owner froze, and its
lane took the usual 1.4 s to be taken. **Not fixed.** Like [the other slow ones](failing-by-chance.md#takeovers-near-2-s), it is a failure that meets a hand-over.

The checker was given no excuse for either, so a fault run can fail on them again.

## The soak

No node lives long under `driftlog chaos`, so `make soak` keeps two for an hour, with TLS and 2,000 events/s. It compares the medians of the second
quarter and the last, and allows 10%. At 27da443 they saw 60 other nodes, 247 takeovers and hand-overs, 108 moves, 17,946 producers, 1,080
groups and 360 topics come and go, and no client had an error.

| | second quarter | last |
|---|--:|--:|
| both nodes: resident MiB | 392 | 395 |
| live heap, MiB | 255 | 258 |
| **heap objects** | **62,009** | **73,480** |
| goroutines | 179 | 177 |
| descriptors | 59 | 62 |
| the bucket: MiB | 71 | 75 |
| objects, but for the next line | 2,108 | 2,223 |
| small objects [kept for ever](retention-and-collection.md) on purpose | 460 | 1,192 |

**It failed on heap objects.** Bytes alone would have passed, since the tail's memory hides anything small. We first suspected deleted groups and topics.
Heap profiles with `GODEBUG=memprofilerate=256` put four times as much on the packer, which caches each pack's head. Nothing dropped the heads
of deleted packs until the cache's 3% of the heap was full. That is bounded, but slow to level. Now the keeper drops
them (faac135). The soak was started again there, with the same limits:

| heap objects at minute | 12 | 18 | 24 | 27 |
|---|--:|--:|--:|--:|
| 27da443 | 58,135 | 60,692 | 63,841 | 62,832 |
| faac135 | 55,849 | 56,652 | 56,349 | 57,896 |

**That second hour failed too, on the bucket's objects**: 1,936 in the second quarter and 2,175 in the last, which is 12% more. Their bytes were level.
Heap objects passed narrowly, at 57,003 and 62,365, and [that growth was real](catalog.md). One of 720 groups got GROUP_ID_NOT_FOUND, which we could
reproduce only as [a stored deletion that was retried](groups.md#a-deletion-that-is-told-twice): an orderly hand-over no longer causes that, but a kill or a pause can, as in Kafka.

### Looking for the objects

We suspected packs of moved partitions, stray seals, the checkpoints of empty lanes, and probes. So the same code ran a third hour, with every
listing of the bucket kept. **None of them leaked.** In 329 listings nothing lived for over a minute but heartbeats and what is kept for ever, and the count was level, at 1,950 and 1,932.

Nearly all the objects are segments that wait to be packed, and their number follows the nodes: about 1,700 while there are two, and twice that or more for the
two fifths of a cycle in which there are five. The median is at the foot of that step. The 40th, 50th, 60th and 70th percentiles were 1,850, 1,958, 2,176 and 2,741, so a few more
samples on the high side move it by a tenth. A soak of 20 minutes, whose quarters are not whole cycles, failed at 1,847 and 2,485. That probably explains the second hour too,
but its listings were not kept, so it is not proved.

| option | |
|---|---|
| Judge the mean, which ranged over 10% from cycle to cycle in the third hour, where the median ranged over 16%. | It is a fifth higher, so the same 10% would let more leak. Not done. |
| **Keep the check as it is, and also fail if over 16 objects outlive a cycle.** | What leaks grows old, and what is merely busy does not. With stray seals left uncollected on purpose, this counted 269 within 13 minutes. |

### The last soak

At d702adb, with the catalog's growth mended: 253 takeovers and hand-overs, 144 moves, 17,948 producers, 720 groups and 360 topics, and no client had an error. **It passed.**

| | second quarter | last |
|---|--:|--:|
| both nodes: resident MiB | 391 | 392 |
| live heap, MiB | 254 | 254 |
| heap objects | 54,411 | 55,263 |
| goroutines | 177 | 179 |
| descriptors | 60 | 58 |
| the bucket: MiB | 77 | 68 |
| objects, but for the next line | 2,141 | 1,953 |
| small objects kept for ever | 462 | 1,219 |

No sample counted a lingering object. The median of objects moved by 9% here too, downwards, so that check can still fail by chance. The count of lingering objects will then tell which it was.

## After the review's fixes

An independent check of 0ee0fc0, by someone who wrote none of it: nine default fault runs with Java and librdkafka, on separate machines of eight cores.
The seeds were fixed beforehand, and none was run twice. **Seven runs passed, and two failed.** In the eight that reached their audit, no event was lost, repeated,
reordered or altered.

| seed | options | takeovers | acknowledged | slowest to be readable | verdict on 34 promises |
|---|---|--:|--:|--:|---|
| 1006 | `--secure --zones 2` | 333 | 1,068,583 | 1.978 s | all kept |
| 1008 | | 357 | 995,159 | 1.476 s | all kept |
| 2001 | `--secure --zones 2` | 65 | 275,052 | 1.920 s until 201 s | **librdkafka's group rebalanced, and then the rig itself failed** |
| 2002 | `--node-flag=--producer-expiry=200ms` | 394 | 1,035,571 | 1.561 s | all kept |
| 2003 | | 363 | 844,228 | **2.004 s** | all kept, with that probe put down to a starved machine |
| 2004 | `--secure --zones 2` | 336 | 951,533 | 1.710 s | **a dead member's partition was read again too late** |
| 2005 | `--node-flag=--producer-expiry=200ms` | 325 | 1,068,680 | 1.467 s | all kept |
| 2006 | | 338 | 941,786 | 1.496 s | all kept |
| 2007 | | 413 | 1,081,728 | 1.840 s | all kept |

Seeds 1006 and 1008 [failed at 891cb17](a-lifeline.md). The deck has gained an episode since, so they no longer deal the same faults, and their passing does not show that those failures are mended.

### A second checker

A throw-away program that shares no code with the checker caught all 14 errors that were planted in a shorter history. It then took the eight audits' 7,188,794 events for the truth.

| looked for | among | found |
|---|--:|---|
| a lost event, or an ack at a wrong offset | 7,987,266 acks | none |
| an ack with offset -1 | the same | none; librdkafka inferred two more acks, and both events are stored |
| a gap, a duplicate or disorder | 7,188,794 events | none |
| a partial batch | 1,106,316 batches sent | none |
| readers that differ, or a reader that skips | 44,786,790 events read | none; all six groups of each run got every acknowledged event |
| a stale commit, or a stale latest offset | 35,122 and 740,903 answers | none |
| an ack during an outage of the store | 224,829 events sent in one | none, nor any commit; 1,124 probes were refused, all within 5 s |
| an event that was not readable within 2 s | 34,671 probes | 63, below |

| late probes | when |
|--:|---|
| 46 | the store was not answering reads as usual |
| 6 | no node had been running and healthy for 3 s |
| 10 | the owner was cut off from clients (8) or had little bandwidth (2). By way of Metadata they took 2.1 to 4.7 s. A healthy node that was asked directly served each within 1.43 s. |
| 1 | seed 2003: the store took no puts, and a node was killed. It took 2.004 s, while the node that served it waited up to 70 ms at a time for a core. |

The last eleven meet the promise's condition. The ten count as kept only because of the direct read, **which no stock client makes**.
The checker left 1,604 probes unjudged, or 4.6%. It also excused ten rebalances of Java's steady group, in seven runs, as outside that promise's conditions.

### What failed

None of these three was fixed at 0ee0fc0.

**Seed 2004: a franz-go member kept dialling a coordinator that had stopped.** In a group of the consumer protocol, with a 45 s session, a member died at 264.1 s. The coordinator removed
it in time: one survivor read its share after 48.2 s. The other read its share after 66.7 s, against a bound of 60 s. The coordinator had got SIGTERM at 310.0 s, and that survivor went on
0.6 s after the node was back at the same address.

We first suspected `bench.Patient`. But in franz-go 1.22.4 this protocol's heartbeat does not forget its coordinator when a dial is refused, as a commit does. We stopped one node of three under members that commit nothing:

| members whose coordinator stopped | | longest time without a heartbeat |
|---|--:|--:|
| those that also read from that node | 2 | 1.1 s |
| those that read from another node, with or without `bench.Patient` | 6 | 26 s, until we stopped watching |

The history has no heartbeats, so that this happened in seed 2004 is inferred. We expect such a member to lose its session if the node stays away, which the fault run cannot show: that episode brings each node back in about 20 s.

**Seed 2001: stock librdkafka gave its session up, though its coordinator was not frozen.** One node froze at 112.7 s, for 150 s. The coordinator, another node, was killed at 119.1 s, and its lanes were taken within 1.5 s.
The consumer's log shows it dialling the dead node, while three Metadata requests waited 60 s on the frozen one. Its session ended at 163.5 s, and it had partitions again at 176.9 s.
We infer that it could not change coordinators without that Metadata. [The lifeline](a-lifeline.md#what-is-left) does not list this case.

**Seed 2001: the rig failed.** "No checkpoints" runs on through later episodes. It ended at 203.0 s, while "store restart" had the store down. The rig could not tell the store, took that for a failure of its own,
and closed its proxies. So that run has no audit, and says nothing of loss. "No deletes" and "no packs" could end a run in the same way. a9fd81d changes the rig for this; these runs were before it.

### What these runs do not bear on

- The brief's scale: they have five nodes, 48 partitions and about 1,500 events a second, for twelve minutes. Nor do they have a catch-up storm, 14 days of history, or Amazon's S3.
- The bounds on a segment's size, a flood of new producers, a node started without the security flags, renewed credentials, damaged bodies and objects, clock jumps, and upgrades. Other tests have those.
- The stalls of 0.75, 1.5 and 2.5 s, fights over lanes, and the README's figures, which are for `make failover` and `make bench`.
- "A dead member is gone within its session and 8.5 s": the checker allows 15 s until its partitions are read. Seed 1008 took 8.6 s.
- Both checkers read the same history, in which the rig has already turned each event's bytes into an id. Loss and partial batches are looked for in the main topic alone.
- Some promises get few trials. Seed 1006 judged one cut from clients, two nodes whose segments never land, and four partitions of dead members.

## With crews

An independent check of 360681b, by someone who wrote none of it: three default fault runs with Java and librdkafka, on separate machines of eight cores.
The seeds were fixed beforehand, and none was run twice. **All three failed, on promises of time.** No event was lost, repeated, reordered or altered,
and no group rebalanced without an excuse.

| seed | options | takeovers | moves | acknowledged | slowest to be readable | verdict on 36 promises |
|---|---|--:|--:|--:|--:|---|
| 3001 | | 282 | 1,689 | 1,578,620 | 1.412 s | 34 kept. **A node whose segments never landed became ready, and took a lane.** |
| 3002 | `--secure --zones 2` | 234 | 1,052 | 1,456,614 | **11.1 s** | 34 kept. **222 of 7,925 probes were late, and 247 fetches were told of no more events.** |
| 2001 | `--secure --zones 2` | 264 | 1,400 | 1,307,402 | **10.9 s** | 35 kept. **472 of 7,142 probes were late.** |

Another 75 late probes, 35 such fetches and one slow stop were put down to a starved machine. The checker left 1,447 probes unjudged, or 6%, and excused one rebalance in each run.

### The brief's promises, by a second checker

A new throw-away program that shares no code with the checker caught all 14 errors that were planted in earlier histories. It then took the three audits' 3,971,210 events for the truth.

| looked for | among | found |
|---|--:|---|
| a lost event, or an ack at a wrong offset or with none | 4,342,634 acks | none; librdkafka inferred two more acks, and both events are stored |
| a gap, a duplicate or disorder | 3,971,210 events | none |
| a partial batch | 587,644 batches sent | none |
| readers that differ, or a member that skips | 31,927,262 events read | none; all seven groups of each run got every acknowledged event |
| a stale commit, or a stale latest offset | 17,541 and 1,345,788 answers | none |
| an ack during an outage of the store | 67,464 events sent in one | none, nor any commit; 1,642 probes were refused, all within 3 s |
| a copy that hid an acknowledged event | 35,141 empty fetches | none for 2 s; **29 for over 600 ms**, and the longest for 1.03 s |
| an event that was not readable within 2 s | 24,388 probes | 837, below |

| late probes | when |
|--:|---|
| 31 | the store was not answering reads as usual |
| 13 | the node that was asked was new, or had had a fault |
| 30 | Metadata named a node that was slow or cut off from clients. They took 2.2 to 4.2 s, and only a direct read was in time, which no stock client makes. |
| **763** | within the promise's conditions, all in the two secure runs |

The steady groups, which keep their connections and meet every fault, got 0.4 to 5.2% of their events more than 2 s after the ack, and the last after 33 s.

### What failed with crews

None of these was fixed at 360681b.

**Seed 3001: a trial passed without a put.** Deletes were failing for all nodes when one node's segments stopped landing, for 15 s. It gave up its lane after 3 s, as it should.
But 2 s later it was ready again, and it took another lane, which it held for 3 s and could not write. It became ready once more before the fault ended. The machine was not busy.

A node's trials all use one key, and its log shows that it could not delete that object. A late put is sent again with a read-back beside it.
We infer that the read-back found an earlier trial's object, which begins with the same bytes, and took it for this one's. We did not reproduce it.

**Seeds 3002 and 2001: reads were late in bursts of up to 20 s.** All but one of the 763 came while the eight cores were less than a fifth idle, which they were for 9% and 19% of those runs.
In the longest bursts the rig's own timers were late too. The rig feeds such a burst, since a late probe starts another reader every 100 ms, each with two handshakes of TLS and SCRAM.
So these runs do not show whether the cluster would have kept the bound with cores to spare. But [before crews](#after-the-reviews-fixes), runs with these options
kept it on machines of this size, under a lighter load. No full run with these options has yet [kept this promise with crews](crews-under-faults.md#the-runs).

**Seed 3002: ListOffsets ran ahead of Fetch for 5.5 s.** The store refused large puts from all nodes. Every node said that one partition ended at 14,110, while all five that did not own it told
fetches that nothing was at 14,108. The events between were stored, and were read once the fault had ended. The first of them was acknowledged only then.
The promise counts from the ack, and by that measure the second checker found no miss. The rig's checker counts from any answer that shows the event, and was not changed.
An owner whose segments do not land answers ListOffsets [from the store](../docs/failover.md#reading-without-an-owner), so we infer that it saw a segment there that it had not committed and fed.

**Copies were over 600 ms behind.** [The crews' page](../docs/failover.md#crews) says that a member never is, and the rig's checker does not judge that.
Seed 3001 had 16 of the 29 cases, up to 0.76 s. The 13 that we looked at each met a frozen node or a cut. The history does not say whether those nodes were members, or were reading from the store.

### After that check's fixes

The trial that passed without a put was fixed in 41fb1bb. The rig's check of copies now counts from acks and reads, as the promise does, and an independent review found it as strict as the promise.
These runs are of 41fb1bb. They were made by one of the code's authors, and judged by the rig's checker alone.

| seed | options | machine | acknowledged | slowest to be readable | verdict on 36 promises |
|---|---|---|--:|--:|---|
| 3001 | | 8 cores of its own | 1,572,605 | 1.146 s | all kept |
| 3003 | | the same | 1,451,366 | 1.347 s | all kept |
| 2001 | `--secure --zones 2` | 32 cores, at a load of 40 to 80 | 1,280,889 | **8.3 s** | 35 kept. **89 of 7,454 probes were late.** |

Both runs of seed 2001 had a burst from about 215 s on, but under different faults, so that is probably chance. In the second, the rig and the store were themselves kept waiting for a core
for 7 and 5 of the 14 s around its start. So no such run has had cores to spare yet. The next step is one on an idle machine, with the rig's SCRAM key derived once.
Starved nodes also yield their lanes and take them back within 400 ms, which makes a burst worse.

### What the rig does not judge of crews

All that the [earlier runs did not bear on](#what-these-runs-do-not-bear-on) still applies. So do these:

- That a producer at a member sees no refusal and keeps its connection when the owner fails. The checker allows any retriable error.
- The other times on the crews' page: holding for 3 s, refusing after 1.2 s, leaving the maps within 1.1 s, and nudging after 3 to 6 s. Nor that a client stays in its zone.
- That a slow node gives up its work within 15 s, and the stalls of stock clients on a frozen node. The Java and librdkafka producers here have the recommended settings.
- More than five nodes for long, a crew of nine, and a cluster that has nodes of release 0.1.

## With one nudge and quicker takeovers

An independent recorder ran franz-go against six nodes on separate machines, at about 5,000 events/s, through kills, power cuts, pauses, cuts and a slow store.

| commit | seconds | faults | acks | probes later than 2 s | groups' events later than 2 s |
|---|--:|--:|--:|--:|--:|
| c1e94c1 | 465 | 30 | 2.4 million | 9 of about 7,600 | 5.9% |
| 53c10ba | 465 | 30 | 2.4 million | 9 of about 7,600 | 6.5% |
| f9495dd | 260 | 16 | 1.4 million | 0 of 4,528 | 7.3% |

No promise of safety was broken, and `verify` passed each time. The late probes that it printed all followed a cut from clients, while Metadata still named that node. The worst took 3.5 s, and the short run had no such cut.
The groups' figures excuse nothing, not even faults of the store, and most late events followed a slow commit. The worst took 18.7 s.

Without idempotence, franz-go reported NOT_LEADER_OR_FOLLOWER or LEADER_NOT_AVAILABLE for some events that were stored. A tap on the wire showed that no node had refused them: the client assigns those errors itself.
It did not check retention, deletion, seeks, TLS, zones, other clients, memory or overload.

## Release 0.2.0

A model that wrote none of the code added nine promises from the manual to [the list](../test/promises.md), and gave each of the 285 a new verdict. The verdicts are model-labelled.
**No run lost, repeated, reordered or altered an idempotent producer's acknowledged event, and none found a new wrong answer.**
It found one new bug, which [could leave a new cluster unable to start](bugs/mark-in-the-first-slot.md). The checker mended that itself, and another model read the mend. Groups still read over 2 s late under faults, and some of that has no known cause.

**Most of it ran before the last two mends,** both of which are about late reads. 97c8f9fe is from before the last day's work. dde7db56 and f2cf811a have the same nodes.
39db0961 adds [a mend of the feed](bugs/fallen-into-the-packs.md), and bf09fd7f [one of lookups](bugs/held-for-an-owner.md#at-a-member-that-is-cut-off-from-its-owner).

### The workloads

These are the eight of a rig that was written apart from the project, with franz-go, Java and librdkafka. The seed, 6504, was fixed beforehand. No workload or limit was changed.
Each is sized for 16 cores, and there was time only to run three at once on 16, beside other work at a low priority. Those of bf09fd7f had eight cores, for one or two at once. For "merged", a copy of the rig gave its topics `compression.type=zstd`. Of those four, `bad-store` has only random bytes.

A run is void if the rig itself was over 50 ms late at p99. Its promises of safety still count. In brackets are the share of events that live groups got over 2 s after their acks, and the latest. The rig reports those, and does not fail on them.

| workload | f2cf811a, directly | through doors | merged | bf09fd7f, directly | through doors |
|---|---|---|---|---|---|
| `bad-store` | passed | passed | passed | not run | not run |
| `catch-up` | passed | passed |  | not run | not run |
| `churn` | passed (0.95%, 18 s) | passed | passed (1.1%, 21 s) | **void** (5.4%, 31 s) | **void** on 11 (14%, 14 s); passed |
| `freeze` | passed | passed | doors: passed | not run | not run |
| `no-retries` | passed | passed |  | not run | not run |
| `outage` | **void** (12%, 8 s); **void** (8.5%, 6 s) | **void** (1.7%, 4 s); passed (1.2%, 3 s) |  | passed (11%, 4 s) | not run |
| `owners-in-a-row` | passed (1%, 5 s) | passed | doors: passed | not run | passed |
| `single-faults` | passed | passed |  | not run | not run |

Without doors, ack p99 was 15 s in `churn` and 18 s in `freeze`, and 1.6 and 0.3 s through them.
The first two runs of bf09fd7f ran side by side, and their rigs had two cores between them. Their ack p99 was 51 and 40 s, which we take for starvation. Alone, `churn` through doors then had 1.8 s. The other workloads were not repeated on that commit.

Two runs of 97c8f9fe through doors were made first, at idle priority on an overfilled machine. Both were void and safe. `bad-store` missed promises 11, 19, 23 and 24, and `catch-up` missed 11, 16, 19 and 23. Two more were stopped half-way.

### The fault runs

These are the project's own, in two rehearsals of CI. This check read their reports, and did not judge their histories again. **None of the eight lost, repeated, reordered or altered an event, or tore a transaction.**

| run | commit | acknowledged | takeovers | events that live groups got over 2 s late | |
|---|---|--:|--:|---|---|
| `chaos` | dde7db56 | 1,575,966 | 224 | 0.47%, up to 10.2 s | **It failed:** no open bug explains 20 of those, of up to 2.2 s. [The cause](bugs/fallen-into-the-packs.md) is mended in part. |
| `chaos-fresh`, merged | dde7db56 | 1,680,605 | 252 | 0.19%, up to 5.5 s | `late-delivery` |
| `chaos-all-features`, merged | dde7db56 | 242,208 | 71 | 0.013%, up to 3.0 s | `late-delivery` |
| `chaos-doors` | dde7db56 | 127,752 | 51 | 0.42%, up to 6.5 s | **No open bug explains the worst,** and this run does not fail on that. A member also lost its place (`killed-while-asked`). |
| `chaos` | 39db0961 | 1,639,601 | 213 | 0.85%, up to 10.1 s | **It failed:** no open bug explains 497 of those, of up to 2.7 s. bf09fd7f mends [the cause](bugs/held-for-an-owner.md#at-a-member-that-is-cut-off-from-its-owner) in part. |
| `chaos-fresh`, merged | 39db0961 | 1,632,383 | 206 | 0.049%, up to 4.2 s | `late-delivery` |
| `chaos-all-features`, merged | 39db0961 | 249,795 | 85 | 0.0057%, up to 2.6 s | `late-delivery`. A fault also aborted one transaction (`abort-after-a-lost-add`). |
| `chaos-doors` | 39db0961 | 130,749 | 45 | 0.23%, up to 5.1 s | **No open bug explains the worst.** |

The late reads of `chaos-doors` are now listed as `late-in-the-door-run`, which excuses none of them.
The two short runs never put "a producer that gave up gets no false ack" to the test. [The authors' twelve runs of that day](fault-runs-by-chance.md#before-release-02) had two failures, both on an overfilled machine. This check read the report of only one, which kept every promise of safety.

### Earlier reviews' trials

All 17 cases about recovery, import, doors, quotas, tokens and stores passed at 97c8f9fe.

Of 287 trials on real processes, controls included, **267 passed, 8 failed and 12 were void.** 137 passed at f2cf811a, and the other 130 only at 97c8f9fe. None was run on a later build.

| trials, without `Test` | result |
|---|---|
| ALatePlainBatchIsNotStoredBehindALaterOne: WhateverItsTimestampsAndAcks, OnceItsRouteHasComeBack and WhenAnotherProducerHasTheSameName; ANodeThatWakesStoresNoPlainBatchBehindALaterOne | **Failed:** each reordered 6 to 12 events, all with `acks=0`. That is the open bug `late-batch`. The trial at different addresses, which [failed before](reviews/check-of-0.2.md#the-reproductions), passed. |
| AProducerWhoseTransactionTimedOutMayAbortAndGoOn | **Failed** for kafka-python and aiokafka. That is the open bug `timed-out-and-fenced`. |
| AProducerIsSentAwayFromAMemberWhoseAppendsNeverReachTheOwner; AConsumerIsSentAwayFromAMemberThatCannotReadOldEvents; FranzGoFailsNoAppendAtANodeThatIsFullOfConnections | **Failed in set-up,** as before: no map names the node as a member. So no trial bears on promise 89. |
| LibrdkafkaReadsAllItsPartitionsAfterItsOffsetFetchHasFailed; LibrdkafkaFetchesNoPartitionThatWasRevokedWhileItsListOffsetsWaited; ConsumersThatRetryTheSameOffsetsStopNoOtherReaderOfOldEvents; ConsumersAreSentAwayFromAnOwnerThatCannotReadOldEvents; AProducerThatRunsOutOfEpochsGoesOnAndItsLastCommitCanBeRepeated; AnUpgradeWithNoNodeRunningLeavesASecuredClusterSecured; AConsumerIsNotSteeredForEverToANodeThatNoClientCanReach; one case of four in OffsetsOfLostSegmentsAreNotGivenOutAgain | Void, as before. Their set-ups were not mended. |
| AMoveIsBriefBesideManyTopicsThatAreKeptForEver, and its control | Void: the lanes did not merge. We guess that they now wait [longer](steady-lanes.md#what-changed) than the trial does. |
| AnAcknowledgedEventOfAHastyLibrdkafkaIsNotBehindOneThatTimedOut | Void: the event got an error and no ack. The log was in order. |
| ApacheKafkaLosesLibrdkafkasSessionToTheSameSilentDials | Void: Kafka did not start, on starved cores. |

**Most trials first ran at idle priority on full cores, and 56 of those that passed had a failed or void run there too.** Nearly all of those ended in their set-up, or on a limit of time. None showed a loss or a wrong answer. Two may be more than starvation:

- A node of 256 MiB reached 271 while 2,998 strangers left HTTP requests unfinished. The promise of memory has no condition, so that counts against it, and no open bug named it. It was not traced, and is now listed as `memory-under-http`.
- aiokafka did not resume within two minutes after all nodes were replaced in silence, which is like `replaced-in-silence`.

### A trial of the new features

Six nodes ran in three zones, with a door and a merged topic. Seven librdkafka producers recorded their acks, and one of them aborted a quarter of its transactions.
For 75 s nodes were killed, stopped and frozen, and three exporters were killed and frozen. All nodes were then replaced, and the export was finished.
The Parquet files were compared with the acks, and so were searches by key, header and time, in `consume` and by the console's API. Last came the audit log's records of reads, and `verify`.

**Nothing differed** at bf09fd7f, with 46,978 acks, 17 faults of nodes and 752 files. It also passed at 97c8f9fe, where the starved exporters finished no file during the faults.
One more run of that build, without merging, never started, and that is how the new bug was found. The trial's own check was not tested with planted errors, and it has no logins.

### Not checked

The brief's full load, a real cloud, clock jumps, and the bounds that only `make failover` and `make scale` time. Doors met faults only in `chaos-doors`. No workload has TLS, transactions or zones.
The promises from before were not read against today's manual again, but for the guarantees and the new pages. Those marked "own tests" rest on tests that were chosen by their names, and that passed in a rehearsal.
