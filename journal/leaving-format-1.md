# Leaving format 1

## The problem

A node could run at write version 1, beside release 0.1. That took some fifty version checks, and a second way to route a request, which existed only for KafkaJS.
Every change to Produce, Fetch or a coordinator had to be right in both modes. The old mode also had a bug that no node could fix: beside 0.1,
KafkaJS could report success for events that it had dropped.

## The options

These were weighed by reasoning, and not by measurement.

| option | cost |
|---|---|
| Keep both modes. | The checks and the bug stay. |
| A node raises the bucket when it starts. | One node that is started by mistake ends the chance to go back. If it lacks security flags, it opens the cluster. |
| Rewrite the bucket in format 2. | It takes time in proportion to the data, and needs a journal of its own to survive a kill. The old decoders are small. |
| **A command raises the bucket while no node runs.** | One stop for each cluster of format 1. The raise is one slot of the catalog, so a kill leaves it done or not done. |

Format 1 does not record whether clients must log in. The command used to take that from the running nodes' heartbeats. With none running it must be told.
It does not guess from the catalog: a cluster that uses certificates has no users, and an open one may have some.

## What stayed, and why

- **The guard before checkpoints' parts.** It was meant to go, since the command now refuses while any node runs. But a node that has been frozen for 25 s looks like one that
  has crashed. If it is of release 0.1, it may sweep once more when it wakes, and delete parts without which its lane cannot be taken over. The guard is one put for each lane, made by the command.
- **The lane's own version, in the fold.** Segments of format 1 count no rewrites of packs, and must still fold to what their checkpoints say. A segment's placement is folded last,
  so an owner rewrites nothing until its first segment has raised the lane.
- **A constant field in heartbeats,** which said that a node could serve KafkaJS before the raise. The bytes of version 2 are unchanged.
- **Producers' entries with no digest,** deletions with no name, and keys with no mark, all of which a raised bucket has.

## What changed beside the deletion

An empty catalog used to count as version 1, so a new cluster had no crews until its first slot, and three places made an exception for that. It now counts as version 2.
If a node of 0.1 wins the first slot, a node of this build is shut out by the same check that shuts out one with weak security flags, and can add nothing to that catalog.

A node that is refused may already have claimed a broker id, since it does that while it reads the catalog. That object is in format 1.

## Tests

The simulator no longer begins any run at version 1. No test now raises the version under running nodes, since there is no version to raise it to: the next format must bring that back.
`make test-upgrade` rolls a cluster between 7108f58 and this build under load. It also raises buckets that real nodes of 0.1, and of 7108f58 at version 1, left in a crash.
