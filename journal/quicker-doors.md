# Quicker and cheaper doors

Through doors, `checkout-churn` had an ack p99 of 321 to 376 ms, against 170 with no failure. Doors reset a silent node's clients after about 425 ms, and took more processor time than the nodes.

## A connection that is sent away

After a failure, a door has the displaced clients moved back to their crews, and a node that stops sends all its clients away. The node ended each connection at a quiet moment, with a FIN.
franz-go reads no connection that has no request in flight. So it wrote its next append to the dead one, read the end of the stream, and backed off for 200 to 300 ms (`sink.go`, `maybeBackoff`).

After a reset that write fails with no byte sent, and franz-go dials again at once (`broker.go`, `handleReq`). Java and librdkafka notice either ending at once. So a quiet idempotent producer of these three now gets a reset.
An ack that the reset overtakes costs it a retry, as in any failure. `TestAQuietProducerLosesNoRequestWhenItsNodeStopsBehindADoor` shows the difference.

**At first we reset all such connections, and that was wrong.** At a quarter of Kestrel, doors then ended 400 to 700 connections a second for minutes, at the crews of the lanes that had lost partitions.
A node also ends a connection whose map is from before a move, so that the client asks for Metadata. franz-go asks only while it backs off. After a reset it came back to the same broker, and was sent away again 5 to 10 s later.
Such a connection gets a FIN again. In `TestProducersBehindADoorSettleAfterASplit`, four producers had 49 connections ended in the second half minute after a split, and then had none. [Since then](calmer-doors.md) it is nudged instead.

## A silent node

A door waited for 300 ms of silence even when the cluster had lost the node. It now waits for one missed ping, which is 150 ms and the node's longest recent round trip. So the cluster's own verdict sets the time.
A needless reset still takes both: the node's peers have given it up, and it has sent the door nothing, neither an answer nor a byte for a client.

The cluster now [loses a punctual node in 250 ms](suspicion.md). On machines whose hosts stole processor time, at a quarter of Kestrel, three faults' resets came after 340 to 410 ms. In a run of `make chaos-doors`, three came after about 270 to 410.
So the aim of 300 ms is missed on a busy host, where the cluster waits longer on purpose.

Without the cluster's word the door still waits 700 ms. More pings would shorten that, but each of 360 doors would send them to each node.

What is left of a client's way is its own. franz-go backs off for 200 to 300 ms if it had a request at the silent node, dials, and sends one request. It sends more only after that one's ack.
So a member's freeze costs about the reset, 250 ms and one ack. An owner's costs the longer of that and the takeover. A door cannot send the request again itself, since the TLS session ends with the node.

## A crowd of handshakes

At a quarter of Kestrel, a member with 4,900 TLS connections froze, and doors led all of them to the one other member of its crew. Acks took up to 4 s, while twenty nodes used under a core each.
Two later faults sent 2,000 and 3,000 connections to one node, and the p99 of acks reached 1.3 and 2 s. We infer that the handshakes queued, since the wait followed their number. No profile was taken then.

A door now counts the new clients that each node has yet to answer. If there are 16, and the first has waited 20 ms more than a round trip, later ones go to the rest of the crew, and then to other crews.
Those forward their appends, and the door's review brings them back over the next 20 s. If all nodes have queues, nothing changes.

| option | |
|---|---|
| Give a node only so many new clients a second. | The right figure depends on the number of doors, which none of them knows. |
| Have the node report its queue. | The crowd has come by the next ping. |
| Spill to owners and reserves too, which have no clients. | Their handshakes would delay puts and takeovers. |
| **Go by the door's own unanswered clients.** | Chosen. |

With 400 handshakes in 250 ms at one broker, three nodes and an RSA key of 3,072 bits, the median wait was 0.34, 0.46 and 0.36 s, against 0.96, 0.91 and 1.06 s before. The longest was 1.2 to 1.4 s, against 1.8 to 2.3.
The doors took turns, on eight shared cores. On four crowded ones the medians were 1.1 to 1.5 s, against 1.5 to 2.1.
A door cannot tell a reader from a producer, so a reader that arrives in a crowd may be served by another crew for a while, or refused once. It has not been tried on many machines.

## The relay

