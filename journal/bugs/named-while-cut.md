# Readers were sent to a node that only clients could not reach

**This bug is fixed for a node that has two clients connected directly, on Linux.** The rest is open as `named-while-cut`. Nothing is lost.

**How it showed.** An independent check's `single-faults` cuts clients off from one node for 20 s. In every run some events were not readable within 2 s: 77, 124 and, in ours, 140.

**The cause.** Metadata named the node for 3.5 s or more, since requests alone [cannot tell a cut from a pause](p-promises-of-time.md#named-while-cut) any sooner.

## The fix

A paused client's machine still acknowledges replies and keep-alives. So after 200 ms without a request, a node takes up to 36 served connections as witnesses, and has the kernel send a keep-alive on each after a second of silence
([roll_call.go](../../internal/kafka/api/roll_call.go)). It leaves the maps and the brokers if all of these hold ([unheard.go](../../internal/cluster/fitness/unheard.go)):

| condition | what it rules out |
|---|---|
| Every witness's machine has owed an answer for 400 ms and two round trips. | A site that goes down, while an idle client elsewhere still has its connection. |
| Two clients, by address and `client.id`, fell silent together. | One bad client, and machines that die one after another. |
| No request of any kind has come since. | A node that new clients can reach. |
| A neighbour has had a request in the last 200 ms. | A failure on the clients' side, which all nodes see at once. |
| If it is one machine, its clients had come steadily. | A verdict that their silence would not have led to anyway, 3 s later. |

It comes back when a witness answers or a client comes. Otherwise it waits a minute for one machine, and for several until their connections time out.

A ping has no room for a new field that commit 5b3c11be would skip, and its `Served` lingers for 1.5 s, or 6.5 s with a waiting fetch. So a node that has had a request sets its own bit among the nodes that it has named. Old nodes read only their own bit.

## A wrong guess

At first one silent machine took the node out of the maps but left it among the brokers, as a guess does. Readers were on time, but stock franz-go's acks still took as long as the cut.
Its debug log showed why: the nudge's alias freed it, it asked for Metadata in the same millisecond, and that reply gave it the true address back.
Putting the alias in Metadata would also do that after a mere guess, and drop the requests of a producer without idempotence in a sound cluster. So the node leaves the brokers.

Slowest ack of 20 stock franz-go producers, in a cut of 90 s in virtual time: 20.2 s if the node stays listed, and 2.8 s if it does not.

## Figures

RESULTS

**Tests.** `TestANodeThatOnlyClientsCannotReachIsOfferedToNobodyFromTwoSecondsOnUntilTheyCan` fails without the fix.
`TestARollCallFindsSilenceOnlyIfSeveralClientsFallSilentTogetherAndNoneAnswers`, `TestSilentMachinesMoveNothingIfTheyMayHaveDied` and `TestNoNodeLeavesTheMapsWhenAllClientsMachinesVanish` have the conditions, and `TestTheKernelTellsAnIdleClientFromOneThatIsCutOff` the kernel.

**The cost.** A node sends up to 36 keep-alives a second. If the only machines that are connected to a sound node lose power together, it is `deserted` until a client comes, or for a minute, or up to ten if they are several.
That can begin [`stale-watermarks`](stale-watermarks.md).

## What is left

A proxy that ends TCP itself answers for its clients. One client alone proves nothing, and other systems than Linux are not asked. There the 3.5 s remain, and so do `cut-coordinator` and `queued-dials` in full.
A witness with no bytes under way is asked only after a second, which is Linux's least, so with several machines the verdict takes 1.5 s.
