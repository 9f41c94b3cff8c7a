# Relays: other nodes serve a partition's readers

## The problem

Kestrel's hottest partition takes about 42 MB/s, and twelve groups make that 0.5 GB/s out of one
node. No move can help, since a partition is the least that moves. And every reader in another zone
pays for the same bytes again.

## What a relay gets, and how

Argued, not built: **relays read segments from the store.** A segment is committed only when its
owner says so, so they would need the owner's word anyway, and then wait a get (30-150 ms) for a
whole lane's bytes to serve one partition. **The owner pushes.** Then a relay that wakes from a pause
finds old messages in its socket, and cannot tell their age without a shared clock.

So the relay polls, on a connection of its own, and the owner holds a poll for up to 100 ms. The
relay's own clock says when it sent the last poll whose answer left nothing out, and it serves for
600 ms from then. Flow control comes free. A zombie owner is no new case: its relay is as late as a
reader of its own, until the relay's view shows a newer leader epoch.

A relay serves its own memory, and what is *only* in packs. The stretch between, which the owner has
in memory, goes back to the owner, so that a relay never makes a get for live data.

## Who is steered where

The owner decides alone, once a second, and states its appointments to the cluster, so every node's
Metadata lists them. It steers only to a relay that has polled in the last 400 ms and has the
reader's offset. A reader that comes straight back is served for 3 s.

Hashing readers over all nodes would be stateless, but each relay costs the owner a copy: with twelve
relays for twelve readers it gains nothing. So the owner looks for the lowest level that neither it nor
a relay need exceed. For 12 x 42 MB/s among nodes that send 170 each, that is six relays, 252 MB/s
at the owner and 254 at each, and nobody moves again in 1,000 s (`go test ./internal/relay -v`, a model).

`make bench WORKLOAD=hot-partition SET='duration=15s cluster.cores=0'`, one run each, on a busy machine:

| | to readers, by node, MB/s | due-to-read p99 | cores | gets/s a node |
|---|---|---|---|---|
| `--relay-above 0` | 122, 0, 0, 0, 0, 0 | 280 ms | 0.52 | 1.5-2.4 |
| relays | 0, 30, 30, 30, 30, 0, and the owner feeds four copies of 10 | 284 ms | 0.71 | 1.5-2.3 |

The owner's CPU hardly fell (0.28 to 0.26 cores): feeds are TLS, and its readers were not. Relays
relieve a node's network.

## Getting clients to come back

This was the hard part, and the first guess, that one error code sends every client back, was wrong.

| client | on NOT_LEADER from its relay | when its relay dies | known by |
|---|---|---|---|
| Java 3.9, 4.4; librdkafka; Sarama; aiokafka | returns | returns | `test/clients` |
| franz-go 1.22.4 | stays, unless the leader changed; but obeys a preferred replica beside the error | returns | its source, `test/e2e` |
| franz-go before | the same | stays for 30 minutes | its changelog |
| Java 2.8 | **read nothing more** until the test gave up, after 4 minutes | | `test/clients` |
| kafka-python 3.0 | never gets that far: it leaves after one fetch, when the relay names no replica | | node metrics |

So a relay sends the error *and* names the owner. OFFSET_OUT_OF_RANGE, which KIP-392 means for this,
resets a client whose lease has just run out, and is never sent. Other nodes name the owner too, since librdkafka
[can lose its way](librdkafka-deadlock.md#a-second-way-to-stop) back.

None of these clients needs a rack to follow, so steering by load reaches people who never asked
for it, and the first version would have stalled old Java consumers at each takeover. Now a node goes
by the name and version in ApiVersions: clients that are known to return are steered, those known to
stay never are, and the rest only if they name a rack. The cut-offs were not tested: Java 3.4 is where
KAFKA-14379 should have fixed it, and librdkafka 2.5 is only caution.

## Under faults

The slowest read after its ack, in four runs of `go test ./test/e2e -v -run 'Frozen|Outlives|Zone'`
(a 1-10 ms store, and a reader that gives up on a fetch after 1.2 s): 1.17 s with the relay frozen,
130 ms with the owner killed or frozen, 68 ms across moves.

`driftlog chaos --zones 3`, seeds 11 and 12, 304 takeovers: no event was lost, changed or skipped, and no
consumer reset. Its 2 s probe asks owners, not relays. Both runs broke "takeovers do not rebalance
groups": a franz-go member gave up dialling a coordinator that was gone. The first 95 s of seed 12
without zones did not, so we suspected relays. But [an hour without zones](long-fault-runs.md#the-first-hour) had the same rebalances, and after
the changes made there, twelve minutes with three zones [kept every promise](reviews.md#after-the-last-fixes).

## Racks that made groups rebalance

Zones had been through the fault run with franz-go alone. `driftlog chaos --secure --zones 2 --clients java,librdkafka --duration 2m
--seed 947668716` rebalanced Java's group 39 times in 73 takeovers. Its log gave the reason: a consumer with a `client.rack` rejoins whenever
the racks of a partition's replicas change (KIP-881). In Kafka that takes a reassignment. Here it is every takeover and every new relay.
librdkafka seemed immune, but only looks every five minutes. With `topic.metadata.refresh.interval.ms=2000` it rebalanced 7 times in 37 takeovers.

| option | why not, or why |
|---|---|
| List a replica in every zone for every partition | Built, and not kept: a five-minute fault run (seed 584951668) still rebalanced Java's group 9 times. The racks change when a zone's last node dies, or when two nodes disagree about that. |
| Tell nobody racks | Tools that read zones from Metadata lose them, ours too. |
| **Tell those two clients none** | They need none to follow an owner to a relay, and assigning by rack gains nothing when any zone can have a relay. They lose choosing partitions by rack. |

Hints about owners must leave out the rack too, since Java merges them into its metadata.
`TestAConsumerReadsInItsRackAndFindsItsWayBack` now counts assignments: without the change both Java versions rebalanced 7 times, and with it not in our runs.

### No rack is a rack too

Then it failed in CI: Java 3.9.2 rebalanced twice. Starved of CPU, it did so here as well, and its log said that the cached metadata had changed
from `[racks=[null], racks=[null], racks=[null]]` to `[racks=[null], NO_RACKS, racks=[null]]`. Java collects the racks of a partition's
replicas in a set, nulls included, and a partition with no owner had no replicas. Metadata waits up to 700 ms for a new owner, which
usually hides that. Kafka never shows it, since a partition keeps its replicas when it loses its leader.

Now such a partition lists the node that was asked, and still has no leader. Its last owner would be more like Kafka, but a node need not know one.
Waiting longer would only make it rarer, and no wait outlasts an outage of the store.

| runs in which the group rebalanced | before | after |
|---|--:|--:|
| That test, twelve clusters at once on eight cores: Java 3.9.2 | 12 of 30 | 0 of 30 |
| the same: Java 4.4, which ignores replicas that have no rack | 0 of 30 | 0 of 30 |
| Every node cut from the store for 6 s: Java 3.9.2 | 1 of 1 | 0 of 1 |
| the same: Java 4.4, librdkafka | 0 of 1 each | 0 of 1 each |

The command was six copies of `taskset -c 20-27 clients.test -test.run ReadsInItsRack/java -test.count 5`. `TestAPartitionWithNoOwnerStillHasAReplica` needs no luck.
By Java's source one way is left, with or without racks: a node that lost the store before it heard of a topic answers with an error, and the topic drops out of the client's metadata.
