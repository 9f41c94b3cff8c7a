# A second reading of hand-overs and sizing

This tests [demand-alone](../demand-alone.md) from outside, in virtual time: eight nodes with `--link-rate 25MB`, one lane at first, six stock producers, and 16 partitions.
The load was half of what is worth a lane, or all of it. Virtual nodes state no processors, so **the rules that rest on a rating, on processor time or on stolen time were not tested.** No append failed in any run.

| story | runs | what happened |
|---|--:|---|
| The load rises eightfold at once. | 2 | Eight lanes within 5 s. The longest ack took 0.65 s. |
| It creeps up as far in 42 s. | 2 | Lanes opened one or two at a time, up to eight. The longest ack took 1.2 s. |
| It rises sixfold on links that carry less than that. | 2 | Five or seven lanes within 5 s, so strain did not hide the growth. The longest ack took 2.9 s. |
| The store is away for 8 s. | 2 | No takeover and no move. |
| Whoever owns the lane gets a narrow link for 12 s, five times. | 3 | Five takeovers each time, and no move. Nothing passed back and forth, and the lane stayed put afterwards. Acks took up to 9 s on so narrow a link. |
| Every link is too narrow, for 30 s. | 3 | No move, but **two takeovers,** which gained nothing. We did not find which rule caused them. |
| The store takes 700 ms longer for all, for 25 s. | 5 | No takeover while it lasted. But **as it ended, three of the four runs that had one lane split it,** under a steady load. The move delayed acks to 0.4 s. |

The split is probably the appends that were under way, which are committed together once the store is quick again. No owner is late or full when all are alike, so the meter has no debt to take them from. It costs a lane until the next merge, and is not mended.
