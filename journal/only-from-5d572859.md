# Rolling upgrades begin at 5d572859

## The problem

Nodes still ran beside 5b3c11be. That took a second way to vet a peer, a `status` that guessed from Metadata, and a second run of the rolling upgrades in CI.

## What went

| | in its place |
|---|---|
| A peer that swaps no nonces was knocked for, and its call awaited. | It is outdated. A node does not start beside it, and one that serves logs an error. That was already the rule for a peer that cannot race. |
| A peer that cannot race had an excuse of its own. | It counts as any race that fails. |
| `driftlog status` went by Metadata if the node did not describe its cluster. | An error that names the commit. |
| The rolling upgrades from 5b3c11be | The test of the refusal, and of both ways round it, now has that build as well as 7108f58. |

## What stays

We expected more. About seventy comments speak of earlier builds, and nearly all are of these kinds:

- **Forms that 5d572859 reads or writes too,** though they were chosen for an older build: marks in spare bits of groups' and transactions' records, settings inside `message.format.version`, a certificate's former name, and a roll call that travels as an offer.
- **What old buckets hold:** transactions whose Adds are not on record, markers with timestamps, slots with no copy, and format 1.
- **Guards against an old node that was frozen and not stopped,** such as the guard of checkpoints' parts. They cost an object, and prevent a loss.

No named duration and no workaround for a client went, so neither limit falls. A starting node's 4 s for a peer to link were chosen for the knock, and could be shorter. That was not tried.

A node meets only some of its peers, so in a cluster that has both 5b3c11be and 5d572859 it may miss the older. It also links to a node of 5b3c11be that calls it first.
