# Ill, or only full

## The problem

[health.md](health.md) and [slow-nodes.md](slow-nodes.md) left three conditions, three standings, two doubling waits, trials and proofs. An independent review found that together they
made overload worse, and missed two real faults:

- An owner with a full link had puts that took over 3 s, called itself stuck, and handed its backlog to a node with clients of its own.
- A late owner made every copy stale at once. All its members left the maps, and their clients went to the owner.
- A member whose large packets never reached the owner, or that could not read packs, kept its clients for ever.
- Short jobs made sound nodes "unfit", and moved their lanes.

The simulator could show none of this, since its nodes had no limits. They now have a link and a processor ([capacity.go](../test/sim/capacity.go)), and
`TestOverloadMovesNoLaneAndNoClient` offers two and five times what those carry. The old code failed it in 30 runs of 40.

## What replaced it

[Package fitness](../internal/cluster/fitness/doc.go) asks one question of a late node: could a neighbour do this work? Lateness is measured as before. The answer is yes if
half of its neighbours move bytes to the store at twice the late node's rate. A node like the late one, on a link like its
own, cannot. So a full node keeps its work for as long as it is full, and the grace periods and the memory of what a lane had carried are gone.
The node comes back by passing the same probe, so probation is gone too.

| choice | the other way, and why not |
|---|---|
| A stuck lane is one that commits nothing, and its neighbours must be able to land all that it has waiting. | The age of the oldest put is the length of a queue. |
| Only answered store requests count towards a node's rate. | Counted as they were sent, twins and socket buffers made a 7.5 MB/s link look like 27, and the neighbours could not show twice that. p99 was back after 17 s, and now after 9. |
| A node that queues while it uses a quarter of its processors is never slow. | Bytes say nothing of logins or small requests, so no probe can stand for them. |
| A stuck node is outside the quota. | It does no work, so to keep it helps nobody. |
| A read that hangs only starts a probe, and the probe decides. | One lost pack would take each member out in turn. A fault of one node that goes by the packs' keys is therefore still missed. |
| A member is not judged while its owner is strained, unless none of its appends ends while its mates' do. | We first excused only what a mate suffered too. But a full owner feeds its members unevenly, and they left one by one. |
| The owner's pings sum up its crew. | In a large cluster a member's mates are not its neighbours. |

