# Any node serves any group

## The problem

Only the owner of a shard's lane could answer for its groups. So an owner that clients could not reach had to give its lane up, and a node had to guess
that from the clients that did not come. The guess was often wrong: short jobs made sound nodes "unfit", and each wrong guess moved a lane.
Appends did not have the problem, since [any node forwards them](forwarding.md).

## Where to cut

| option | |
|---|---|
| Pass the client's Kafka frame on, and run the handler at the owner. | Not built. Four APIs name many groups, so a frame would have to be split among owners and its answers joined, for each of them. The owner would need a copy of the connection: its login, its workarounds, its last heartbeat. |
| A connection to the owner for each client. | Not built. It is a TLS handshake for each, and the owner is back to holding every member's socket. |
| **Pass on what a handler asks of the coordinator** | Chosen. Every handler already ends in one function, which hands a typed request to a shard. No handler knows of the hop, and none can forget it. |

The node that the client talks to is then a *deputy*. It checks the client's rights, and turns the owner's answer into the client's version and error codes.
One check cannot be made there: which topics a pattern of KIP-848 may match. So a request carries the client's principal and host, and waits until the owner has as much of the catalog as its deputy.

Requests are CBOR. Go's gob cannot tell a nil list from an empty one, and JSON changes strings that are not UTF-8; the group protocol needs both.
The link is our own, numbered frames on one TLS connection. HTTP/2 and other multiplexers give each request a stream, and keep no order between streams.
`forward`'s link sends batches again and gathers them, and a heartbeat would wait there behind an overloaded lane's appends.

Both ends charge what they hold to the memory for requests in flight. An answer's size is not known at the deputy until it comes, so it cannot [wait for room](heavy-requests.md):
large ones share a quarter of that memory, and one that does not fit becomes NOT_COORDINATOR, which sends the client to the owner.

## A request that comes late

A commit that waits somewhere while its client gives up and commits elsewhere would take the group back. It can wait in a deputy that is paused between its check and its write, on the network, or in the owner's socket.

One rule covers the three. Each frame from the owner shows its clock, and a request carries the last reading that the deputy had when it checked the request's [permit](waking.md).
The owner refuses a change that gets to its shard over a second after that reading. The deputy tells its client of a failure only once that second is over.
`TestARequestThatIsDelayedOnItsLinkUndoesNothing` tries each delay. No two clocks are compared.

The price is that nodes half a second apart cannot serve each other's groups, and that a request which was in flight when its owner was killed fails a second later, not at once.

A request is sent once. One that was in flight at a failure gets NOT_COORDINATOR, as it would from a shard that closed. One that comes while there is no owner is held for up to 2.5 s,
and is dropped if its connection closes, or if an earlier request of that connection has failed.

**What is left.** A client may give up on a deputy that never sees its connection close, because the path has gone dark. If the deputy is holding a commit just then, that can land up to 3.5 s after it came,
behind the client's next one. It takes a client timeout shorter than that, and a failover at the same moment. The owner [now refuses such a commit](bugs/late-commit-at-deputy.md).

## Should clients stay at a deputy?

Left alone they would, since only an error makes a client look for its coordinator. After each hand-over, the members would stay at the former owner for as long as it ran.
The hop is cheap, but a freeze of that node is not. When an owner freezes, its successor [waits for members that it has never heard](sessions.md#waiting-when-nobody-could-notice).
When a deputy freezes, the owner has heard them all, and runs their sessions down.

So a deputy refuses one heartbeat of each connection with NOT_COORDINATOR, if FindCoordinator would name the owner. Commits, joins and fetches of offsets are never refused for this, and a member that comes back is served.
A member that was sent to a deputy, because clients seemed unable to reach the owner, stays there until the shard has another owner. It is not used to find out whether the old one is back.

FindCoordinator picks that deputy by a hash of the group's shard, not of its name, so that ListGroups can go by shards: a node lists those for which it is named. The lag metric and the console stay with the owner, which has the state.

## What was seen

To put the hop under every test, we made a throw-away build whose FindCoordinator always names a deputy. All clients passed the tests of groups that have no fault with it. A fault run of six minutes (seed 2102) kept its commits in order and
rebalanced no group, but its checker took a deputy that had just lost the store for an owner that acknowledged without it. So FindCoordinator's message now names the owner, and the checker judges a commit by that, as it does an append.

The hop does nothing for [a dead member under pauses](sessions.md#stock-clients). With KIP-848, librdkafka and franz-go were late in 4 runs of 24 before, and in 6 of 42 after. In the logs that we read,
a live member was waiting on the frozen node: librdkafka had asked it for the coordinator, and franz-go got no nudge from any other.

## What went

The [roll call](sessions.md#calling-a-coordinator-before-naming-it) was a service of its own, a TLS handshake for each call, and four durations. It is now a ping on the deputy's link.

No workaround could go. Each is about what a client does after NOT_COORDINATOR or with a frozen node, and it still meets both, as it does always at write version 1.

The simulator does not run this package, which has sockets and timers. Its groups take the hop in one step, and the package's own tests run in virtual time.
