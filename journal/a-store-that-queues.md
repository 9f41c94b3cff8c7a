# A store that queues

## The problem

[At full size](where-the-time-goes.md#the-full-size-again-it-collapsed) the cluster collapsed on a store that was out of capacity and sent no 503. From the logs we blamed hand-overs: owners found themselves unfit, and heirs loaded state.

## Repeating it

In virtual time: ten nodes in three zones, two lanes, and a producer and a reader in each zone. The store is three servers that share the keys. Each takes requests in turns of 128 KiB, and drops one that its sender has given up.
The quiet cluster uses a quarter to a third of each. One server then becomes 2.5 times slower for 30 s, which by arithmetic it can bear.

It collapsed at the first try, and in every shape that we tried, up to 20 nodes and ten servers. Acks were 30 s late at the end, and still late 20 s after the server was well.

**The wrong guess: it needs no hand-over.** Most runs had none, and none had over one. Owners did log "unfit for work", 19 times in one run, but mostly with "no other node is known to do better", which moves nothing.
The 94 such lines at full size may have been those too. Their logs are gone. What took the store was this, at 7 MB/s a lane:

| share of the store's whole capacity, % | quiet | 20 s into the collapse |
|---|--:|--:|
| flushes | 9 | 4 to 6 |
| their twins | 0 | 1 to 4 |
| members' gets of bodies | 18 | 9 to 10 |
| twins of those | 0 | 2 to 5 |
| members' looks for the owner's late puts | 0 | 7 to 8 |
| probes for neighbours | 0 | 7 to 10 |

The slow server has 13% of that capacity, and every lane waits for it. Nothing gave way to the flushes.
A member waits 500 ms at most for its lender, so on a slow store each reads every body itself. And once a put is late, each member looks for it in the store, with up to 36 gets.

## What changed

Both changes are in the replica, and act only while the node's own small reads take 500 ms at the 90th percentile.

- **Bodies cross zones.** If the owner's oldest put is that late too, the member asks for bodies by its feed for the next minute, as one in the owner's zone does. That takes two thirds of the load off the store.
  It needs both signs, so one slow owner or one slow member changes nothing. Each member already asked the owner for a body that the store had not given in 500 ms, so it adds little to the bill: $0.03 a minute for a lane of 14 MB/s.
- **A member does not look while its owner answers,** until that owner would count as stuck. Such a look takes too long to make the replica current. Questions about the latest still go to the store, and no reader is told anything new.

Nothing in `fitness` changed. The median and the 99th percentile of acks over the 30 s and the 10 after, in seconds, at 1.5 MB/s a lane:

| | seed 1 | seed 2 | seed 4 |
|---|--:|--:|--:|
| before | 3.1 / 13.3 | 2.4 / 12.4 | 0.35 / 2.6 |
| bodies cross zones, alone | 0.14 / 1.3 | 0.18 / 5.0 | 0.17 / 0.9 |
| no looks, alone | 0.17 / 1.1 | 0.17 / 1.9 | 0.25 / 2.4 |
| **both** | 0.14 / 0.8 | 0.13 / 1.8 | 0.17 / 1.1 |

Seed 3 never tipped over, and is the same with both as with neither. At 7 MB/s a lane it took both: in one seed of a first version, the median was 11.2 s before, 8.9 and 7.5 s with either, and 0.13 s with both.

`TestAClusterRecoversOnAStoreThatIsShortOfBandwidth` stalls such a server for 2 s. Before, clients were still 21 to 84 s behind after two minutes, in four seeds of four, and two had a takeover by then.
Now all of 60 seeds recover, in 23 s at most, and so did 57 runs of 57 with no seed under the race detector, in about 30 s at most.

## Not taken

These are single seeds, or two. The first four are switches in [a patch](patches/a-store-that-queues.patch) against the code before, with the rig.

| | alone, at 7 MB/s a lane: median ack, s | beside the two changes |
|---|--:|---|
| No twin or second attempt for four round trips, on a slow store | 10.6 | Better in both seeds on a server five times slower: 5.0 and 7.8 s, against 10.2 and 11.2. It delays every retry that the fault runs count on. |
| Only small probes on a slow store | 12.7 | No gain that we could tell from the seed. |
| Bodies cross zones by the owner's late put alone | 2.2 | Quicker to act. But one straggler would do, and so would an owner whose own link is full. |
| 20 quick answers end a slow spell, and not 6 | | Better in both seeds on a server four times slower: 0.5 and 0.2 s, against 3.3 and 1.1. With a third of the keys slow, six quick answers in a row are common, so `Latency` keeps falling back. Every wait follows it, so it needs longer trials. |
| Looks also rest for the whole minute | | No gain. |

## What is left

- **A store that is short of requests, and not of bytes,** still collapses: the open bug `store-that-queues`. Its server takes 75 a second where the quiet cluster needs 52, and works on those that were given up too.
  With 100 a second, a stall of 2 s drew 900 requests in 3 s, before any node had an answer that showed a slow store. Over half were for a key that their node had just asked for, and most of the rest were looks, alerts and probes. Timeouts that double did not help. With those and the last three rows above, one seed of two began to recover.
  The cure is probably one budget for all of a node's attempts that falls as its answers get later, as it does at a 503.
- **A server that is five times slower** cannot carry the flushes and packs alone. Acks then fall 25 s behind. They caught up within about 10 s of its recovery.
- **Witnesses can be lucky.** A node's probes always use one key, so most pass while a third of the keys are slow. That is the likely cause of the few needless takeovers above. We saw none with both changes, and have not shown that there can be none.
- **The changes have a price,** which a second reader pointed out. A store on which a tenth of small reads take 500 ms counts as slow. A member whose owner answers but has been replaced then looks after 4.4 s or more, and not 0.3.
  And one echo starts a minute of bodies across zones, on an owner's link that may have little room. Neither has been measured.
- The gain has been measured only in virtual time. The next run at full size had twice the stores and the old code, and did not collapse.
