# Dividing `cluster`

## The problem

`internal/cluster` had 3,575 lines, and one `Core` whose fields any of its methods could change. Sockets, heartbeats, takeovers and clients' maps were all there, and whoever only wanted to know where a partition is imported all of it.

## What was decided

| package | its state | lines |
|---|---|--:|
| `links` | when each peer was heard, its signs, and what is to be sent | 225 |
| `presence` | each node's statement, whether it is reachable, alerts and knocks | 470 |
| `mesh` | sockets | 518 |
| `roster` | this node's heartbeats in the store | 312 |
| `routing` | none that changes: a view, and the maps that follow from it | 439 |
| `roles` | one lane's successor or ownership | 477 |
| `cluster` | what is known of each lane, this node's claims and its seat | 1,488 |

`Core` asks the first two, as it asks `fitness` and `placement`, and cannot reach their private fields. `forward` no longer imports `cluster`, and a test keeps it so.

Seats and readers stayed in `cluster`. Each reads most of every lane's record and of every node, so a package of their own would have needed a snapshot as wide as the state that it hid.
The tests of `links` and `presence` stayed there too, since they run whole networks of cores.

## That nothing changed

The simulator wrote the traces of 150 seeds, 30 with a raise of the write version and three floods, before and after. All 183 were the same, byte for byte.
