# Kestrel through doors

## The question

Written before any machine was borrowed. One machine of 32 cores carries a sixteenth of Kestrel with its TLS, its doors and its twelve groups, and a process there has 20,000 files.
So it cannot say whether 40,000 stock producers get 99% of their acks within 1 s, and 99.9% within 2 s, while a node fails every few seconds. Nor can it say how few nodes of four cores do that, or what the store then costs.

1. A quarter first, on 57 machines: 150,000 events/s from 10,000 producers into 128 partitions, one as hot as Kestrel's. Try 24 nodes, and then fewer, down to 12.
2. The full size only with a number of nodes that has passed at a quarter.

Our guess: 48 nodes will not do. A member was 55% busy with 7,500 requests and 90 MB a second [last time](kestrel-runs.md), and on 48 nodes it would have 17,600 and 212.

## The second borrowing

Four runs at a quarter missed, and showed three faults. Do their fixes bring a quarter to 99% within 1 s and 99.9% within 2 s? Only such machines showed the faults, since only their links are full.

They do, on 32 nodes, though the quiet p99 and the longest ack still miss. So the full size is next, on 128: do those shares hold for ten minutes with 14 lanes that share brokers, and what is the bill?

They did not. The rest was written after the runs.

## Method

Every machine had four cores on a shared host, and a network that is software and uses those cores. A node's process took 0.7 to 1.0 of a core, while its machine was 50 to 70% busy.
Each clients' machine had a door of its own, and the producers' had `--lanes-per-broker 4`. All clients used TLS and stock timeouts. One producer in 200 was franz-go itself, and the others the bench's [light copy](kestrel-runs.md#honest-producers) of it.
Each node was killed, stopped, frozen or cut off once in three minutes. **That is milder than [the earlier runs](kestrel-runs.md),** which had no stops, and one node that was slow throughout.

    RAMP=25 WARMUP=90 QUIET=30 DURATION=180 TLS=yes DOORS=yes SLOW_KBYTES=0 DRIFTLOG_FIRST_LANES=4 machine HOSTS INDEX 3,32,19,12 START LOGS faults \
        rate=150000 partitions=128 producers=10000 light.producers=9950 members=10 zipf_exponent=1.3          # run 5
    WARMUP=150 TLS=yes DOORS=yes SLOW_KBYTES=0 NODE_FLAGS='--memory 3GiB --lane-load 11MiB --first-lanes 21' \
        machine HOSTS INDEX 20,128,70,48 START LOGS faults                                                    # run 7

Hosts took up to 60% of some machines' time, and which machines that was changed within minutes. From run 2 on we borrowed a few more than we needed, and gave the nodes the best. Each row is one run.

## Every run

| | size | nodes, lanes | what was new | quiet ack p99 | within 1 s, 2 s | longest | probes over 2 s | due-to-read p99 | a month |
|---|---|---|---|--:|---|--:|---|--:|--:|
| 1 | quarter | 24, 6 | | 1,664 ms | 98.03%, 99.96% | 3.6 s | 0 of 9,050 | 83 s | $4,230 |
| 2 | quarter | 24, 6 to 4 | `--twins late`; eight machines changed | 349 | 97.11%, 98.87% | 8.8 | 0 of 9,012 | 12 | $3,240 |
| 3 | quarter | 12, 4 to 12 | the default copies again; 90 s of faults | 10,969 | 57.7%, 69.7% | 40 | 0 of 4,539 | 19 | $6,340 |
| 4 | quarter | 32, 4 to 5 | `--twins late`; one load machine was overloaded | 542 | 96.20%, 98.47% | 15.6 | 44 of 8,818 | 2.5 | $3,660 |
| 5 | quarter | 32, 4 to 5 | the three fixes below; other machines | 241, 1.52 R | **99.36%, 99.96%** | 4.7 | 0 of 8,947 | **1.2** | $3,460 |
| 6 | full | 128, 14 to 21 | 11 stores | | it collapsed before any fault, and was stopped | | | | |
| 7 | full | 128, 21 | 20 stores; 21 lanes by flags | 728, 4.2 R | 96.85%, 98.95% | 30 | **0 of 30,101** | 49 | $19,200 |

In the six runs that ended, no append failed, and no event was wrong, skipped or repeated. In runs 1, 2, 3 and 7 some groups were still behind at the end, which the bench counts as wrong answers (`unfinished`: 2, 1, 17 and 2).
Except in run 3, that was only on the hottest partition. The late group caught up only in runs 4 and 5.

We went on to the full size because run 5 answered our question. It did not meet the targets for the quiet p99 or the longest ack.

