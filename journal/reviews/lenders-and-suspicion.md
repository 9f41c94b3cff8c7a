# Review: lending bodies, and takeovers on suspicion

An independent reading and two fault runs of cd931482. They found no lost or wrong event. They say little about waits, because the machine was overloaded.

**By reading.** A lender answers only from its tail, which holds only committed segments, and a slot's bytes are fixed before its first put. A loan ends once, whichever of its answer, its timer and its line's end comes first.
A line's writer has stopped before its loans are dropped. Sharing is asked for only of an owner whose image offers it, so 5d572859 is sent nothing that it cannot read.
A borrowed body is checked by its length alone, as a fed one is. The runs' checksums are at hand, and would catch a lender with damaged memory.

In a takeover, the listing for rule 3 still begins after the seal has landed. A read beside a seal is believed only if it finds something, and otherwise the claim decides. Suspicion changes only when a node seals, which is safe at any time.

**By running.** Both runs had members' faults, cuts between nodes, stutters, and an owner and its standby failing together.

| `driftlog-chaos --safety-only` | cores | takeovers | acks | events, offsets, bytes and `verify` |
|---|--:|--:|--:|---|
| `--seed 6001 --nodes 6 --rate 800 --compression zstd --node-flag=--link-rate=20MB` | 3, shared | 103 | 206,786 | kept |
| `--seed 6002 --rate 3000 --older-binary` with 5d572859 | 4, shared | 65 | 546,064 | kept |

**Both runs failed,** on promises about time: groups rebalanced, reads were late, acks took up to 104 s, and in the second a live member lost its place.
The first long waits of both fall in the same two minutes, in which other work on the machine stalled processes for up to 8 s at a time. The runs were not repeated on a quiet machine, nor with an earlier build.

One thing there deserves a test of its own. In the first run all six nodes lost each other within 4 s, with no fault in force. No link came back for 86 s, while every 10 s had a stall of 2 to 8 s, and most came back in one second as the stalls ended.
A handshake's fixed deadline may be too short for a cluster in which every node is starved. That is a guess.

**Not shown.** The first run's narrow links gave most nodes a lane, so it had few crews. Neither run counted lent bytes, or aimed a fault at a lender.
