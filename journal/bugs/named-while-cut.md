# Readers were sent to a node that only clients could not reach

**This bug is fixed for a node that has two clients connected directly, one of them an idempotent producer, on Linux.** The rest is open as `named-while-cut`. Nothing is lost.

**How it showed.** An independent check's `single-faults` cuts clients off from one node for 20 s. In every run some events were not readable within 2 s: 77, 124 and, in ours, 140.

**The cause.** Metadata named the node for 3.5 s or more, since requests alone [cannot tell a cut from a pause](p-promises-of-time.md#named-while-cut) any sooner.

## The fix

A paused client's machine still acknowledges replies and keep-alives. So after 200 ms without a request, a node takes up to 48 served connections as witnesses, and has the kernel send a keep-alive on each after a second of silence
([roll_call.go](../../internal/kafka/api/roll_call.go)). It leaves the maps and the brokers if all of these hold ([unheard.go](../../internal/cluster/fitness/unheard.go)):

| condition | what it rules out |
|---|---|
| Every witness's machine has owed an answer for 400 ms and two round trips. | A site that goes down, while an idle client elsewhere still has its connection. |
| Two clients, by address and `client.id`, fell silent together. | One bad client, and machines that die one after another. |
| No request of any kind has come since. | A node that new clients can reach. |
| One of those clients, known by its producer id, has kept sending requests to a neighbour meanwhile. | A failure on the clients' side. |
| If it is one machine, its clients had come steadily. | A verdict that their silence would not have led to anyway, 3 s later. |

It comes back when a witness answers or a client comes. Otherwise it waits a minute for one machine, and for several until their connections time out.

A node tells its neighbours at each tick which machines it has had requests from, as 32-bit hashes of address and producer id. A ping has no room for a field that commit 5b3c11be would skip, so that travels as an offer for a lane that cannot exist.
Old nodes drop it and send none, so a node whose neighbours are all old takes the 3.5 s.

## What the first form broke

It took any request at a neighbour for proof that clients were well. An independent test of nodes then dropped one client machine's packets for 1.2 s, while another machine used a single node.
Two sound nodes of three left the brokers. Aliases made librdkafka drop its requests there: 117 events without idempotence were stored twice, and 101 sends without retries failed. Once a transaction's commit hung, which was not traced.
The end of a blink did it too, since TCP tries one node again sooner than another.

So a silent machine itself must be heard elsewhere, in each 200 ms of its debt and the next. The tests are `TestNoNodeLeavesTheMapsWhenItsOnlyClientsLoseTheirNetworkForAMoment` and `TestAMachineWhoseOwnNetworkBlinksMovesNothing`.

The second form sent a set of 256 bits. The same test gave the other machine an address with the silent one's bit, and all of it came back: 125 events stored twice, and 197 failed sends. With 180 busy machines, half of all addresses would match.
Now whole hashes are sent, which one pair in four billion shares. `TestNoOtherMachinePassesForASilentOne` fails with the bits.
A node still collects them in 256 places, and tells of the first in each place at each tick. So a crowd can hide a machine, which leaves the 3.5 s, but cannot pass for it.

## Behind a NAT

The third form hashed only the address. An independent test of applications then put both machines behind one NAT, and the harm came back: 18 and 31 events stored twice in two runs of four blinks, and about 280 failed sends in each.
Now the hash has the `client.id` too, so one of the silent clients itself must be heard elsewhere. The same script then stored nothing twice, and no send failed.
`TestNoNodeLeavesTheMapsWhenOneMachineBehindANATLosesItsNetworkForAMoment` fails without that.

The cost is that another client of the same machine no longer proves a cut, and that a crowd of clients can hide one as a crowd of machines could. Both leave the 3.5 s.

**That left `namesake-behind-a-nat`:** the other machine has a client with the same `client.id`, such as a library's default, and no connection to this node. Nothing that a plain producer sends tells the two apart.
Two ways to narrow it were not built. Requiring two silent clients to be heard would still fail for two copies of one application, and would miss more true cuts.
A neighbour could withhold an address whose other connections owe it an answer, but the silent machine need have none there. Taking the roll call out would end it, and bring back late reads and commits at every such cut.

**The fifth form ends it.** The hash has a producer id in place of the `client.id`, since the cluster gives that to one client only. A connection has none until it has sent such a batch, and up to 12 witnesses are chosen for having one.
`TestNoNodeLeavesTheMapsWhenAClientWithANamesakeBehindItsNATLosesItsNetworkForAMoment` fails without that.

The cost is that a node whose clients are only consumers and plain producers takes the 3.5 s, as does one whose neighbours are all of commit 5d572859. A member id is unique too, but only its coordinator hears it.
We did not keep the `client.id` for nodes that have no plain producer: it would still be a guess, and a sound node would still leave.

## Wrong guesses

At first one silent machine took the node out of the maps but left it among the brokers, as a guess does. Readers were on time, but a group's commits waited for the whole cut, since a client keeps a coordinator that is listed.
Leaving the brokers was not enough for librdkafka, whose commits still took 27.5 s: the node owned a lane, so Metadata listed it as a replica. It is now left out for that client, as it was for franz-go.

Stock franz-go's acks also took as long as the cut. In virtual time we saw that with a listed node (20.2 s, against 2.8 s), and took it for the cause. But a test binary gives its release as "unknown", and so gets
[two refusals for a nudge](p-promises-of-time.md#stays-at-frozen). With its true release it took 2.6 s either way. The check's wait had [another cause](forgotten-after-a-ping.md).

## Figures

These are that check's runs, each with a new seed, on seven cores. They are of the first form.

| | before | after |
|---|--:|--:|
| late probes in `single-faults` | 140 of 30,317 | none, in two runs |
| late probes in `client-cuts`, which has four cuts | not run | none, in three runs |
| the longest gap in a partition's acks | 4.1 s | 1.5 s |
| librdkafka's slowest commit, with its coordinator cut for 16 s | 27.5 s, while it was listed | 0.4 s |

**Tests.** `TestANodeThatOnlyClientsCannotReachIsOfferedToNobodyFromTwoSecondsOnUntilTheyCan` fails without the fix.
`TestARollCallFindsSilenceOnlyIfSeveralClientsFallSilentTogetherAndNoneAnswers`, `TestSilentMachinesMoveNothingIfTheyMayHaveDied` and `TestNoNodeLeavesTheMapsWhenAllClientsMachinesVanish` have the conditions, and `TestTheKernelTellsAnIdleClientFromOneThatIsCutOff` the kernel.

**The cost.** A node sends up to 48 keep-alives a second, and each neighbour up to 20 messages, of four bytes for each machine and 1 KiB at most.

## What is left

A proxy that ends TCP itself answers for its clients. One client alone proves nothing, nor do clients that send other nodes under five requests a second, and other systems than Linux are not asked. There the 3.5 s remain, and so do `cut-coordinator` and `queued-dials` in full.
A witness with no bytes under way is asked only after a second, which is Linux's least, so with several machines the verdict takes 1.5 s.
