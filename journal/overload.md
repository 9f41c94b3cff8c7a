# Overload

The target: at twice the load that a cluster can carry, or when all clients reconnect at once, it keeps 80% of its best throughput,
and recovers within 10 s of clearing the backlog. **It is not met.** A flood of small requests now ends by itself. A flood of bytes still collapses.

    make scale SCENARIO="overload reconnect"

Each first raises the load until the cluster falls behind, and takes the best five seconds. Then it tries a new cluster.

## Too many requests

Three nodes share one core, and 4,000 producers with timeouts of 1 s send an event a request. At twice the best rate, acks fell to **none** within three seconds,
and were still near that 50 s after the load had fallen. The queue was longer than the timeout, so every answer came too late, and 7,000 reconnections a second took the core.

| what changed | acks a second in the flood, where the best was 15,000 |
|---|---|
| nothing | mostly 0 |
| Produce replies carry a throttle time while the node is short of processor | the same: no reply got out in time to carry it |
| the poller yields every 32 events, and new connections are admitted newest first | 0 to 46,000; it came and went |
| acks are not [spaced](ack-spacing.md) while throttling | about 24,000, and the backlog was gone 5 s after the flood |

- A client waits out a throttle (KIP-219) with no timeout running, and its events gather into fewer requests. Java and franz-go obey it, and the
  bench's light producers now do. librdkafka does not. A node with under 256 connections throttles nobody: their windows are back-pressure enough.
- An append waits for the processor a dozen times on its way to the store and back. So reading more requests must give way to finishing those that were read.
- In the order of arrival, each new connection got its turn just as its client gave up.

These rows are one run each, on a crowded machine.

## Where it stands

One run each, on eight cores with nothing else.

| limit | best, events/s | its worst 5 s | takeovers, spells | afterwards |
|---|---|---|---|---|
| `requests` | 31,800 | **31%** | 0, 0 | p99 was back 2 s after the backlog had cleared |
| `reconnect`, at 70% of that | 32,400 | **49%** | 0, 0 | the backlog cleared in 14 s. p99 was over 1 s before the break too |
| `bytes`: full batches, one core | 84,500 | **0%** | 0, **7** | it did not recover |
| `links`: 30 MB/s a node | 11,800 | **0%** | **1, 1** | it did not recover |
| the same with franz-go's stock timeouts | 11,900 | **0%** | **4, 4** | it was still clearing the backlog, in fits |

## What is left

- A client with a backlog sends requests of many megabytes. With the recommended timeout of 1.25 s none arrives in time, and each is sent again.
- On a full link, a pack gets one connection's share. It was undecided for over 10 s, and the owner then gave up its lane as stuck. We think that appends
  were waiting for that pack. Packs and flushes need to come before feeds and clients, which means reading less from clients.
- The throttle sees only this process's processor. It does not see a machine that is full in its kernel, or an owner that is.
