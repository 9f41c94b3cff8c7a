# Lenders: an owner sends each body once

## The problem

An owner sent each segment's body to every member, on the link that its puts need. With six members that is eight times the lane's load, counting the put and the pack.
At full size [owners' links filled](kestrel-through-doors.md), their puts were late, the cluster took that for load and split lanes, and each move filled more links.
A cluster of 28 nodes on ten cores repeats it. Three of its four owners sent 12.3 of their 12.5 MB/s before any fault, while the other nodes sent 0.3 to 5.

The only guards were a fixed budget of 400 MB/s, which knows nothing of the link, and members that declined bodies once their feed was 300 ms late. Each of those then read every body from the store.
At full size that once came to 2.4 GB/s, and filled a store.

## The options

| | the owner's link, in loads, with six members | gets a segment | |
|---|--:|--:|---|
| As it was | 8 | 0, or 6 once it is far too late | |
| Give puts priority in the kernel | 8 | 0 | Not built. `SO_PRIORITY` orders only the sender's own queue. A cloud's limit is in its hypervisor, and the rig's is a token bucket with one queue. A small `TCP_NOTSENT_LOWAT` keeps bytes out of the socket, and not out of that queue. |
| Pace the feeds | 8 | 0 | Not built. It needs the link's rate, which a starved host changes within seconds, and what does not fit must still go somewhere. |
| Each member reads the store while its echoes queue | 2 to 8 | up to 6 | [Built](patches/each-member-reads-the-store.patch), and measured below. It runs the link at its limit, and moves the crew's load to the store. |
| A chain of members | 3 | 0 | Not built. One frozen member stops all behind it, and some member is always failing. |
| **Members take turns to lend** | 3 | 0 | Kept. |
| **The lender also reads the store while its echoes queue** | 2 to 3 | up to 1 | Kept. |

[Relays](relays.md) were no help here: they spread one partition's readers, and each cost the owner another copy.

## What is done

The owner still sends every head to every replica, so nothing changes about what a replica knows, or how old it is. With a head it names one *lender* for each zone, by the slot's number, and sends the body only to that node.
The others ask the lender for that slot. A committed slot has only one body, so a loan can be late but not wrong.

| question | answer | why |
|---|---|---|
| Who chooses the lender? | The owner. | It knows who wants bodies, and who has pinged in the last 150 ms. Members that hashed over their views would go on asking a frozen mate for much longer. |
| Who may lend? | A replica that takes bodies, owns no lane, and is under 300 ms behind. | If there is none, as when every node is an owner, each is fed as before. |
| Always, or only on a full link? | Always, for bodies over 16 KB. | A rule that waits for a queue has already delayed puts. A takeover's backlog is the worst case, and comes with no warning. |
| A lender that does not answer? | After 50 ms and one get's time, the borrower reads the store. It asks that lender nothing more until the answer has come. | One bad member costs one wait, and then about one get for each segment of the lane. |
| A store that does not answer? | After 500 ms the borrower asks the owner. | Otherwise sparing the owner would have made live readers depend on the store. |
| When does the lender read the store? | For 1 to 4 s, by its id, after two echoes in a row took 20 ms more than the feed's quickest. | The relief hides the queue, so it must be tried again. With one wait for all, the whole crew comes back at once. In virtual time that build's lane changed hands in one run of 16, but we widened the test's link along with the fix, so the cause is not proved. |
| When are readers woken? | When the body has come. | The head would wake each of them twice. |
| Older builds? | The image says that the owner can read the longer ask, and only a longer ask gets a longer answer. | An old node hangs up on a frame with a field too many. |

A crew in another zone now makes one get for each segment too, where it made one for each member.

An owner's rating does not count its members, since each now costs it only heads and forwarded appends. The bound on [copies of puts](kestrel-through-doors.md#three-faults-that-the-quarter-showed) still counts a copy for each member.
To give that room to copies would fill the link again, and was not tried.

## Measured

An independent rig ran the small cluster on ten cores of a quiet 32-core machine, three seeds side by side, for 95 s after a warm-up of 35. Old and new builds took turns.
Each run has two failures of owners, so p99.9 and the longest rest on those two. No run had a wrong offset or a failed append. Times are in ms, for seeds 1, 2 and 3.

| long episodes: 28 nodes, 12.5 MB/s, an owner left 40% | ack p99 | p99.9 | longest | latest read, s | store requests, thousands | lanes at the end |
|---|---|---|---|---|---|---|
| 48e966d2 | 3,962, 3,276, 3,852 | 5,555, 4,731, 5,064 | 7,612, 7,499, 6,916 | 8.6, 7.5, 7.0 | 98, 117, 98 | 5, 9, 8 |
| lenders alone | 1,362, 1,177, 839 | 2,377, 1,561, 1,274 | 3,003, 2,524, 2,188 | 3.9, 6.5, 2.7 | 57, 56, 48 | 6, 6, 5 |
| lenders that spare the owner | 628, 627, 600 | 1,469, 1,291, 1,092 | 2,108, 1,678, 1,587 | 3.1, 3.2, 2.4 | 45, 47, 43 | 4, 4, 5 |

| a starved owner: 22 nodes, 15 MB/s, an owner left 50% | ack p99 | p99.9 | longest | latest read, s | store requests, thousands |
|---|---|---|---|---|---|
| 48e966d2 | 673, 744, 689 | 1,010, 1,301, 1,053 | 1,312, 1,620, 1,465 | 1.9, 2.4, 2.0 | 40, 41, 38 |
| lenders that spare the owner | 254, 311, 636 | 800, 1,623, 3,596 | 1,252, 1,967, 4,363 | 1.5, 3.0, 5.2 | 32, 33, 35 |

The rows with lenders are of a first build, which drew its wait at random, never asked the owner, and had none of the other changes of that day. When quiet, its owners sent 3 to 6 MB/s, where they had sent 6 to 12.

**The second table's tail got worse in two seeds.** The starved owner made at most 3 acks later than 500 ms, where it had made 5,000 to 7,700. Nearly all that remained came from one owner that was cut off.
Those logs were not kept. On a busy machine, seed 3 again gave a longest ack of 1.85 s: the heir took 0.8 s to seal and check, while a member stopped. We did not find the cause of the 4.4 s.

The design that lost ran once, for 110 s on a machine whose host stole 11 to 24% of the time. So did its rivals, with the same seed and long episodes:

| | ack p99 / p99.9 / longest | store requests, thousands |
|---|---|--:|
| 48e966d2 | 4,231 / 5,697 / 8,103 | 137 |
| each member reads the store | 1,062 / 1,855 / 2,521 | 90 |
| lenders alone | 1,041 / 1,375 / 2,462 | 61 |

`fan-out` did not change, in three runs each way: due-to-read p99 was 252 to 264 ms before and 255 to 259 after, on 5.5 to 5.7 cores. But all of its nodes became owners, so that shows only that the old path is no worse.
**What lending costs a large crew in processor time, at full size, has not been measured.** On the small cluster, a starved owner's readers had a p99 of 0.5 to 0.9 s, against 0.9 to 1.0.

### With suspicion, and lanes that follow demand

This is de1c8ca0, with [suspicion](suspicion.md) and [demand-alone](demand-alone.md). **The machine was not quiet this time:** its host stole 3%, 6% and 8% in the three rows, where it had stolen under 0.6%. The old build was not run beside it.

| ack p99 / p99.9 / longest; the latest read | 48e966d2, seeds 1 to 3 | de1c8ca0 | target |
|---|---|---|---|
| failures alone | 338 / 1,072 / 1,396; 2.3 s | 220 / 688 / 1,106; 1.3 s | 250 / 600 / 1,200 |
| | 385 / 1,013 / 1,311; 1.9 s | 222 / 572 / 973; 1.1 s | |
| | 352 / 992 / 1,328; 1.7 s | 223 / 770 / 1,098; 1.7 s | |
| a starved owner | 673 / 1,010 / 1,312; 1.9 s | 398 / 907 / 1,623; 2.3 s | 300 / 700 / 1,500 |
| | 744 / 1,301 / 1,620; 2.4 s | 275 / 1,448 / 1,821; 2.5 s | |
| | 689 / 1,053 / 1,465; 2.0 s | 442 / 1,120 / 1,739; 2.4 s | |
| long episodes | 3,962 / 5,555 / 7,612; 8.6 s | 1,924 / 3,478 / 4,302; 7.1 s | 500 / 1,000 / 2,000; 2 s |
| | 3,276 / 4,731 / 7,499; 7.5 s | 885 / 1,982 / 2,514; 3.1 s | |
| | 3,852 / 5,064 / 6,916; 7.0 s | 2,035 / 2,842 / 3,993; 4.7 s | |

Reads count from when the event was due, so they include its ack. Every run kept its four lanes.

- **Failures alone** miss only p99.9, by owners that are frozen or cut off. Their lanes were taken after 415 to 666 ms.
- **With a starved owner,** the same takeovers took 680 to 1,090 ms. These nodes have a quota of 0.42 of a core, which the first row's lack. Starving itself mattered in one seed, and a move in another.
- **Long episodes are worse than with lenders alone.** Takeovers took 1.0 to 2.3 s, and in one seed a takeover with no failure behind it made most of the late acks. The generator was 16 to 32 ms late at p99, so the first run is void.
  Stolen time is the likely cause. With 2.5% stolen, on another machine, seed 3 had **500 / 810 / 1,271 ms and a latest read of 1.7 s,** where the table has 2,035. That is one run, of a build a few commits later. Its takeovers took 0.6 s.

### In virtual time

With five members and 2 MB/s, and the owner's link narrowed to three times that for both ways together (one run each):

| | median ack | longest ack | gets a second | |
|---|--:|--:|--:|---|
| as it was | 338 ms | 1,159 ms | 207 | the owner was judged slow |
| lenders | 199 | 338 | 0 | |
| lenders that spare the owner | 174 | 315 | 21 | |

The test of a failed lender failed once in CI, and the test was wrong. Its one stock writer had most of its partitions at the frozen node, and waited its 10 s there, so too few events were left to judge. It now has ten writers, and the same limits.

The test of a narrow owner bounded the mean of all gets, and exceeded that bound in 2 of about 190 runs, with 69 and 98 a second. In the run that we traced no loan had failed, but every member had looked at the store twice, as it does when its feed is 300 ms late.
Those gets are no part of the bound on bodies, so the test now bounds the median second. **That is looser about bursts,** and we have not found why the feeds were so late for a moment.

## What is left

- **Packs do not give way.** One leaves at twice the lane's load or more. With the put that is three times the load, which is all that a badly starved owner has. The owner knows when its members are sparing it, and could then pack more slowly.
- **Small bodies still go to every member,** even past a queue. That matters only on a link of a few MB/s.
- **A node has at most 16 MiB of live bodies on their way,** borrowed or not. A lane of over about 100 MB/s whose lenders read the store passes that, and each member then reads the rest for itself.
- **The bound of one get** does not hold once a whole crew's feeds are 300 ms late, since then nobody lends.
- **A member sends about one more copy of its lane.** With twelve groups and six members that is half as much again as it sent.

## The scenario

The first rig was a script, and a patch that divided fourteen of the node's sizes by twenty. `kestrel-small`, `kestrel-starved` and `kestrel-narrow` in test/scale [need no patch](../test/scale/README.md#a-small-kestrel).
Nodes are given `--link-rate`, and the sizes that stand for a time on the network follow it: packs and their pace, the first cut, the least window, the budgets for feeds and copies, and a lane's load.
We did not take those from `--lane-load`, since many tests set that to almost nothing only to get more lanes. Nor does a node measure them: it sees its link's rate only by filling it.

The scenarios differ from the script, so their figures are not the ones above. They starve a processor with SIGSTOP, which needs no control groups but is not the stolen time that a node can read.
They have one door, whose brokers share no lanes. The sizes of probes and of a move's packs are not scaled, and nor is the least that strain may lower an owner's rating to.

`kestrel-narrow` has had one run at its full number of nodes, of 70 s with seed 1: acks had 431 / 834 / 1,264 ms, and the latest read took 1.7 s. Of the acks over 300 ms, 59% were put down to the starved owner. The other two scenarios have not been run at their full size.
