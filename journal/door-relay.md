# How a door moves bytes, and judges nodes

## The problem

Every request and every fetched byte crosses a door, so its cost is added to the whole bill, and its delay to every ack. A prototype used HAProxy. That ends connections with a FIN,
knows no crews, and took 41 µs a request and 0.84 core-seconds a GB. Our own relay had to cost no more, with two descriptors a connection.

## The roofline

An earlier measurement on this kind of machine gave 16 to 19 µs to read a 1 KB request and answer it over loopback, 93% of it in the kernel, and 0.3 to 0.5 core-seconds to send a GB.
A relay reads and writes each request and each answer, so it does that twice: **32 to 38 µs a request.** With splice it copies nothing, and pays about for the sending alone: **0.3 to 0.5 core-seconds a GB.**

## What was tried

`test/relays` plays 4,000 clients and a node on four cores, and the relay has four others. Requests have 1,100 bytes and answers 60, and are evenly spaced. For the GB, 16 clients fetch 1 MiB at a time.
The variants took turns. The ranges are over all runs of the later, quieter sets, three to six of each. Other work shared the virtual machine.

| | µs a request, at 4,000/s | at 40,000/s | median round trip at 40,000/s, µs | core-seconds a GB | GB/s | KB a connection | µs a new one |
|---|---|---|---|---|---|---|---|
| no relay | | | 52-66 | | 9-13 | | |
| two goroutines a pair, with pooled buffers | 93-110 | 49-50 | 274-307 | 0.63-0.67 | 5.5-6.2 | 8.1-8.3 | 364-422 |
| 2 loops that block in `epoll_wait`, splice | 48-71 | 28-32 | 168-192 | 0.36-0.41 | 5.0-5.7 | 1.0-1.3 | 293-344 |
| 4 such loops | 104-114 | 38-39 | 154-165 | 0.41-0.42 | 7.3-7.6 | 1.0-1.3 | 347-394 |
| **4 loops that wait in Go's poller, splice** | 67-82 | 36-42 | 240-295 | 0.36-0.43 | 6.3-8.0 | 0.9-1.3 | 306-413 |
| HAProxy 2.6, 4 threads | 55-67 | 35-42 | 147-183 | 0.45-0.62 | 5.9-7.9 | 3.5 | 210-278 |

HAProxy with `option splice-auto` took 0.49 and 0.53 core-seconds a GB in two runs. Every variant's p99 was between 0.4 and 2 ms at 40,000 a second, and no order held from one run to the next.

An earlier set of two runs, on a much busier machine, changed one thing at a time from the two blocking loops. Those then took 31 to 34 µs at 40,000 a second, and 0.43 to 0.44 core-seconds a GB.

| change | what it gave |
|---|---|
| No splice, and reads of 256 KiB | 0.46 to 0.48 core-seconds a GB. So splice gains only 5 to 10% on loopback. We had expected a half. It was not measured on a real network card. |
| One loop | 26 to 28 µs a request, but it could not keep up, and the median was 44 to 108 ms. |
| A sleep of 100 µs after each round, to gather events | No gain in processor time, and 0.4 ms or more on the median. |
| Waiting in Go's poller | 35 to 36 µs a request. |

## The choice

Linux gets the fourth row. It is at the roofline for requests and for bytes, and uses all its cores. It is no cheaper than HAProxy for a request, and adds 0.1 ms more.

