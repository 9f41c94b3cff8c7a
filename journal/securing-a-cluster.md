# A cluster is secured, not a node

Whether to enforce users and ACLs was each node's own flag. An independent review started one node without the flags beside a secured one,
and reset the admin's password through it. Nothing here turns on speed, so there are no figures.

## Where it is kept

| option | why not |
|---|---|
| in the cluster's record | It is written once, so a cluster could never be secured later, or change its super users. |
| in an object of its own | Nothing orders it against the catalog. An open node could read it, be paused, and then commit a password. |
| in nodes' statements | Forgotten when all nodes are down, which is when a wrong deployment is most likely. |

It is a change in the catalog. A node checks its flags against the snapshot on which it plans each change, and wins only the slot after that
snapshot. So no change from an open node can follow the slot that secures the cluster, with no clock involved. Writing that test showed a
sibling: a node that was behind could commit a change for a user whose rights were gone. The right is now checked on each attempt too.

Events are not fenced in this way. An open node serves them until it reads that slot: when a peer tells it, or at its poll every five seconds.
A lease on the catalog would bound that for a node that cannot read it, but would make every open cluster refuse more during an outage.

## What a mismatch does

- **Weaker flags refuse the start.** Enforcing the cluster's settings without the flags is not possible for TLS, which needs files.
- **A running node hangs up, hands over and idles.** It does not exit, since no node ends itself unless a flag asks.
- **Other super users are ignored, with a warning.** Refusing would make every node that restarts fail between a change in the bucket and one in the deployment.
- **Stricter flags do not tighten the cluster**, or the first node of a roll-out of TLS would stop all the others. Only the step from open to secured does that.
- **The client CA is not recorded.** Nodes reload it from a file, so that it can be rotated unattended. A recorded one would turn each rotation into an outage.
  The price is that a node with the wrong CA trusts it.
- **`security off` is not sticky.** If it were, an operator could start nodes with the flags and believe in a cluster that any node could open.

The catalog does not say who set a password, and a 0.1 bucket never could. So the node that secures a cluster warns of all the users that it finds,
even one that was made with `--store` a moment before.

A node that does not yet know whether it may serve cannot show its metrics, yet a stuck start must have one. It shows that one alone.
