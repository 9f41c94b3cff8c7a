# The store as a witness of acks

**The problem.** The fault run's "no ack without the store" raised false alarms. It had to know which node gave an ack, since a node without the store may pass on a healthy owner's.
So a probe asked the same node for Metadata right after the ack, and blamed that node if it named no owner. With seed 774360854 the reply was held for a second by other partitions, the owner began a hand-over meanwhile, and an innocent node was blamed.
[reviews.md](reviews.md) has two earlier cases.

| option | verdict |
|---|---|
| Go by the owners that other nodes name, or ask the node while it has the append | Reviewed as weaker: both excuse an ack without proof. |
| A proxy between each node and the store | Not tried. It would have to imitate every hang and reset of the store, and would add a hop to each request. |
| The store notes each segment's header | Not tried. A header has offsets and no events, so a zombie's ack would be excused by its successor's segment for the same offsets. |
| **The store leaves a copy of each segment, and the rig reads the events and commits in it** | Chosen. |

**The rule is now the promise itself.** An ack is false if no segment with that event, or that commit, had reached the store when the client had the ack. It no longer matters who gave it.
That covers every ack of every client, where the old rule covered probes' acks in an outage. The old rule for an outage of all nodes needs no guess, and stays. The report still counts only what was asked of a node without the store,
so a run with no outage still fails as "not put to the test".

The store makes the copy just before it writes the object. The other order would give a false alarm whenever the store is killed between the two. So an ack that is early by less than that one write goes unseen.
Both processes read the machine's monotonic clock.

| nodes | acks that the old rule calls false | the new rule |
|---|---|---|
| Sound, for 3.5 minutes with cuts from the store, its restarts, late puts and overload: 372,665 events and 55,130 commits | 0 | 0 |
| Mutant: acknowledges every 50th slot as it is put | 0, and no other promise broke | 509, of which 278 are commits |
| Mutant: acknowledges what has waited a second for the store | 9 | 1,919, with those 9 among them |

In the sound run the closest ack came 16.9 ms after its put landed, and the store's answer takes at least 15 ms. The new entries were 4% of the history.
The program that `--binary` names runs the store, so it must have `--copy-dir`. One that `--older-binary` names need not.