A node that misses its clients only leaves the maps. [Deputies](../docs/failover.md#groups) serve its groups, and its lane's clients too if it has no members. So the rules for when a guess
was grave enough to move a lane are gone. Those that tell a job's end from a cut stay: without them, a wrong guess would leave one node with all of the next job.

On a guess the node stays among the brokers, since librdkafka can wait 300 s on one that is dropped. We first kept it there always. But franz-go then never left a coordinator whose
connections were accepted and reset, so a node whose own calls fail is dropped.

## A busy node that flaps

With `driftlog-chaos --secure --zones 2` on three cores, nodes yielded 42 times in a run. Our first guess was that a starved node reads its sockets late while its timers stay
punctual. We measured that with a pipe to itself, and discounted it: 40 times. The delay was as much in the rig's starved proxies, which no node can tell from a slow network.

Now a link may be silent for three round trips longer, by the node's best echo. A node yields only after 0.2 s alone, and not within 1.5 s of being late itself. That gave 5.

## Measured

On an idle machine of eight cores, one or two runs each, mostly with two runs side by side. The figure is the last second whose ack p99 was over 1.5 times the quiet one.

| the slow node | a tenth of the link | a tenth of the CPU | 1 s more to the store |
|---|--:|--:|--:|
| owns the one lane | 9 and 11 s | 6 s | 8 and 8 s |
| is a member | 13 s | 6 s | 3 s |
| owns one lane of five | 9 and 10 s | 7 s and twice later; 6 s | 7 s |

The two later seconds were at most 1.8 times the quiet p99, in a run whose quiet p99 was itself 291 ms and not 200.

A member whose large packets never reach the owner lost its producer after 6.9 s, and one whose large reads hang lost its consumer after 5.3 s. Short jobs on a healthy cluster caused no warning and no
takeover. One node did leave the maps for a minute, and the 173 consumers that started meanwhile all had their partitions within 10 s.

No probe has been timed against S3, where one connection may be too slow for a part of 8 MiB. A slow node would then keep its work.

## Busy with short round trips

A node counted as busy only while its round trips to peers took 10 ms. In one simulated flood of a hundred an owner used all of its processor, with round trips that wavered between 4 and 15 ms, and was found slow.
Ticks that are overdue show a queue for the processor just as well, so they count too.

## Troubles that all share

Three kinds of evidence proved less than they seemed to. Each was found by logging the neighbours' signs as a spell began, with real processes.

| what took work from a sound node | why | now |
|---|---|---|
| A neighbour that carried a quarter more on time, with five owners' links all flooded | A pack counts when it is answered. Links of 30 MB/s showed 110 for two seconds. | That rule is gone, and only probes count. |
| A probe from before the store slowed down | It stood for 8.5 s. | A ping says how old it is, and it must have begun during the trouble. |
| One lucky probe, in a store that refused most requests | One neighbour was enough to make a node slow, and its own trouble was not asked about. | It takes half of them, as for a stuck node. One that the store has refused or kept waiting in the last 3 s shows nothing. |

A flood of every link in the simulator then found two more, in about one run of a hundred. As a flood ended, a node that was still late had to be outdone only at the trickle that was left; now it is the highest rate of the four seconds
that made it late. And a large probe's first put was timed as a segment's, so idle owners made themselves late, and kept asking each other for probes; now that put is small.

The first of those cures did harm by itself. Members of a slow owner now asked for larger probes, and a node was excused while it made a large one for a neighbour. On the slow link that hung, and the owner
kept its lane for 26 s. The excuse is gone: a probe takes a sound link for under a second, and a node must be late for four. Three runs of `slow-link` then recovered in 7, 8 and 11 s.

We had earlier tried moving nothing while most neighbours are strained. That kept the simulator's slow owners in place, and missed the cause: the neighbour with the pack was not strained.

**Probes follow the rate.** They stopped at 64 MiB, so a node that moved over 90 MB/s was never slow. The bound spared nobody, since a probe has three quarters of a second of the late node's bytes, whatever
the size of the links. It is now 1 GiB, and the simulator's clients move 200 MiB/s again. No real probe of over 64 MiB has been timed.

These runs had four cores of a busy machine.

| | before | after |
|---|---|---|
| `overload-stock --role links --best 30000 --times 3` | a spell and a takeover, in one run | none, in two |
| `slow-link`: the last late second, for the one owner and for one of five | 9 to 11 s, above | 11 s and 9 s |
| `slow-cpu` for the one owner, and `slow-store` for one of five | 6 s and 7 s | 8 s and 7 s. They ran side by side, and both had two more late seconds at the same moment, with no change of owner. |

`make scale SCENARIO=slow-for-all` troubles the store of five owners for 25 s. The figures are spells, and then takeovers, in single runs. Six clusters shared the cores "before", which
made it worse, and a second run with three had no spell.

| the store | before | after |
|---|---|---|
| moves 1.6 MB/s for each request | 0; 0 | 0; 0 |
| moves 0.2 MB/s | 1; 2 | 0; 0 |
| takes 1 to 4 s | 1; 3 | 0; **2** |
| takes 15 requests a second | 9; 5 | 0; **6** |
| takes 4 to 6 s more for 30% of requests | 0; 0, and with one lane 1 spell | **3; 6** |

Most of the takeovers that were left were no verdict of fitness. A node that the store had not answered for 0.7 s said so, and its standby took the lane if the chain had stalled; after 3 s it let go by itself.
In the last row a read hung, and then one step of the node's own probe did, while two neighbours' passed.

## A silence needs witnesses too

We had thought that those rules could not wait for probes. They can, if the node asks halfway through the 0.7 s: a small probe is two requests.

| change | why |
|---|---|
| A node says that it is without the store only once half of its neighbours have passed a probe during its silence. | The rule for a stuck or a slow node now covers all three. The standby could have judged instead, but the statement also changes clients' maps. |
| After 3 s of silence an owner refuses every append, and keeps its lane. A member stops passing appends on. | Letting go was only a way to refuse. Batches that are already in segments get REQUEST_TIMED_OUT and stay on their way, so their requests' memory is free for the node to read and refuse more. |
| A node vouches for nothing while over an eighth of its small attempts go unanswered for a second. | With 30% of requests slow, twins get most probes through in time. The node that asks has only been less lucky. |
| After 10 s of silence a node needs no witness, unless the store is answering 503. Nor does a node that has no neighbour. | Four nodes of five may be cut off, and the fifth must get their lanes. That takes 10 s now, where it took 1.5. |

The 3 s do not follow the store's latency. In a fault run, a node's requests that had been held for 7 s were answered in the 0.1 s between two outages. It then took 7 s for the store's latency, and passed `/readyz` all through the second outage.

Keeping lanes through slow puts showed one more fault. A replica allows its owner's put the store's usual latency before it suspects that the put has landed unheard, and puts of 6 s had become usual. It passed for current
0.7 to 1.1 s after another node had served the event. It now goes by the latency of reads alone.

In `slow-for-all`, each of the three troubles that had moved lanes has since caused no takeover and no spell, in four or five runs each, one of them with default lanes. Two or three clusters shared two or three cores.

A cut of one node from the store stalls acks as long as before: 1.52 s at worst and 1.45 in the median, in `driftlog-chaos failover --only store-cut --repeats 5 --rate 3000`.

## Probes fed the flood

With every link full, each owner was behind at some moment and asked for probes, and each neighbour put tens of megabytes, with twins, until they landed. That took 7 s, in which segments, packs and readers had about a third of each link.
Now a node that is strained itself makes a probe of 1 MiB at most (64 KiB, as before, if its puts or pings queue), and any probe is given up once it is too late to pass. The worst five seconds of that flood went from 9 and 23% of the best to 86 to 89%.

At first a few slow nodes in a thousand seeds of the simulator found no witness: a lane with one slot always holds appends back. So that counts only for a node that moves 1 MiB a second to the store. We also tried sparing only nodes whose puts or pings queue, but a full node's window
keeps its puts quick, and the flood kept only 52%. The price of the limit is that neighbours which are full cannot speak for a node that moves over 2 MB/s.

## A neighbour that was resting

A node rests for up to 8.5 s after a large probe, and only a probe that began during another's trouble counts. So an owner whose segments stopped landing in that rest had no witness, and kept its lane
past the 5 s (seed 546, with two nodes, after an unrelated change had reshuffled the seeds). The rest now goes by the lesser of the last probe and the next. A stuck owner with megabytes waiting may still wait some seconds for one.

## The rules as built

| condition | what the node saw | what to check | it comes back when |
|---|---|---|---|
| `stuck` | A lane committed nothing for 3 s (`driftlog_undecided_slot_seconds`), or the node's reads hung, or it was refused a pack, while the store served its neighbours. `/readyz` fails. | Its path to the store: the MTU, a proxy, a policy on `segments/` or `packs/`. The log names such a pack. At most a quarter of the nodes, or one, leave for that. | A put of that size and a get, under `segments/trials/`, go through, and it gets that pack or its peers no longer do. |
| `slow` | For four seconds, one of its delays (`driftlog_delay_seconds`, and the log line) was twice its neighbours' and more, or its puts took as long as the silence before them, and half of its neighbours showed that they could do the work. It gives up its lane and its seat, resets its clients' connections, and fails `/readyz`. | `stalled`: what else uses its CPU, or a quota of far less than a quarter of a core. `link` or `append`: its network. `put`: its path to the store. | After 10 s at least, it has moved a burst of bytes to the store and back, and computed for a moment, in good time. |
| `small` | The cluster's groups take over twice its room for them, or the catalog twice its share, and half of the nodes at work can hold them. It gives up its lanes and its seat, shows as `yielding`, and fails `/readyz`. | Its `--memory`, against the others'. | The groups and the catalog fit, or no node that can hold them is at work and visited. One that it cannot reach counts while that lives, commits and has a neighbour. |
| `deserted` | Its clients stopped coming, and its own `--advertise` address has stopped answering. It is unvisited (see below), and Metadata no longer lists it. | That address, from where the clients are. | The address answers again. |

Each relapse doubles the wait, up to 10 minutes. At most a quarter of the nodes are `slow`; one always may be. **Overload is not illness:** a node that is late because it is full keeps its work,
and so do its members. Nodes should be alike: one that is much smaller than the rest, or 50 ms further away, is `slow`.

**A node whose clients stop coming** for 3.5 s, while its neighbours' do not, is *unvisited*, and `driftlog_unvisited` is 1. They may only have finished, so it logs nothing and no lane moves. Other nodes
send its clients and groups elsewhere, at the price of a hop. It stays among the brokers, serves whoever comes, and keeps `/readyz` at 200, so that a load balancer can bring it a client.
It returns to the maps as soon as one comes, or else after a minute.
A node that has had no client for a minute is unvisited too, if its neighbours name it twice within a minute to clients that they serve, and none comes.
If it has just closed its last client's connection after an aborted transaction, it waits 10 s longer, unless its call to its own address fails.

If its own call fails too, it leaves the maps within a second, and is `deserted`.
A node calls its own `--advertise` address as soon as it has had no client for 200 ms, once a second at most, and `driftlog_advertised_address_answers` says whether it got through. Allow that call
if your network can, by the same path as clients take: the node then notices a cut even while it is idle, and knows when one has ended.
