# TLS on the poller, and many records to a system call

## The problem

With TLS to clients and HTTPS to the store, nodes used 1.69 times the processor of plain text on `swarm`, and 1.55 times on `fan-out`. The target is 1.25.

On `swarm` the cipher was 3% of the profile. The cost was that a TLS connection could not use [the poller](connections.md): it had a goroutine that was woken for each
request, and started another for each reply. On `fan-out`, crypto/tls made a system call for each record of 16 KiB, to readers, to peers and to the store.
The store's requests were not at fault: their bodies are neither hashed nor signed, and their connections are kept. Nor is the choice of cipher, which is AES-128-GCM.

## Options

| way | |
|---|---|
| the kernel's TLS | crypto/tls gives no keys away but through its log for debugging, and we would have to handle changes of key and alerts ourselves. Not tried. |
| a library in C | The binary has no cgo. |
| **crypto/tls over a connection that never waits** | Chosen. |

crypto/tls can go on after a read that has timed out, even in the middle of a record. So once the handshake is over, the connection below it says "timed out" whenever the socket
is empty, and the poller parks it like any other ([socket_tls_linux.go](../internal/kafka/transport/socket_tls_linux.go)). A handshake cannot be taken up again, so that still has a goroutine.

A write cannot be taken up again either, so the connection below takes every record, and sends them together. What the kernel has no room for is kept, on the connection's [tab](paying-for-connections.md),
and the bytes are reported as sent only when their records have gone. So a slow reader is treated exactly as one without TLS is.

Connections to peers and to the store may wait, and need only the gathering ([tlsio](../internal/tlsio/tlsio.go)).

## Figures

Two nodes of each kind ran side by side, [as for 0.1](against-01.md#how-to-see-a-few-percent). The figures are the nodes' cores.

| | plain text | TLS | ratio in each round | ack p99 with TLS against without, ms |
|---|---|---|---|---|
| `swarm` | 0.91, 0.89, 0.78 | 1.07, 1.06, 0.93 | 1.18, 1.19, 1.20 | 177, 177, 175 against 176, 175, 174 |
| `fan-out` | 0.91, 0.81, 0.75 | 1.12, 1.00, 0.94 | 1.24, 1.24, **1.26** | 213, 212, 209 against 213, 205, 213 |

A crew gains too: `hot-partition` with 1,000 producers, no linger and TLS took 1.56 cores, beside 1.99 for the build before. That is one run.

**62 KiB at a time, and not 64.** With TLS's own bytes, 64 KiB are a little more than the kernel's largest packet, so each write made two. In one run of `fan-out` with TLS, writes of 62, 64 and 248 KiB took 1.12, 1.21 and 1.14 cores.

## The floor

`fan-out` is at the target, and near what crypto/tls allows. Its nodes encrypt or decrypt each event 15 times: from the producer, to twelve groups, and twice to the store. That was 560 MB/s, and Go's AES-GCM does 5.4 GB/s on this machine when
its data is in the cache. So the cipher alone is 0.10 cores on 0.81, or 1.13 times. The rest is copies: a reply's small pieces are joined into records, crypto/tls copies each record, and we gather them.
With more groups the ratio rises further.

**Handshakes are not cheaper.** In the first five seconds of `swarm`, in which producers connect to every node, ack p99 is 295 to 429 ms with TLS, and about 220 without.