Two blocking loops cost a quarter less, because each finds more to do when it wakes. But they leave half of the cores unused, so a door with two cores would top out at one loop's 37,000 requests a second.
Four blocking loops hold all of Go's processors. That costs the most when the door is quiet, and the watches, whose lateness can reset clients, would have to wait for the runtime to take one back.
[A later design](quicker-doors.md#the-relay) has both gains, and has replaced this one.

The goroutines stay for other systems, since `driftlog dev` runs on a Mac. The build tag `portable` selects them on Linux, and the same tests pass.

Other things that shaped the relay:

- **One pipe for each loop.** A pipe for each blocked connection would double its descriptors. What the other side does not take is read back out of the pipe, and that side is then copied in pieces of 32 KiB until it keeps up again.
- **A socket gives its error once.** If a write takes the ECONNRESET, the next read returns 0, and a plain `io.Copy` in each direction passes a reset on as a FIN.
- **EPIPE from a client is no failure.** A producer with `acks=0` writes and closes. An answer to its earlier request then draws a reset, while its events may still be on their way to the node.
- **A stopping door holds a client back only once an answer has come for it.** To stop reading at once would lose the events of a producer that awaits no answers.

## Judging

Silence is counted in ticks, and only while another node answers on time. That one rule covers the door's own pause, and the loss of its own link: when the link comes back, TCP revives the watches at different times,
and by the wall clock all but the first would look dead.

At first a node's patience grew only with its own recent round trips. In a test in virtual time, six slow nodes stalled 300 times for up to 1.2 s, and 7 stalls ended in resets: each node had forgotten its last stall by the next.
Taking the larger of its own round trip and the median node's left none.

Fault runs with stock clients found two faults when `--nodes` was a balancer, such as a Kubernetes Service:

- Some clients were seated on the balancer's address, because its watch had reached a good node. They landed on another, whose freeze then reset nothing. An address that is not its node's own is now a last resort.
- With all old nodes frozen and still listed, acks came back 11 to 13 s late: the one watch took 3 s to give up on each. While no node answers, the door now also asks a seed for a view on a new connection every 100 ms.

Go's resolver does not look at `/etc/hosts` again for five seconds, which would be most of the time to find replaced nodes. The door reads that file itself as well.

Following [the how-to](../docs/doors.md#connect-a-remote-site) in network namespaces found that `driftlog status` waited 30 s through a door on a cluster with no topic. A door's clients list every shard, and none has an owner before the first lane.

## Stopping, and limits

While no door listens, clients are refused and back off. In one run, a lone door that was away for 2 s delayed franz-go's acks by up to 8 s. So start its successor as soon as you have sent SIGTERM, or run two.

On SIGTERM a door closes its ports at once, so that its successor can start. It lets answers in flight arrive, ends each connection, and exits within 2 s.
It cannot see requests inside TLS, so it takes a connection to be quiet once the node has spoken last and the client has sent nothing for 0.3 s. After 1.5 s it resets the rest.
A producer without idempotence may store an event twice if its answer takes over 1.5 s, or over 0.3 s with several requests in flight. If a door is killed, all its clients get resets.

A connection takes two open files. At `--max-connections` the door makes room by closing the connection that has been idle longest. It must have been idle for 3.5 s, with the node the last to speak.
If there is no such connection, the new client is reset, `driftlog_door_refused_total{reason="full"}` rises, and the log says so.

Lanes share only as far as leaves each client four leaders, and those that are left over make a fifth at some brokers. Doors behind one name need the same value.
Consumers work through such a door, but each node that serves them then follows four lanes, and owners send four times as much. Keep them on a door without the flag.

A door serves one cluster, the first that answers it. It gives no clients to nodes of another, and logs a warning. To move a door to another running cluster, restart it.

## What the finished door costs

| on four cores, over loopback | `driftlog door` | HAProxy 2.6 |
|---|---|---|
| a 1 KB request and its answer, at 40,000 a second | 36 to 42 µs of processor time | 35 to 42 µs |
| what that adds to the median round trip | 0.2 ms | 0.1 ms |
| a GB of fetches | 0.36 to 0.43 core-seconds | 0.45 to 0.62 |
| a new connection | 0.3 to 0.4 ms | 0.2 to 0.3 ms |
| an open connection, apart from the kernel's two sockets | 1 KB | 3.5 KB |

These are three to six runs each of `go run ./test/relays`, with 4,000 connections, on an AMD EPYC virtual machine.
