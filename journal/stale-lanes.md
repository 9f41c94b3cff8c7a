# Reading a lane that has no checkpoints

A cold [mirror](readable.md) reads every slot since its lane's last checkpoint: up to 430 of a busy lane. While the store refuses puts of checkpoints that number
grows without end, and a read after the owner's failure missed its 2 s. The episode that showed it was taken out of the deck. It is back.

## What is done

The owner's statement counts the checkpoints that the lane has missed: one for each new owner, and one for each 2 s that a checkpoint is late. A checkpoint resets
it. At three the lane is *stale*. Up to eight nodes then leap every 2 s, behind the flushes, and a node that is over 10 s behind borrows a peer's image
(`internal/cluster/stale.go`). A sound cluster pays one small statement for each takeover.

| option | |
|---|---|
| Each node lists the checkpoints to see their age. | Listings that grow with the square of the nodes, when nothing is wrong. |
| The owner states only its own lateness. | Owners that last under 8 s would never say anything. So each inherits the count. |
| Every node keeps up with every stale lane. | With hundreds of nodes, hundreds of gets for each put. Eight do, in the order in which they would be named. |
| Write the checkpoint under another key. | The next fault would be on that key. It would help takeovers too, though, which nothing here does. |
| Keep up, and have a new node read all the slots. | Tried first. It is the second row below. |
| **Keep up, and have a new node borrow.** | |

`--duration 3m --only "no checkpoints,all but one fail the instant after an ack"`, on 32 shared cores with a load average of 75 to 190. The failures overlap,
so checkpoints may fail for all three minutes.

| | seed | reads judged | missed | slowest | most memory, of 256 MiB | longest wait for an ack |
|---|--:|--:|--:|--:|--:|--:|
| before | 1 | 1,283 | 49 | 6.78 s | 224 MiB | 32.7 s |
| keeping up | 1 | 1,326 | 11 | 6.23 s | **268 MiB** | 51.8 s |
| and borrowing | 1 | 1,380 | 0 | 2.18 s, put down to a starved machine | 203 MiB | 16.3 s |
| before ([a review's run](reviews.md)) | 12 | 1,507 | 22 | over 6 s | | |
| keeping up and borrowing | 12 | 1,380 | **3** | 2.46 s | 201 MiB | 7.8 s |

We had guessed that a node which has just started was a rare case. But the episode restarts two nodes or so every ten seconds, and the misses of the second row that we looked at
were all at such nodes. In the third row nodes borrowed 232 images, of 2 to 65 KB.

The last row's three misses were one failure, at 2.34 to 2.46 s. Checkpoints were failing for the surviving node alone, so the failed owners' lanes should have
had recent ones. We take it for an ordinary cold leap on an overloaded machine, and have not proved that. The earlier build, with the second
episode alone for 150 s, missed none of 1,416 reads and took 1.93 s at most, but the load average was then 25 to 60.

## A long leap

A leap used to read one page of the listing, and leave the rest to looks of 256 slots. It now lists the next page while it reads one.
`go test ./internal/serve/replica -run '^$' -bench ColdReplica -benchtime 1x`, which now has only the leaps, had 43 empty segments a second, and a store of 30 to 150 ms in the same process. It ran once, on four
threads at a load average of 80 to 190, so the processor set the seconds, and the round trips are what to compare.

| without a checkpoint | slots | looks alone: round trips | s | leaps: round trips | s |
|---|--:|--:|--:|--:|--:|
| 2 s, which is what keeping up leaves | 86 | 6 | 0.9 | 3 | 0.4 |
| 10 s | 430 | 8 | 2.0 | 3 | 1.7 |
| 80 s | 3,440 | 20 | 5.8 | 6 | 5.2 |
| 10 min | 25,800 | 107 | 33 | 34 | 39 |
| 1 h | 154,800 | 611 | 113 | 195 | 83 |

## What remains

- A node with no peer to borrow from reads every slot, in the time of that table. That takes the loss of all nodes that kept up with the lane, before it could ask one.
  With over eight nodes, a node that is not among a lane's eight has borrowed nothing until it becomes one of them. The same goes for a node's lanes beyond 32,
  an image over 12 MiB, and write version 1.
- A takeover by a node that was not the standby still reads every slot, since it needs the producers. That is the wait for an ack above.
- The simulator holds nodes to starting and to stopping, and its mirrors borrow each other's images. No run of it has enough slots for the time to matter.
  Its first version failed checkpoints while the clients still wrote, and one seed then had more left to pack than its bound allows. That was the [simulator's packer](simulator.md#seven-more-from-seeds-up-to-32000), so it does so both under load and last.
