# Connections are served in rounds, from our own epoll

**Problem.** Most of Kestrel's requests hold one event, and the target for a whole node is 35,000 of them per core-second:
28 µs each. Plain Go with a goroutine per connection has a floor of 17-22 µs, but that was not measured at the load
that matters: well under saturation, where a thread goes to sleep and is woken again for nearly every request.

**Measurement.** `GOMAXPROCS=2 go test -run '^$' -bench Server/swarm -benchtime 1x ./internal/kafka/api`. Another process sends
15,000 requests of 1 KB a second, at random times, over 4,000 loopback connections. The backend only acknowledges, in a row,
every 23 ms. The figure is the server process's user and system time. Three runs each, in turn, on a 32-core VM that other
work kept at a load of about 26. Variants other than the first and the one chosen were small patches, not kept.

| design | requests per core-second |
|---|---|
| a goroutine per connection, no buffer held, writes handed to a goroutine (`streamSocket`) | 21,400 - 22,700 |
| the same at its best: a 2 KB buffer held, one read, the reply written in place | 21,400 - 22,500 |
| own epoll, handling events as they come | 24,400 - 24,800 |
| **own epoll, a round every 1 ms** (`poller`) | **40,900 - 45,400** |
| every 2 ms | 41,100 - 45,500 |
| every 4 ms | 46,900 - 50,000 |
| every 1 ms, with raw system calls that bypass the scheduler | 41,900 - 46,000 |

**The gain is from the rounds, not from epoll.** Saving system calls and goroutines bought next to nothing; waking once for
fifteen requests doubled the rate. An append can do nothing before its lane's next flush, so the half millisecond that it
waits is small beside a put. 4 ms would gain a tenth more, for up to 4 ms on every request and on every refill of a socket.
Raw system calls were within the noise here, and [were adopted later](against-01.md).

What is left is mostly the kernel: in a profile, 1.15 of 2.42 s were the one `writev` per reply, which on loopback also
delivers the packet and wakes the client. Reading took 0.13 s, and decoding, validating and queueing 0.22 s. The path
allocates nothing (0.01 a request).

**How it stays one design.** The poller itself does only what cannot wait: a small, uncompressed produce to a known topic,
with memory free. For anything else it starts a goroutine on the ordinary blocking loop, which parks the connection again
when it is drained. Other systems run that loop alone on a `streamSocket`, as TLS did [at first](tls.md).
The tests of connections run on both.

**Traps.**
- A `net.Conn` stays in the runtime's epoll even if no goroutine reads it, so each packet would still wake a thread. The
  poller keeps a duplicate of the descriptor and closes the original.
- The first version blocked in `epoll_wait` when idle. With 15,000 connections and 100 requests a second that took 7% of a
  core. The likely cause is the runtime's monitor thread, which polls while a processor sits in a system call. Waiting in the
  runtime, on a one-shot epoll nested over the real one, made it 4-5%. `streamSocket` takes 3%.

**The other loads** (`-bench Server`; the range of two runs, at loads of 25 to 65, so they are pessimistic):

| | poller | `streamSocket` |
|---|---|---|
| heap and stack per idle connection, of 15,000 | 1.0 KB | 5.5 KB |
| 256 KB produce requests, core-seconds per GB | 1.0 - 1.2 | 0.8 - 0.9 |
| fetches of 64 x 7 KB, core-seconds per GB | 1.1 - 1.4 | 1.6 |

Large requests are *dearer* with the poller. We did not find out why; a guess is that their bytes have left the cache by the
time of their round.

**Whole nodes**, on the same busy machine (`make bench WORKLOAD=... SET='duration=15s rate=...'`):

| workload | measured | target |
|---|---|---|
| `cpu-requests`, 30,000/s | 33,500 per core-second at a load of 30; 30,300 at 65 | 35,000 |
| `cpu-batches`, 100,000/s | 4.0 and 3.7 core-seconds per GB | 4 |
| `cpu-reads`, 20,000/s | 1.7 and 1.9 core-seconds per GB read, appends included | 1 |

At that rate a fetch finds only a few KB in each partition, so the work per partition counts: of the last profile's 2.48 s,
0.68 s were `Lane.Read`, 0.61 s `writev` and about 0.4 s the rest of the fetch. Pooling a fetch's arrays cut its allocations
from 88 to 20, and made no difference that could be seen through the noise.
