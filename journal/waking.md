# A node that wakes

**The problem.** An independent review froze a member with a DeleteRecords for "everything" in its socket. The tool gave up and succeeded at
another node, 100 more events were acknowledged, and the member woke and deleted those too. A DeleteTopics removed a topic that had been made again.
The store's fences could not help: they stop a node that acts on old *state*, and this one read the newest state and applied an old *request* to it.

There were two partial defences, each with a threshold of its own. A member passed on no append that it read within 500 ms of a pause of over 1 s.
Metadata and DeleteRecords refreshed the catalog after a pause of over 2 s, and went on if that failed. Nothing else looked.

**The decision.** One watch in each process says when it last woke (`internal/pause`). The transport says of each request the earliest moment at which it
can have come. A request that changes anything gets a permit from the two, as the table of APIs says, and the permit is checked where the request is bound to state:

| a change to | is checked | after a later pause |
|---|---|---|
| the catalog | each time that it has been planned | its put can win only the slot after the catalog that it saw |
| a partition's start | at the owner, once "everything" is an offset | it deletes no event that came after the check |
| a partition's start, through a member | also at the member, which first turns "everything" into an offset. The owner's permit dates from the handshake. | the same |
| a group | in its turn at the shard | it is ahead of all that is acknowledged later, or its lane is lost |
| a partition's end | before the batch goes to its lane, and again before a member passes it on | it is an unacknowledged append, which may appear late |

## Which requests are old

| option | why not |
|---|---|
| All that is read within 500 ms of waking | A request can wait longer than that behind another, or in the backlog of a busy node. |
| The kernel's time of the last byte received | A newer byte hides an older one. And if the whole machine was paused, the old request comes later, by retransmission. |
| Close every connection on waking | It is simple and certain. But a node that stalls under overload would add a storm of reconnections, each time. |
| Look into every socket on waking | It misses the retransmission too, and needs a way past each TLS reader that is blocked. |
| **All until the connection has been seen empty since the pause** | Chosen. It needs no constant, and costs a `poll` for each request until then, and one for each accept. |

The price is that an idle connection's first request after a pause is taken for old, however much later it comes. If it changes something, its client has to try again, once.
Appends are spared that: one on a connection that was silent for 500 ms after the node woke is taken. A late append undoes nothing, and
[some producers do not retry safely](whom-to-refuse.md). `forward.Core` keeps its own check of the appends that it holds, with the same two constants, since the simulator runs it with no transport.

A pause is a gap of over 1 s between two looks at the watch. Every request looks, and so does a goroutine 20 times a second, so a process that is only
starved shows none while any of its work runs. The gap is the larger of those on the monotonic and the wall clock, since the first stops while a machine is suspended.

## What the client is told

Appends and DeleteRecords get NOT_LEADER_OR_FOLLOWER, groups NOT_COORDINATOR, and a topic that Metadata would have created LEADER_NOT_AVAILABLE. So no producer or consumer loses
its connection. The other admin requests have no one code that clients retry, so their connection is reset.

## Access

A woken node starts no request, and answers no parked fetch and no page, until it has read the catalog from the store or from a peer that is not itself behind.
If it reaches neither, a node with authentication closes the connection. Before, it went on with the ACLs that it had. A node without authentication still goes on after
2 s, since its Metadata is how clients find the other nodes.

## What was seen

Four end-to-end tests fail without the change: a member deleted the newer events, all five old changes to the catalog were made, and the console, a login, Metadata
and a parked fetch were all allowed by ACLs and users that were gone. A woken owner that had lost its lane was already harmless. The simulator catches the mutant that skips the lane's check at seed 61.
It has no sockets, so the rest is covered by tests alone.
