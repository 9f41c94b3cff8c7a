# Lanes follow demand alone

## The problem

On 28 small nodes with one starved owner, four lanes became nine, and each move filled more links. Three things that are not demand opened lanes or moved partitions: an owner's strain, a backlog, and a node's stop.
The starved owner itself kept its lane, since no neighbour could show twice its rate. And a new cluster moved partitions in its first seconds for no gain.

## A new cluster's moves were needless

Single runs of 20 s on a quiet 32-core machine, with 48e966d2 and its rating of cores as a variable. Nodes have two cores.

| | moves | ack p50 / p99, ms | the nodes' cores |
|---|---|--:|--:|
| `swarm` as it was | a split, and two more to even it | 253 / 1,020 (the generator was late) | 4.0 |
| with a rating that lets it keep two lanes, twice | none | 103 / 175 and 105 / 183 | 2.9, 3.1 |
| with four lanes from the start | none | 132 / 181 | 2.6 |
| `fan-out` as it was | two, in its 17th second | 173 / 329 | 5.7 |

`fan-out`'s p99 was about 225 ms in a second without a move, and over 600 in one with. On only four lanes its owners used under 0.8 of their two cores. The rating was set on owners with TLS and large crews.

| option | |
|---|---|
| Begin with a lane a node. | `checkout` then has a median of 130 ms and not 95, and merges two minutes later. |
| Rate a core higher. | [Tried before](one-sizing-rule.md#the-first-rule): Kestrel would merge, be overrun and split, again and again. |
| **Open lanes late, and merge them by the rating as before.** | Chosen. An owner that uses under 60% of its processors does not split below twice its rating. It does not pass partitions to a lighter lane for being over its rating until one and a half times. |

The empty lane is still opened, so a split that does come waits for nothing. The bound is there because spare processor says nothing of the link. At first both bounds were twice, and the hot lane of the small cluster then filled its link.

### Three nodes, and a late batch

An independent test has producers without idempotence, which each node sees at another address. It passed on 5d572859 and failed after [the join](joining-the-trees.md), and we had guessed at a move. **Nothing moved.**
Three new nodes began with two lanes, so one lane had a member, and a client's map goes by its address. Two nodes then named different leaders for one partition.

Three nodes now begin with three lanes, as on 5d572859, and the test passes. That is the better layout too, since the lane without a member gave its owner half of all clients.
**It does not cure `late-batch`.** Any cluster that has a crew shows it, and a quiet one has a crew after two minutes.

| not built | |
|---|---|
| Make maps from the client's id and its network, without the host. | All the pods of one network would share a map, and nodes of two releases would give one client two maps. |
| In a small crew, choose the node by the partition alone. | A hot partition would have one node again. |

## A backlog is no demand

A meter sees what is committed. A lane that has done 70% of its load for 20 s may commit 150% for the next 12, and the meter took that for its load.
It now keeps what a lane has failed to commit while its owner was late or full, and takes that out of any surplus. A new owner begins with the last owner's load, and 3 s of it owed. A debt is 30 s at most, and is forgotten 15 s after the trouble.

| wrong guess | |
|---|---|
| The meter and the rule for strain would be enough. | The first run with them was worse than none: a p99 of 11 s against 4, and 14 lanes, in single runs on a busy host. A lane that was seconds behind evened its load out, and was frozen for 8 s. The lane that adopted its partitions took their backlog for demand. Now a lane in arrears moves nothing, and nor do owners that are flooded together. |
| A lane that adopts should inherit a load and a debt too. | After a real overrun the inherited load is too low. In the unit tests' model, Kestrel's load on one lane then had 4 lanes after 18 s, and not 8 after 9. |

## Strain is no demand

Any two seconds of strain halved the whole cluster's rating for an hour. But an overrun owner may commit no more than before, so some strain must count.

| strain counts if | because |
|---|---|
| the load is 10% over the most that this node has carried with ease | that is demand |
| most other owners are strained too, and this one is not catching up | starvation strikes one node, and an outage leaves a backlog |
| it has lasted a minute | a load that creeps up to the limit never seems to have risen |

A node that has stopped now counts for the ceiling on lanes until it is replaced or forgotten, as a killed one did.

## An owner that has got worse

A trial handed a lane to its reserve after a second of delays, and half of those owners were not starved. We did not have its logs, and suppose that they were working off backlogs.

An owner now gives way if it is late **for no more work than it did on time**: no more load, no more bytes, and, if it has clients, no more processor. The lateness must show in its own ticks or round trips, since late puts alone may be the store's.
This cannot spread. The heir must itself have had the lane on time for 4 s before the rule applies to it, and lateness is against the neighbours. The owner becomes `slow`, so the quota and the doubling wait hold too.
It takes 2 s with a reserve, which moves no client, and the 4 s of `slow` without.

On the small cluster a starved owner gave way 2.3 s after its link had narrowed, and its reserve had the lane 0.3 s later.

**The probes of `slow` have not gone.** Such an owner asks for no large one. But a member's work changes whenever a mate fails, so only a collapse tells against it. A node that was ill before it got a lane has no past to go by, and one whose store alone is far looks like a slow store.

### A member behind a link that drops packets

In a later run on separate machines, a policer left one member 7.5 MB/s of the 45 that it sent. It kept its clients for 17 s, was let back after 10 s and after 20, and caused about 40% of the late acks.
A policer queues nothing, so the member's round trips stayed at 2 ms, and its median append at 130 ms. And it came back by a probe of 320 KB: its trouble seemed to be on the way to the store, so only its bytes to the store were counted.

- A member is now slow if for two seconds it is not fed, its gets hang, it moves half of what it did, and its owner is well. By that run's metrics those held from about the fourth second. One that moved under 11 MB/s waits for probes as before, since small ones are quick.
- Any slow node must now show the rate that it had when it was sound, through relapses too.

Both have unit tests only. That run has not been repeated with them.

## A host that steals

At a quarter of Kestrel on separate machines, lateness followed what each machine's host stole. The hot lane's owner lost 57% of the time that it wanted, and its puts took 271 ms where the best owner's took 113.
Its ticks were overdue by only 35 ms a second, so no rule called it late, and the one above would not have. A member that lost 59% kept all its clients, and passed for full.

Nodes now read that from `/proc/stat`, for their own processors, and state it in steps of ten points. Only differences count, so nodes that share a machine never act on it.

- A member that loses 20 points more than its neighbours' median passes on clients in proportion, through the level of crowding that maps and doors already heed.
- An owner whose puts are late hands its lane to a reserve or a member that loses 30 points less. It is not `slow`, since theft changes within seconds. It does so only after 10 s with the lane.
- A robbed node learns nothing of what it carries.

A cgroup's throttling is no such signal, since a full node is throttled too. **The thresholds come from one run's logs.** They are tested in a model and in virtual time, and we have no machine whose theft we can set.

That run had no reserve either: 24 nodes began with six lanes of three members. A new cluster now leaves room for reserves, so 24 nodes of four cores begin with five lanes, and 48 with eleven. The last reserve takes the odd lanes too.

That cluster then merged its fifth lane under steady load, by five releases with acks of up to 3 s, to save 80 cents an hour. A surplus of under a quarter now waits 20 minutes more. A node must have been there for all of that, so under constant failure it stays.

## Losing a zone

With 48 nodes, 22 lanes and a store that allowed 275 gets a second, lanes had no owner for up to 11 s, and nodes sent 2,500 gets a second. We were about to pace the retries. A count by key showed that 1,500 of those were takeovers' own reads of segments, with their twins.
Four lanes of eight had an owner within 2.2 s. The others took 4.4 to 11 s, as lanes do that are read from the store: a crew of two nodes is often in one zone, and only a member could stand by.

If no member or reserve is in another zone, any node there now stands by. It has no bodies, and the lane's headers cross zones.

## A flood with a kill

Three nodes of a quarter core, offered three times what they carry, with one killed for 6 s. One run before had three moves, and one after had none. **The worst 5 s are not better,** since those are the 4 s before the takeover, and the moves came later.
The survivors' acks then fall from 11,000 a second each to 1,500, with a flat profile. We take it that their own lanes' acks wait behind the dead lane's appends, which clients send on the same connections. That was not traced.

Without a kill the worst 5 s are the flood's first, in which a request still has one event. The best come when a backlog has made batches large. So that ratio rises only if a request gets cheaper.

## Measured

On a 32-core machine, 167ff923 in turn with 92f041a4, which adds all of this page but the member behind a policer and the slower merge. In the first pair the host kept the processors waiting for over 80 s.

| | before | after | target |
|---|---|---|---|
| `swarm`: ack p50 / p99, ms | 442 / 1,652 and 126 / 647, with 6 and 4 releases | 110 / 190 and 102 / 182, with none | p99 165 |
| `fan-out` | 172 / 243 and 170 / 227 | 172 / 239 and 169 / 224 | p99 185 |
| a zone is lost: until the last lane has an owner, two clusters side by side | 7.9 and 7.0 s | 3.0 and 3.0 s | 3 s |
| its gets a second, in three spans of 5 s, where 275 are allowed | 2,250, 1,940, 1,570 | 1,330, 960, 780 | |
| a flood: the worst 5 s, as a share of the best | 40% | 45% | 80% |
| with a kill | 32% | 28% | 60% |

The generator was late in both runs of `swarm` before, as in every run that split, so those overstate the cost. `fan-out` still makes one release in each run, on both sides, and gains nothing. Its p99 is that of a second with no move.
`kestrel-rate` made no move in its one run, which was void. Neither side moved a partition in these floods, which were shorter than the first.

The small cluster's long episodes, as ack p99 / p99.9 / longest in ms: 48e966d2 had a p99 of 3,300 to 4,000 in three seeds, and 600 to 630 once members borrowed bodies.
With this and the quicker takeovers too, seed 3 had 483 / 806 / 1,282 and 500 / 810 / 1,271, on four lanes. **On a host that stole 3 to 8%, three seeds had a p99 of 885 to 2,035.** No run has this page's changes alone.

[An independent test](reviews/demand-alone.md) found that the end of a store that is slow for all can still split a lane, and that narrowing all links alike cost two needless hand-overs. Neither is mended.

## Not done

**A move does not take its readers along.** They stay at the old crew for 3 s, or 5 to 10 s behind a door. Since members borrow bodies from each other that costs the new owner only headers.
To end their connections sooner would end them again and again, since franz-go asks for Metadata only once in 5 s, and librdkafka doubles its wait to dial.
