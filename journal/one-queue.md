# One queue, and a processor to spare

The throttle has since been [replaced](throttle-by-backlog.md), and that page has later figures.

The target: in a flood, the worst five seconds keep 80% of the best rate, counting only events that are both acknowledged and read, and 60% with clients that give up after a second.
**That is missed as an outside rig counts it, though the collapse is gone.** [Where it stands](#where-it-stands) has the figures and the cause. [overload.md](overload.md) has the design before this one, of which the windows remain.

The rig: three nodes with a quarter of a core and 512 MiB each, 1,000 stock franz-go producers that spread 1 KB events over 512 partitions, and four groups.
The load goes from 2,000 events/s to 100,000 for 20 s. Its "best" is the best five seconds of acks in the same run. Runs are single unless it says otherwise, on a machine that others were using.

## The problem

At 5b3c11be the worst five seconds had 49 events/s acknowledged and read, of a best 17,177. The window was wide open for the first eleven seconds.

Go's scheduler is first come, first served. A thousand goroutines that each read an append stood ahead of every fetch, put and ping, and an append that was in already waited there a dozen times on its way.
The store's measured latency included those waits, so the window's target rose with the queue that it was to bound, to 3.7 s. By the time that it shrank, nodes had read 50 MB each, which they stored, answered with timeouts, and got again.

A window cannot mend this. It learns a round trip late, and it says how much may be under way, not who runs next.

## Appends go last

The gate now lets appends in only when the process has nothing else to run. That is what a kernel's idle priority does, and Go has no such thing. But it polls the network only when its run queues are empty, or every 10 ms.
So the gate's keeper writes to a pipe and waits to read it. To tell the two cases apart it then asks the runtime how many goroutines are runnable.

| | mean acks, thousands a second | of those, read | the worst 5 s | reconnections |
|---|--:|--:|--:|--:|
| before | 6.9 | 4.7 | 0.05 | 1,222 |
| appends go last, 2 ms at a time | 24.2 | 24.1 | 18.6 | 7 |

Nothing else changed between those rows but the throttle. The window never shrank, and its target stayed at 0.5 s, so we did not need the prototype's held target, nor its second poller.

| choice | why |
|---|---|
| The poller still reads the first 8 KiB of every ready connection. | Only then is it known to be an append. Java sends Metadata on the same connection. |
| A connection that waits has no goroutine, and a buffer no larger than what it has read. | Thousands wait. |
| A wait ends anyway after 10 ms of each processor's time. | Readers that are catching up could otherwise starve appends. It goes by processor time, since under a quota 10 ms of the clock may have none. |
| A turn is for up to five requests. | See the throttle, below. |
| With nobody waiting, 16 slices get in before anyone has to. | See the next section. |

Not tried: `runtime.Gosched` in place of the pipe. A goroutine that yields goes to the global queue, which the scheduler takes before it polls the network, so it would pass every fetch.

## A node that is only busy

The first version made a busy node worse. One node of two cores took 45,000 one-event requests a second from 4,000 producers, in turn with the commit before:

    make bench WORKLOAD=cpu-requests SET='cluster.nodes=1 cluster.cores=2 light.producers=4000 rate=45000 duration=6s warmup=4s ramp=2s late_groups=[]'

| | ack p99, ms | events a core-second |
|---|---|---|
| before | 252, 315, 224 | 28,000, 30,800, 30,900 |
| the first version | **902, 853, 821**, and some failed | 24,500, 23,900, 24,200 |
| before, on a busier machine | 533, 907 | 27,500, 28,200 |
| now, in turn with those | 265, 384 | 28,400, 27,200 |

We read the cause from the code and did not profile it. A few milliseconds without a spare moment began a queue. A turn then cost up to five more system calls and a goroutine, which used up the node's slack, so the queue stayed.
We made two changes at once, and do not know each one's part: the burst of 16 slices, and a turn that reads again only if the poller has seen more come.

The burst had a fault of its own, which the simulator found in five of its first 75 seeds. A flood of few, large requests has lulls when its clients are all paused, and each lull let in a burst that other work then waited behind. Now there is none until the throttle's level is back at 0.

## The throttle

Three rules of the gate's gave way to one: a client is asked to pause only while the queue takes over half of its own stated timeout. The pauses that end a connection or a node go through the same function.
With clients that give up after 1.25 s:

| | mean acks | of those, read | the worst 5 s | reconnections |
|---|--:|--:|--:|--:|
| four times the queue's wait, up to 3 s | 22.2 | 18.5 | 12.3 | 28,315 |
| a level that rises while the queue lasts, up to 10 s | 22.5 | 18.8 | 12.6 | 24,713 |
| that, and a turn serves the connection's five requests | 28.4 | 28.4 | 18.8 | 18,719 |

Longer pauses did nothing by themselves, which we had not expected. A client heard its pause with its first reply, but its other four requests went to the back of the queue and timed out. franz-go forgets a pause with its connection.

In all three runs the generator had filled its four cores with sending again, for about 18 s. Only a client that has been served can hear of a pause, so those that keep timing out cannot be reached.

**Patient clients need next to none.** After 8 s at 60,000 events/s, the backlog was gone without one timeout, but the level had reached 10 s, and ack p99 stayed high for 15 s more. So the level now rises by how late the queue is as a part of the client's patience.

We thought of reserving each client a time to come back at. It needs to know how much the client will bring, which is wrong by the whole backlog once a flood ends, and then the node would stand idle.

## The processors that a node has

"Busy" was a quarter of GOMAXPROCS, so a full node with a smaller quota passed for starved. It is now a quarter of the least of GOMAXPROCS, any quota above the process, and in a pod its request.
A weight is read back by Kubernetes' linear conversion. No Kubernetes was run: the test has made-up cgroup files. A node under a quota of less than a sixteenth of a core still counts as starved.

A wait at the gate also counts as being busy, and as part of an append's time, up to a second. Otherwise a full member would no longer look late, and would keep clients that its mates could serve.

## The ledger

`admission.Ledger` starts from what the last collection found live, and adds what its accounts have been charged since. The tail gives way to that sum, and when the tail is at its least each account is held to a quarter of its ceiling.
Forwarded appends, seeks, lookups and loads of lanes have accounts, in place of three semaphores that knew nothing of each other.

**Clients' requests and connections are only listed there.** Their shares, rooms, tabs and bets each keep a stalled or slow crowd from shutting others out, which an account that serves in order does not do. We left them, and they shrink only when the runtime is over its limit.

**99,000 partitions on nodes of 256 MiB.** We had expected copies that come and go, and some were: in 40 s a node allocated 3.3 GB, of which 1.5 were lists grown by `append`, and a map that each round of spills built anew.
But at the peak, most of the heap was states that stay: three whole and three bare, of 10 to 27 MB each. A table with one producer had room for four.

The garbage is gone, tables begin with one row, and decoding is charged to the account for loads. **That is not enough:** after a kill and a cold start, peaks of 283 to 338 MiB remain. The states that stay are not charged, and nothing refuses a node a lane that it has no room for. [wide-lanes.md](wide-lanes.md) goes on from here.

## Where it stands

These are single runs, on cores of their own of a machine whose other cores were full. Rates are in thousands of events a second that were both acknowledged and read.

| | the best 5 s | the worst 5 s | kept | after the first 3 s | the flood's mean |
|---|--:|--:|--:|--:|--:|
| stock clients, at 5b3c11be | 17.2 | 0.05 | 0% | 0% | 4.7 |
| stock clients, with the burst | 52.1 | 24.9 | **48%** | **58%** | 38.8 |
| stock clients, at 7c86c03b | 51.1 | 30.3 | **59%** | **78%** | 42.1 |
| clients that give up after 1.25 s, at 7c86c03b | 26.2 | 8.2 | **31%** | **31%** | 16.8 |

The last two rows have other changes too. In them and the second, no lane changed hands, no node was unfit, and none took over 450 MiB. Stock clients' readers were never more than half a second's events behind.
Three runs on a separate machine, which waited long for its processors, kept 18, 48 and 32% with stock clients against 0, 7 and 11% before, and 2, 17 and 18% with the others against 0, 6 and 5%.

**With stock clients the worst five seconds are the first, and the nodes are fully busy in them.** A producer sends each partition an event every five seconds, so at first every batch has one event, and costs about 30 µs. Later a batch has several.
The best rate is therefore one that a cluster reaches only with a long backlog. Under a load that rises slowly, the same nodes fall behind at about 14,000 events/s, half of what the flood's first seconds carry. To keep 80%, a batch of one event must get cheaper. No order of admission does that.

**With short timeouts the generator is the limit.** It fills its four cores with sending again, and its readers fall several seconds behind. A throttle that rose seven times as fast had one run, while the machine was too crowded to tell anything.

| also tried, once unless it says otherwise | |
|---|---|
| the same nodes after the store has hung for 10 s, under 12,000 events/s | No node was judged slow, and no lane moved. The rush kept 67%. |
| `overload-kill --role requests --best 40000` | 97%, from 3 s after the kill. The run ended before it could show a recovery. |
| recovery after 8 s at 60,000 events/s | **Missed.** With a second's backlog left the nodes had time to spare for 7 s and more, while paused clients came back. The oldest request is one that the newest have passed, so it drives the level up even for patient clients. |
| `overload-outage --door` | It runs. Its figures were the crowded machine's. |
| `overload-stock --role links --best 50000 --times 2`, twice each | 96 and 89% before, and 93 and 92% with the queue. **At 7c86c03b, 36 and 28%.** That build has three lanes on the five nodes, and puts several copies of each flush. We have not bisected it. One run each on a crowded machine gave 45% at d7c7a3dd, 51% with a lane a node, and 58% with no copies, so neither alone explains it. |

Not run: ten times the capacity, a storm of handshakes, a quiet cluster's sudden load, and the other loads through a door. All have scenarios.