## What fills 48 nodes

Run 3 is a quarter of 48. It could not keep its times even when quiet. Members had 13,000 to 22,000 requests and 100 to 280 MB a second, and their machines were 64 to 77% busy and sent up to 1,200 packets a second again.
Their processes took 1.0 to 1.2 cores of the four. So the network fills them, and machines with network cards may do much better. We have not shown that.

## Three faults that the quarter showed

Run 5 has all three fixes, and other machines. **No pair of runs says what any of them gains,** alone or together.

- **Copies of puts took the link from feeds.** In run 1 the hottest lane's owner put its 45 MB/s three times over, beside 150 MB/s of feeds and 50 of packs. The bound of 160 MB/s knew only of flushes.
  It now counts a copy for each member too. We first took these for late twins that fed on each other, since the metric called every copy `late`. They are now `copy`.
- **A takeover's backlog counted as strain.** In run 4 a member took a lane over, and its gate's window shrank for some seconds. Five seconds later the cluster opened a lane, and that move made about 600,000 acks late, where the two failures before it had made 130,000.
  We infer from the times that the heir had halved what it says it carries, which lasts for an hour. Strain now teaches nothing for 15 s after a loaded lane is taken over. Run 5 still opened a lane once, with no takeover near.
- **An heir packed at once.** It was meant to wait a second, but a busy lane always has a pack's worth unpacked, which cut that wait short. So it read 40 to 100 MB/s back while it took its backlog. With room in its memory it now waits 3 s.

A takeover itself took 0.5 to 1.1 s in nearly every case. It then made 15,000 to 50,000 acks late, and a member's failure mostly under 3,000. Those alone would allow about 99.5% within 1 s. The rest comes in episodes.

## Run 6: more members made it worse

The sizing rule gave 14 lanes, so each had eight members. An owner then sends its load ten times, which is 430 MB/s, and these machines are full at about 400.
At 520,000 events/s members began to [read from the store instead](reserves.md#late-members-read-from-the-store), at 1.1 and then 2.4 GB/s. One of the eleven stores' machines filled, and sent 6,000 packets a second again.
Every lane has slots there, so all fell to a third of their load together. The cluster then split its lanes, which made it no better. We stopped it after 110 s, with acks of 45 s.

S3 would probably have served those reads. But the rule is at fault too: **it rates an owner by its cores, whatever its members cost it,** and gives it up to nine.

## Run 7

It held 600,000 events/s for ten minutes through 435 faults, 91 of them at owners, and checked 432 million acks and 5,175 million reads.
The nodes' processes used 92 cores, the producers' doors 43, and the readers' doors 24. When quiet, the bill was about $14,300 a month.

| | within 1 s | within 2 s | the longest | read within 2 s of the ack |
|---|--:|--:|--:|--:|
| all producers | 96.85% | 98.95% | 29.9 s | |
| Java 4.4, on a topic of its own | 98.58% | 99.64% | 8.4 s | 99.96% |
| librdkafka, likewise | 98.43% | 99.56% | 7.2 s | 99.90% |

**That is the same share of timely acks as the earlier full run had on 96 nodes with no doors,** for more nodes and a larger bill. New readers and Java gained. The quiet p99 and the live groups did worse.

In each of its sixty spans of 10 s, a host took a quarter or more of some node's or store's machine. One owner lost a third to a half of its machine for 200 s, and was never judged slow.
The worst 50 s had a third of all late acks: eleven owners failed in them, and partitions moved six times. No load machine stood out for late acks.
Two groups were behind on the hottest partition at the end. Six readers' machines lost 15 to 31% to their hosts, but we did not trace which machines those consumers had.

One node's resident memory was seen at 3.07 GiB of 3. As before, `GODEBUG=madvdontneed=0` means that these runs cannot judge that promise.

## What is left

- **Count members in an owner's rating,** or seat fewer where owners' links are short.
- **Relieve an owner whose host starves it.** It is late in bursts, which the rule for slow nodes lets pass.
- **A new lane's owner gets its broker's clients** until its members serve. In run 4 one had 4,700 connections for 15 s. Doors could lead those to other nodes, which forward.
- **Moves under load cost more than failures do.** They stop their partitions for 0.4 to 1.2 s, and often come in rows.
- **Doors move connections all the time,** 200 to 2,000 a second at a quarter of the size. Each costs franz-go a back-off, which is probably much of the quiet tail.
- **A member that inherits a lane** took 3 to 10 s to catch up, and a reserve mostly 1.5 to 3. Lanes beyond the last full row of four have no reserve.
