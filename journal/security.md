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

## The rules as built

| a node that has | |
|---|---|
| no security flags | does not start, and says why |
| no TLS, where the cluster has it | does not start |
| a way to log in that the cluster lacks: passwords, certificates or tokens | does not start |
| other `--super-users` | starts, warns, and uses the cluster's |
| stricter flags, other mechanisms for passwords, or no `--http-tls` | starts |
| **another client CA or OIDC provider** | starts, and trusts it. They are not recorded, so that you can replace them |

After `off`, nodes without flags may start again. Nodes that have the flags go on enforcing them, and the next of those to start secures
the cluster anew. So take the flags out of your deployment first.

**Securing a running cluster stops its open nodes.** Each closes its clients' connections, hands its lanes over, and then fails `/readyz`
until you restart it. So start enough secured nodes at once to carry the load. An open node hears from its peers at once, or from the bucket
within five seconds, and until then serves events as before. One that can do neither is in doubt within 17 s. One that was paused reads the catalog first, if it can.
It can change no user, ACL or topic from the moment that the cluster is secured.

What a client may not describe is left out of listings and of pattern subscriptions. Asking for it by name gets the same
answer whether or not it exists. HTTP takes the same users, by Basic authentication, a bearer token or a certificate. `/healthz` and `/readyz` are open.
A node that has not yet read the cluster's security, or does not meet it, shows one metric to anyone, `driftlog_not_serving_seconds`, and no other.

**Changes reach open connections.** A request to a node returns once every node that is ready has the change, or after ten seconds at most if
one cannot be told. A node that was frozen meanwhile serves nothing until it has read the catalog.
A change made with `--store` takes about two seconds. The next request is then judged anew, and so is a fetch
that was already waiting. A second later, connections whose password was deleted or replaced are closed, as are those whose
certificate has expired. So to rotate a password with no gap, move to a second user.

Earlier builds put the parts in an order of their own, with the common name first. A denial in that spelling still holds, in any cluster.
In a cluster that an earlier build secured, so do grants and super users, unless that spelling left out a second common name or serial number.
There, two subjects that differ only in their order share such rights, and nodes warn of it. Write the grants and super users as above, and then run
`driftlog security set --exact-subjects`.

With both `--sasl` and `--tls-client-ca`, either will do, and a password counts over a certificate. SASL must then come before any request but ApiVersions. A denial that could match nobody is refused.

### A node in doubt

A node looks for the end of the catalog every two seconds. When the store is late with that, the node also has its peers look. If it has found the end neither way
for 17 s, it cannot know who has been shut out, or whether the cluster has been secured. Until it finds the end again:

- It fails `/readyz`, and the console shows no events.
- Appends, fetches, commits and other changes to partitions, groups and transactions get errors that clients retry.
- If it authenticates clients, it resets the connection of any other request, and of a login that fails. The console answers 503, and `/metrics` leaves out lag.
- It still takes logins by the passwords that it knows, and answers heartbeats, Metadata and FindCoordinator, so that clients find other nodes.

An outage of the store puts all nodes in doubt. A store whose reads take 12 s puts none there, except that a new slot in the catalog takes two reads, and so may if they take over 7 s.
A change that is still waiting for the store when its client loses a right is refused, and judged anew when the client tries again.

### Passwords

`driftlog user set` gives a user a credential for each SCRAM mechanism. Kafka's tools replace or delete one, and leave the other as it was.
So for PLAIN and HTTP a password must fit the user's credential of every SCRAM mechanism in `--sasl`. If `--sasl` has only `plain`, it must fit all that the user has.

If nodes offer one SCRAM mechanism, change that one. Otherwise change both, or use `driftlog user set` and `driftlog user delete`, which do.
While the two differ, each password logs in by its own mechanism, as in Kafka, and neither by PLAIN or HTTP. A user exists until its last credential in force is deleted.

### Strangers

Until it has logged in, a connection may send frames of 4 KiB or a token of 16, has ten seconds, and gets one guess. Hashing for PLAIN and Basic
takes at most a quarter of the cores, and a password that was right once is not hashed again. An unknown user gets a made-up salt
and the same error as a wrong password. Failed logins are in the audit log. They are also logged with the address and never the name, and counted in
`driftlog_kafka_dropped_connections_total` if they were at the Kafka port.

After 100 wrong passwords for one user from one address, a node checks ten a second for that pair, right or wrong. A login that would wait over 5 s has its connection closed,
or gets a 503, so clients try again. Behind a proxy all clients have one address, and a guesser can keep that user from logging in for as long as it guesses, and up to 45 s more.
Open Kafka connections are not affected, but each request over HTTP is a login.

Whoever can reach `--door-listen` may watch it as a door does, with no login or TLS. That tells the cluster's id, and nodes' ids, zones, door addresses and crews, but nothing of topics or users. A watcher can also list itself in `driftlog status`.
A node answers 1,024 watches. Past that it ends one of the address that has the most, and a door in `--door-trusted` always gets in. A silent connection there has 2 s, or 25 ms once 256 others have come after it.

Without authentication, a console on loopback answers only to `localhost`, an IP address or the node's own name, so that another site's page cannot read it by DNS rebinding.

Nodes always talk to each other over TLS 1.3, with a key that comes from a secret in the bucket. A caller at the peer port has one second and 8 KiB to prove that it has the key.
A node keeps 512 such callers, and then hangs up on the oldest, so a crowd there does not keep peers waiting.

### Smaller limits

- Use an ECDSA certificate (P-256). A handshake with an RSA-2048 one costs a node several times as much, which shows when thousands of clients connect at once.
  Handshakes take turns on half of a node's cores, so such a crowd waits, and the clients that are already there keep the other half.
- A client can resume its TLS session at the node that began it, until that node restarts. Its certificate is checked again then, against the CAs that are trusted by that time.
- Salts made by Kafka's tools are printable and made-up ones are not, so a prober can tell that such a user exists.
- TLS costs 20 KB a connection, and a node takes only as many as fit a fifth of its heap: 18,000 at `--memory 2GiB`.
  With requests of one event it about doubles a node's CPU.