On that load each of four doors had eight loops, with about 1,000 requests a second each. Every event woke a thread in Go's poller, which woke another to run the loop.
[The relay's first figures](door-relay.md) had shown that a quiet relay costs twice as much a request, and we had chosen by those of a busy one.

Now one goroutine blocks in an epoll that has all the loops. While events are frequent it serves them in rounds, 500 µs apart, so that they gather and wake nobody.
A loop gets a goroutine of its own, until it is empty, if a round has no time left for it or it has a large transfer.

These are two runs each of `test/relays`, in turn, with 2,000 connections. The door had six cores of a shared virtual machine.

| | µs a request, at 1,000/s | at 7,500/s | at 40,000/s | at 100,000/s | median round trip at 7,500/s, ms | GB/s |
|---|---|---|---|---|---|---|
| before, four runs | 90-108 | 62-73 | 47-51 | 34-35 | 0.17-0.26 | 9.3-10.2 |
| rounds of 250 µs, always | 111-130 | 39-43 | 25-26 | | 0.65-0.70 | 7.7-7.9 |
| rounds of 500 µs, only when busy | 100-109 | 36-39 | 24 | 23-25 | 1.2 | 6.2 |
| **that, and a helper for each large transfer** | | 33-35 | 23-24 | 22-23 | 1.2 | 8.9-9.5 |

So a busy door adds 1 ms to an ack, and a quiet one no more than before. About 22 µs is the four system calls, with the loopback's receiving.

| not built | |
|---|---|
| Fill one loop before opening the next. | Load arrives after the connections do, so pairs would have to move between loops. |
| Rounds of 1 ms. | By arithmetic that saves 5 µs more at 7,500 a second, and doubles the delay. |
| io_uring | An earlier measurement found it no cheaper than epoll for such requests. |

## What it measured

An outside rig ran `checkout-churn` through four doors on a quiet 32-core machine: 2,000 franz-go producers, 30,000 events a second, and six nodes, of which one is killed, one frozen, one stopped and one cut off.
The two builds took turns, and differ only in the three changes above. In both the cluster still took 400 ms to lose a node, so the resets came as late as before.
In the runs with \*, the machine's processors waited 63 and 131 s for the host's, and in the others 21 s at most.

| | ack p99, ms | p99.9 | longest | cores used by the doors |
|---|---|---|---|---|
| before | 515\*, 469, 381 | 1,382\*, 1,142, 1,091 | 1,782\*, 1,374, 1,340 | 3.7\*, 3.7, 3.7 |
| after | 309, 346, 545\* | 957, 1,080, 1,173\* | 1,195, 1,401, 1,585\* | 2.2, 2.0, 2.3\* |

The gain in processor time is the relay's, and is well outside the spread. The p99s overlap, so they show no sure gain. In them the takeovers outweigh the moves.
By itself, the reset took franz-go's longest ack at a member's stop from 0.42 s to 0.19 s, which is what it has with no failure. That is one run each of `driftlog-chaos stock --only stop`. Java and librdkafka were as before.

The doors are still above their roofline. By the table above, this load's requests, fetches and rounds come to about 1.3 cores. The rest was not profiled. That rig has a bridge and a packet filter, whose work is charged to whoever sends.

## Late deliveries behind doors

The fault run excused a late delivery behind a door for the same causes as a direct one, though a door is there to end them. A group with no direct member now has only one excuse: that no node could read the store.
In a run of seed 3601 without the features, 22% of all partition-seconds had been excused. Now the groups behind doors have 0%, and the others 31%.
In a whole `make chaos-doors`, no node's fault alone made an event over 2 s late behind the doors. A frozen door did, and so did librdkafka's wait to dial after three door failures in 5 s, for up to 6.1 s.
That run reports this promise, and is not decided by it.

## Two loose ends

**A rolling restart fails a few events of librdkafka with `retries=0`, behind two doors.** It showed in two of four runs on shared cores, with one and two events, as `_TRANSPORT`.
That client ignores a pause, and sends a request every 3 ms, so a quiet moment may be shorter than the way through two relays. A direct one is told of another leader and stops sending, and a door's has no other.
Holding its refusals and giving them all at once would silence only the partitions that had a batch among them. So that was not built, and [the guarantees](../docs/guarantees.md) have the exception.

**librdkafka 2.4 to 2.7 takes a new leader only with a higher leader epoch,** which a door never gives. After a split, a node would have sent such a client away every 5 to 10 s, for as long as it ran.
It is now left where it is, and its appends are forwarded. `TestAfterAMoveOnlyAProducerThatWouldChangeBrokersIsNudged` has the node's side. The real client was not tried on a split.
