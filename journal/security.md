# Security without a controller

Kafka keeps users and ACLs with its controller. We have none, and a target of 600,000 requests a second, each of which must be
authorised. All figures are from a 32-core machine that others were loading (load average 40 to 120), so trust ratios only roughly.

## Users and ACLs are catalog records

The catalog already gives one order, put-if-absent, and news to peers. A chain of their own would have needed all of that again.
Because the catalog needs no node, `driftlog user set --store` runs the very function that answers the admin API, and the first
admin needs no default password or start-up flag that holds a secret. The price is that catalog slots are never deleted, so neither
are old hashes. The policy is two copy-on-write trees, since maps would be copied for each of 40,000 users' slots at every start.

## A check is a cached bit

A session keeps up to 64 verdicts, and drops them when the policy's pointer changes. That one comparison is also the whole of
revocation: nothing has to find the connections that a change concerns. `go test ./internal/auth -run '^$' -bench . -cpu 4`, with
40,000 ACLs:

| | |
|---|---|
| a check, authentication off | 2 ns |
| a check, cached | 43 ns |
| a check, not cached (only that principal's ACLs are read) | 696 ns |
| hashing one password, 4,096 rounds of SHA-256 | 0.87 ms |
| 15,000 PLAIN logins of one user on a fresh node | 55 ms in all |

Hashing each of those logins would take 13 core-seconds, so a right password is remembered as a keyed digest, and those who queue
for the hasher look again when their turn comes. 15,000 *different* PLAIN users still cost the 13 seconds, on a quarter of the cores.
Whoever is not served in ten seconds is disconnected and not told "authentication failed", which clients take as final.

Checking only when a request starts is not enough in two places. A fetch can wait a minute, so it is checked again before its reply.
A KIP-848 pattern is matched by the coordinator, which may be a new owner that has never seen the member, so the names that the
member may see are stored in its record and refreshed by each heartbeat.

## What real clients found

- **kcat could not log in with SCRAM**, though Java, franz-go, kafka-python and a new librdkafka could. Debian's has librdkafka 2.0.2,
  which repeats its nonce in the last message. The proof covers the mistake, so the message cannot be mended before the SCRAM library
  sees it. That one form is checked by hand.
- **`ConfigCommand --describe` for a user failed**, because it first asks for quotas. DescribeClientQuotas now answers with none.
- **The first `driftlog chaos --secure` reported 96 commits that nobody made.** The fault was the tool's: its proxies learn what Java
  commits by reading the wire, and could not read TLS. They now decrypt and encrypt again, and the check is as it was. The second
  reported eight failed appends: the tool's bad link broke in mid-login with `net.Pipe`'s own error, which no socket gives and franz-go
  does not retry. It now breaks with EPIPE.

## What TLS costs

One node with `GOMAXPROCS=4`, one run each of
`driftlog bench -w swarm --set rate=15000 --set producers=4000 --set partitions=64 --set duration=10s --pids PID`:

| | cores | peak memory | ack p99 |
|---|---|---|---|
| off | 0.45 | 351 MiB | 176 ms |
| SCRAM and ACLs | 0.54 | 359 MiB | 207 ms |
| and TLS | 1.00 | 637 MiB | 185 ms |

The first step is more than 43 ns a request explains, and the machine's load was rising; it was not looked into. The second is real.
Go's TLS needs a goroutine for each connection, so it loses the poller and the writes straight from segments. With 8,035 connections
the node had 97 MB of heap and 69 MB of stacks, or 20 KB each. That would have broken `--memory`, so TLS now lowers the limit
on connections. Feeding TLS from the poller is the next thing to try.

## Under faults

`driftlog chaos --secure --duration 90s --seed 11 --clients java,librdkafka`, after the two repairs to the tool: 162,056 events
acknowledged through 76 takeovers, and all 25 promises kept. A probe must now log in before it can ask, so it cannot queue a request
at a node that is already paused; the plain run is the harder test of zombies.
