# Overload

The windows are still as described here. The queue and the throttle have since been [replaced](one-queue.md), and the figures below are from before that.

The target: at two or five times the load that a cluster can carry, or when all clients reconnect at once, its worst five seconds keep 80% of its best throughput,
no lane changes hands, and ack p99 is back within 10 s of the backlog having cleared. [Where it stands](#where-it-stands) says which of that is met.

    make scale SCENARIO="overload-stock reconnect-stock overload reconnect logins store-away"

The first two have stock timeouts, and the next two clients that give up after about a second.

## The problem

Every queue was bounded by memory, and none by time. Four members could hold 16 s of work. An owner put up to 64 segments of 8 MiB at once, so on a full link each took over 3 s
and the owner passed for stuck. A pack got one connection's share of that link, the tail filled, and appends stopped dead. With five nodes on links of 30 MB/s, twice the capacity
brought five takeovers and spans of 10 to 20 s without an ack.

The one defence was a throttle time in Produce replies while the process was short of processor. It did not see a full link, or an owner that was behind.

## One window

`budget.Window` bounds the bytes that are under way by what gets done in a target time: two of the store's round trips and 100 ms, plus two flush intervals.
Each lane has one for its uncommitted bytes, and each node one for its clients' unanswered appends. Nodes exchange no credits, since a late owner makes its members' appends late.

| choice | why |
|---|---|
| It is wide open until most work is late for four spans in a row, each a quarter of the target. | Without overload nothing changes. A stall's victims are all done within a span or two, and time in which nothing is done counts for nothing, so a takeover, a pause or a straggler does not shrink it. |
| "Most" goes by bytes, and not by the quickest request. | A retry of a stored batch is answered at once, and floods are full of them. |
| A run of late spans ends only with a span that has seen an eighth of what is under way. | On a full link small segments overtook large ones, and kept the window open while puts took seconds. |
| An append that was answered with a timeout still counts, once it is done. | Behind a queue of over 3.5 s all were, so the window learnt nothing, and no append was acknowledged. |
| A round trip can halve or double it at most. | The target is about three times what an append needs, so half is still full speed. |
| The target follows the store's last two small requests as well as their percentile. | The percentile needs seven slow answers, and a member makes two or three such requests a second. |
| A frame that is arriving keeps its part only while it brings 5 MB/s. | A first version let clients that stall in mid-frame hold the whole window. |
| Connections take turns. One that has used up half of its patience goes last, the newest first. | In the order of arrival, each got its turn just as its client gave up. New connections are admitted [likewise](reconnect-storms.md). |
| A request is never read once 2.5 times its own timeout has passed, or its client has hung up. | franz-go waits 1.25 s when it states 0.5 s, and 20 s when it states 10. With acks=0 it is always read. |

**Packs come first.** While a round of packs is on its way, a lane's unpacked bytes that have not left yet, and its uncommitted ones, may be 45% of the tail together. So appends get in as fast
as packs leave, and never at less than 1 MiB a round trip. **A member whose window has shrunk asks for headers only**, and reads the rest from the store. On the narrow links, feeds had taken a share each:
a flood ran at about 7,000 events/s with bodies and 13,000 without, where the best was 12,000. The member is the one to decide, because the owner's own window seldom shrinks once its members' have.
**A transfer that is still moving gets no twin.** That can be seen of any large get, and of a put of over 4 MiB. A socket swallows a smaller one whole.

## The throttle stays, for short timeouts

Three nodes share one core, and 4,000 producers with timeouts of 1 s send an event a request. The gate alone cannot save them. It needs most of a second to see that work is late,
and by then the members have read two seconds' worth. Then 5,000 reconnections a second take the core. So Produce replies still carry a throttle time (KIP-219), which now follows the gate's queue.
Java and franz-go obey it, and librdkafka does not. In thousands of acks a second, where the best was 28, with one run each:

| what raises the throttle | the flood's first seconds | |
|---|---|---|
| the wait of the oldest request at the gate | 7, 1, 0, 0, 5 | it never recovered |
| the time that acks took, or the queue that Little's law predicts, in six variants | 4 to 17 | too late: few replies leave in the first second to carry it |
| also 10 ms spent unread in a socket, remembered for 50 ms | 33, 32, 55 | but it fired at a quarter of the load too, where p99 was then 3 to 7 s |
| that, not remembered | 12, 7, 11, 7 | too late again |
| 5 ms unread, with a throttle of up to 5 s that faded slowly | 25, 24, 28, 25, 34 | no connection broke, but in the next run the throttle never ended: its own bursts kept it up |
| that, falling as fast as it rose | 24, 21, 34, 19, 18 | a storm came later, and at 70% of the load p99 was 4 to 9 s |
| **that, with 3 s at most, and 1.5 s for a queue that is only in the sockets** | 17, 11, 2, 9, 13 | about what the old throttle did: 13, 4, 10, 13 and 20, 18, 26, 17 in two runs |

So the time that a request spends unread in its socket counts as part of the queue, for the window too. We chose the last, because the bolder ones harmed a cluster that was only busy.
Stock clients need the throttle less, but with none their flood began at 10, 12, 14 and 17, and with up to 6 s it had lulls of 2 to 9. They get 1.5 s at most,
and [no more than the queue takes](what-a-failure-costs.md#a-pause-that-was-longer-than-the-queue).

## Logins

4,000 TLS logins at once with an RSA-2048 certificate stood in a one-core owner's run queue ahead of its pings, and it lost its lane. Other clients waited up to 2,796 ms.
Now handshakes take turns from the hello to the server's answer, on half of the cores. There was no takeover, the longest ack took 416 ms, and the logins took 7.1 s instead of 9.1.
Sessions can be resumed too, now that Go checks a resumed client's chain against the CAs of the moment. Ticket keys stay in one node's memory: a key from the bucket would let whoever
reads that decrypt old TLS 1.2 sessions.

## Memory after an outage

Nodes of 1 GiB had passed `--memory` while they drained a backlog. `store-away` did not show that on eight cores (907 MiB at most), but killing three of four nodes in the middle of the drain came close.
The heir's tail, of 372 MB, held 733 MB that could not be dropped, and the node took 992 MiB. Each lane read back up to two thirds of the tail of what it had inherited, after appends had filled it,
and a move read back everything. Now all of a node's lanes together read back a third at a time, and a move waits for that. The same run then had 428 MB and 908 MiB.

## A store that is slow with every byte

An independent check held each put of a segment to 1.6 MB/s, under 200 connections that sent 100 KB a second each. Before the windows all 200 were acknowledged, and with them 0 to 76 a second.
The target followed the latency of small requests, so a transfer passed for a queue. What a window held back then left in one larger segment, which was slower still.

A guard that reopened a window which had cost throughput gave 36 to 119 a second: by the time that the loss could be measured, segments took 5 s each. We attacked the cause instead.

| change | why |
|---|---|
| A lane's window that has shrunk is spread over all 64 slots, in segments of 128 KiB or more. | A store gives each connection its rate, so smaller segments side by side are quicker. On a link that all share they are no slower. |
| A lane judges its puts against a target of its own, about 100 ms shorter than the gate's. | It then mends them before any gate admits less. |
| Segments are cut at 2 MiB at first, and grow by a 128th of each large one that lands. | When the size came back with the window, puts took 1.4 s again every five seconds. And a backlog's segments of 16 MiB made an owner on a full link pass for stuck. |
| Work that is late even with the window at its least is allowed its transfer, up to 2 s. | One batch cannot be cut. Nothing was ahead of it, so admitting less cannot help. |
| A pack is as large as a connection carried in 4 s, from 4 MiB up, and an owner's first are of 16 MiB. | A round's packs go side by side. Such a round takes a third of the tail at most, since it frees nothing until it ends. |
| Packs count as gone no faster than their bytes came. | Buffers took a whole round at once. Appends then took the link, and afterwards stood still. |
| Large requests that are slow three times in a row get no twin for a second, and a pack among them is given 10 s. | A small pack cannot be seen to move, and would be sent again over a link that is full. |

These are single runs on a busy machine, with every request slow, packs too:

    make bench WORKLOAD=baseline SET='producers=200 event_bytes=100000 rate=200 stock_clients=true groups=0 warmup=0s duration=35s cluster.nodes=1' \
        BENCH_FLAGS="--set 'cluster.store_flags=--transfer-mbps 1.6'"

| MB/s for each request | acks a second, of 200 | a second's ack p99 |
|---|---|---|
| 1.6, before | none after the third second | |
| 3 | all | 0.4 to 0.6 s |
| 1.6 | all | 0.3 to 1 s, and up to 2 s in the first ten seconds |
| 1 | all for 24 s, and then about 120 while the first packs took 16 s | 0.4 to 1.3 s, and then up to 7 s |
| 0.5 | all for 24 s, and then **none**, behind packs that took 32 s | 0.6 to 1.7 s until then |

So segments were mended down to 0.5 MB/s, and packs down to about 1.6. A store that turned slow once packs had grown stalled a round of them for minutes.

Now a pack that has taken 8 s, besides its pacing, is given up, and the round begins again with packs of 4 MiB. At 1 MB/s the same load then kept at least 110 acks a second, its longest ack took 6.0 s, and from the 32nd second on
p99 was under 0.8 s. We had meant to go by how fast the body leaves, but buffers, and our own local store, take it all at once.

## Where it stands

**The target is met on narrow links at twice the capacity, and at times in floods of small requests. It is missed for bytes, for reconnections, and on narrow links with short timeouts.**
These are the latest runs, on four to seven cores of a machine whose other cores were busy. Each ended 8 s or less after the flood, so none says anything of recovery.

    go run ./test/scale overload-stock --role links --best 50000 --times 2 --set max_drain=1s --set duration=36s    # and so on

| | taken as the best | the worst 5 s kept, % | |
|---|--:|---|---|
| `links`, twice | 50,000 | 89, 86, 86 | 9 and 23 before [probes were curbed](fitness.md#probes-fed-the-flood), and 52 with half of that change |
| `links`, five times | 50,000 | **32** | with half of that change, and not run since |
| `links`, twice, timeouts of a second | 50,000 | **0** | likewise. It collapsed, with two takeovers. |
| `requests`, twice | 40,000 | 99 | no change of ours bears on it: see the [earlier runs](#earlier-runs), which kept 40 to 52% |
| `requests`, twice, timeouts of a second | 50,000 | **68**, 89 | likewise |
| `bytes`, twice | 200,000 | **53** | the nodes' core was full at 160,000 to 190,000 |
| `reconnect-stock` | 50,000 | **48, 64** | |

We laid each second's acks beside the nodes' metrics and each process's processor time.

- **`links`: the dips were probes,** which nodes made for each other's sake on links that were full. What is left shows at five times: a node has read 50 MB before its window shrinks, since few of such large requests end in a second.
  Those take over 3.5 s, so they are stored and yet answered with a timeout, and are sent again. Segments went on at 50 MB/s while acks fell to 15,000 a second.
- **`bytes`: the deepest dips are the generator's.** It holds gigabytes of backlog. For four seconds it took all of its five cores and the store all of its one, while the nodes' core had time to spare, and it printed nothing for three others.
- **`requests`: the first three seconds** go to the requests of one event that were already on their way. The throttle has by then risen to 3 s, and the core is a third idle in the next.
- **`reconnect-stock`: one second has next to no acks,** while clients wait to connect again, and the next two go half to accepting them. The throttle then swings between 0 and 3 s every few seconds.

**A smoother throttle did not win.** In single runs:

| the throttle | `reconnect-stock` kept | `requests` with timeouts of a second kept |
|---|---|---|
| as it is | 48 and 64% | 68 and 89% |
| moves towards its aim with a time constant of 1.5 s | 57%, and p99 fell from 3-7 s to 1-4 | 34%: too late, and connections broke |
| the same with 0.8 s | 63% | 13%: it collapsed in the ninth second |
| rises as now, and falls by half a second each second ([slow-fade.patch](../test/scale/variants/slow-fade.patch)) | 70% | 31%: it collapsed in the ninth second too |

That two collapsed in the same second points at a pause of the generator, so the last deserves more runs. A window that is never wide open was not built.

### Earlier runs

Three runs each, on an idle machine of 32 cores, with four scenarios side by side on eight cores each. The search for the best rate varies by a factor of two,
so that was fixed at about what searches had found there: 40,000 events/s for `requests` (40), 200,000 for `bytes` (219) and 50,000 for `links` (41 and 52).

    go run ./test/scale overload-stock --role links --best 50000 --times 2 --set max_drain=3s    # and so on

The target was missed in all rows but one. What held is that stock clients caused no takeover and no spell in 21 runs, that nodes kept within their memory, and that a flood's mean is 66% of the best or more.
Rates are in thousands of events a second. All but the floods of twice the capacity with stock timeouts were cut off 8 to 12 s after the flood, with a backlog and so with unread or failed events, so they say nothing of recovery.

| stock timeouts | the worst 5 s kept, % | the mean of 20 s | p99 was back, after the backlog | where the worst 5 s were |
|---|---|---|---|---|
| `requests`, twice | **40, 52, 42** | 38, 43, 47 | **13**, 2, 3 s | the first |
| `requests`, five times | 100, 100, 87 | 71, 67, 59 | | the first |
| `bytes`, twice | **7, 54, 18** | 159, 175, 180 | **not cleared in 76 s, 11**, 2 s | 50 s on in two runs, while readers caught up |
| `bytes`, five times | **33, 68, 56** | 190, 175, 178 | | after the flood |
| `links`, twice | **66, 45, 68** | 51, 54, 55 | **27 s or more** | the first round of packs |
| `links`, five times | **39, 18, 21** | 45, 33, 37 | | the same |
| `reconnect-stock` | **23, 26, 33** | 21, 24, 27, of 28 offered | not cleared in 29 s | the first |

| timeouts of a second | the worst 5 s kept, % | the mean of 20 s | takeovers and spells |
|---|---|---|---|
| `requests`, twice | **13, 15, 9** | 16, 17, 11 | none |
| `bytes`, twice | **32, 9, 3** | 116, 94, 77 | **one of each**, in one run |
| `links`, twice | **0, 1, 0** | 27, 26, 30 | **a takeover**, in one run |
| `reconnect` | **20, 19, 27** | 13, 11, 14, of 28 offered | none |

Before the changes above, one run of `links` at twice the capacity had a mean of 31 and a spell, and one with timeouts of a second had five takeovers.
An earlier run of `requests` on the same machine kept 83%. In turn on a busy machine, it kept 81, 30 and 43% before those changes and 47, 38 and 60% after, and `reconnect-stock` 49 and 53% against 56 and 44%.

### Where the throughput goes

- **`requests`: the best rate is one of batches, and a flood begins with none.** The core serves 15,000 to 25,000 requests a second, and 40,000 events only once they gather. When a flood begins, or all reconnect,
  12,000 connections each have up to five requests of one event on their way. Those take three seconds or more, whatever the node does then.
- **`bytes`: readers catch up.** A reader that is two seconds behind has left the tail of a 512 MiB node, and one pause of the generator did that to all. Reading packs then takes the core from appends.
  We could starve those readers while appends wait, but that would only move the wait.
- **`links`: packs take their share in lumps,** we thought, not having seen the probes. Appends have the whole link until the first pack is due, and then give it back. At five times, a node has by then read six seconds' worth, which is answered with timeouts and sent again.
  Paying off the debt of packs a little in each round did no better (67 and 34%), and was left out.

### Timeouts of a second

They cannot be met by admitting less. In `requests`, one turn for each of 12,000 connections takes 0.5 to 0.8 s, and an append 0.2 s more. Once connections break, a third of the core goes on accepting and closing them.
In `bytes` and `links`, a producer with a backlog sends 13 to 21 MB in a request, which needs 0.9 s just to cross the narrow link both ways.

Two changes did nothing for them: a throttle that stays up while connections are waiting to be admitted (7% with it and without), and not reading a request whose client had given up while it waited for memory (22% against 31%).

### Against 0.1

Three runs each of 0.1 and of 1055e9d, in turn on the idle machine, with no ramp or warm-up. They were short, so the start counts for more than in a minute's run.
`swarm` and `heavy-tail` ran side by side. In all six runs of `fan-out` the bench reported itself overloaded. No run had a failed append or a wrong answer.

    make bench WORKLOAD=swarm SET='warmup=0s ramp=0s duration=15s' NODE_BINARY=...
    make scale SCENARIO="sudden --set duration=12s"

| | ack p99 in ms: 0.1 | now | ratio of the medians | nodes' cores: 0.1 | now | ratio |
|---|---|---|---|---|---|---|
| `sudden`, 12 s | 270, 241, 267 | 248, 253, 255 | 0.95 | | | |
| `sudden-restart`, 27 s | 7,402, 7,283, 7,393 | 4,411, 4,330, 4,633 | 0.60 | | | |
| `swarm`, 15 s | 199, 180, 179 | 197, 198, 193 | **1.09** | 2.44, 2.46, 2.37 | 2.94, 2.91, 2.88 | **1.19** |
| `fan-out`, 12 s | 289, 318, 279 | 309, 340, 297 | **1.07** | 4.58, 4.42, 4.19 | 5.22, 5.09, 5.03 | **1.15** |
| `heavy-tail`, 20 s | 237, 246, 261 | 259, 271, 287 | **1.10** | 1.40, 1.36, 1.35 | 1.69, 1.64, 1.64 | **1.21** |

The first two meet their target of 1.5 times. **The other three miss both of theirs,** 1.05 times the p99 and 1.10 times the processor. They make 1 to 2% more puts than 0.1.
On 05f39a4, `swarm` had 181 to 184 ms in runs of 20 s. The difference is [the run's](against-01.md), and that page has later figures.

Profiles of `heavy-tail` and a small `fan-out` on a busy machine show 11 to 17% more processor than 0.1, spread thinly: about 3% for the store's checksum and the digest, and 3% for the way through `forward`.
One part was cheap to remove. A connection's new goroutine grew its stack under the lane's lock, which took 1.8%, and now does so earlier for 0.5%.
Copying into the tail's fresh memory is 3%, as in 0.1, so we left it.

## Before these changes

In turn with 145381b, three times each, the windows left the worst 5 s of `requests` about as they were (25,000 to 33,000 events/s against 20,000 to 33,000), and raised those of `bytes` from 53,000-77,000 to 81,000-114,000.
On `links`, 145381b had four or five takeovers and no acks for 5 s in each run. `logins` met its target in two runs. In `store-away`, at 60,000 events/s, the backlog cleared in 18 s against 0.1's 20, within 906 MiB of 1,024.

## What is left

- **A flood is decided before any ack is late.** A window that is wide open lets a node read all that its memory holds. One that began small would prevent that, but slow the backlog after each takeover.
- **Retries of stored batches are quick, and so grow the window** just after a queue has been cleared.
- **The throttle can fire on a node that is only busy.** With three nodes on one core, single seconds had a p99 of 300 to 800 ms at a quarter of the load.
- **Partitions move during a flood on narrow links,** and clients' appends then cross two links until their maps change.
- **The proxies of `links` run in the generator's process,** so its collections pause every link.

## A retry needs no room

Seed 7511 of the simulator had a lane that carried eleven batches a second, and clients that gave up after one. Appends waited up to 10 s for room, in order. A retry of a batch that was long
stored waited there too, so each copy of it was answered after its client had gone, and the client sent another. Such a retry is now answered at once.

Which appends may expire took three tries. At first all did, as if the lane had another owner. A member takes that for a move, and then sends a partition's batches one at a time, so the refusal now has an error of its own.
Then `acks=0` was exempt, since nobody sends those again. In seed 7147 such batches took all of an overloaded lane, and idempotent producers stored nothing for a minute. Now every batch without idempotence expires, and no other:
only those clients add to the queue while they wait.
Even those are kept if hardly any wait behind them: two tests of stalled packing showed that a lone append was refused for nobody's good.

A limit of 10 s can itself become the usual wait. In seed 504 of the raise, clients that sent again what had timed out kept the queue that long after the store had recovered, and an idempotent producer stored five batches in each 10 s.
So from the first expiry until the queue is empty, a batch with acks is kept only for the 3.5 s that its request waits. One with `acks=0` still has its 10 s, since nobody sends it again.
