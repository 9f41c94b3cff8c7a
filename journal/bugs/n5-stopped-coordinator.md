# N5: a franz-go member gave up its session after one orderly stop

**How it showed.** In `make chaos-secure` a classic member gave up with "connection refused" 0.16 s after its coordinator had exited on SIGTERM. No node was frozen, but one had woken 1.3 s before, and the stopped node had taken its lane.

**The cause.** The member [gives up if two lookups in a row are refused](c-franz-go-refused-twice.md#what-franz-go-does). Each goes to the next broker id of a shuffled list (`Client.broker` and `retryable.Request` in `client.go`), so one dead address is enough if two ids have it.
Three things of ours brought that about.

- A frozen node's id gets [a living node's address](../leaving-a-frozen-node.md#aliases). The client kept that alias until it next asked for Metadata, which a stock consumer does every five minutes.
- A stop nudges franz-go's consumers to ask. But the nudge waited for a new leader epoch, which other lanes do not get at a stop, and so came after 1 s.
- The node did not wait for that. It went as soon as its lanes and producers had.

Against the real handlers in virtual time, a member with such an alias gave up in 5 tries of 20, and its log had the two refusals at the two ids. The run's history has no refused dials, so that it was this case is still inferred.

**The fix** is in [drain.go](../../internal/kafka/steer/drain.go) and [fetch.go](../../internal/kafka/steer/fetch.go).

- A reader's nudge for a node that has gone waits only until every lane has another owner. It comes after 0.5 s as a rule.
- A node that has a classic franz-go member's connection takes connections until 0.4 s after that nudge. By then the member has dropped its address under every id, and dials it no more.
- franz-go's consumers are nudged once more 13.5 s after the last silence began, when Metadata no longer has an alias. That takes release 1.22, since nodes give it only to connections that say which broker they are for.

**The tests.** `TestAFranzGoMemberHasDroppedAStoppingCoordinatorByTheTimeThatItGoes`, `TestOnlyFranzGosClassicMembersDelayAStop` and `TestAFranzGoMemberOutlivesTheDeathOfACoordinatorThatWasAnAliasLongAgo`.
With four real nodes, a stock member still had the stopped coordinator's address at its exit in two stops of four, and has it in none of four now.

**What it costs.** Such a node stops in 0.92 s, where an idle one took 0.02 to 0.24 s. The bound of 2 s is as it was. After a freeze, a consumer has one more partition refused at each node, and asks for Metadata once more.

## What is left: `refused-at-an-alias`

A node can be *killed* while it is an alias. `TestAFranzGoMemberOutlivesTheDeathOfACoordinatorThatWasLatelyAnAlias` shows that. The last nudge cut the time for it from five minutes to 14 s, and no server can close it:

1. The member's two lookups can go to any two ids in its list. So it is safe from one more death only while each id has a living node of its own.
2. When one of *n* nodes freezes, the list has *n* ids and there are *n* − 1 such nodes. A hint adds ids and changes addresses, but never takes an id away (`ensureBrokers`).
3. So two ids share a node, or one leads to no living node. The first is this bug, and the second is [`refused-then-silent`](c-franz-go-refused-twice.md#why-no-server-can-fix-the-rest).
4. Only an answer to Metadata, or REBOOTSTRAP_REQUIRED on a new connection, shortens the list. The client has to ask for either, and the second node can die before it has.

To keep aliases away from coordinators would not do. A fetch does not name its group, and the frozen node's groups move after the alias may have been chosen.
To shorten the 14 s, Metadata would have to drop aliases at once, [which stalled producers](../one-nudge.md), and a request does not show whether its client produces.

A member that is not fetching in the second of a stop gets no nudge, so unless a heartbeat sends it elsewhere meanwhile, the stop is to it like a death.

[A first excuse](../reviews/franz-go.md) in the fault run was too wide, since the history did not show aliases. It now does, and the run [expects the killed alias](c-franz-go-refused-twice.md#what-a-fault-run-expects), but not the stopped one.

## What the same cure does for other bugs

| | |
|---|---|
| `refused-then-silent`, `old-franz-go-rejoins` | Both follow a death, which gives no warning. The earlier nudge shortens the time in which a member can meet them, and no more. |
| `reset-coordinator` | Nothing: the node has not gone. [Another fix was tried](p-promises-of-time.md#reset-coordinator). |
