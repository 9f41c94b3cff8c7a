# One replica in place of copies and mirrors

## The problem

A node could have two states of a lane that it did not own: a [copy](copies.md), fed by the owner, and a [mirror](readable.md), read from the store.
Each had its own limits on age (600 ms; 400 ms, 1.2 s and 1.6 s), seven places seeded one from another, and the simulator judged each alone. The fault run found what fell between them:

- **ListOffsets ran ahead of Fetch**, for up to 5.5 s. When an owner's puts hang, a mirror confirmed the latest offset, and counted segments that had landed without the owner hearing so.
  Fetch still came from the copy or from the owner, and said that there was nothing more.
- **A member was up to 1.03 s behind** where 600 ms is promised, since a stale copy handed its readers to a mirror, with the mirror's looser limits.

## What is done

There is one log a lane (`lane.SharedLog`). The feed, the store, a standby's fold and a peer's image all give it committed states or segments, and it skips what it has.
It has one instant as of which it had everything, which an echo raises and so does a look at the store. All of the rules are in package `replica`, and the simulator runs them.

| question | answer | what lost |
|---|---|---|
| When does a replica look at the store? | When it is 300 ms old and a reader has come since the last look. That is also the pace: about three looks a second, however many readers there are, and none without any. | Two intervals for looks, and a switch between sources at 600 ms. |
| When may it say that there is nothing more? | If it was current 600 ms before the reader *asked*. A fetch that has waited may use up to a second of that wait. Events themselves are served at any age. | Three limits. A limit at the moment of the answer alone gives errors whenever a look takes over 300 ms. |
| What does a fetch do meanwhile? | It waits for up to 750 ms, even if other partitions have events. | Answering at once, with an error for the late partition. Clients then ask for Metadata and back off. |
| An owner whose replica has more than it has? | The replica serves, until the owner has caught up. | Answering ListOffsets from the owner alone, which may be behind what another node has served. |
| An owner that echoes at once, and whose puts are slow? | The echo says how long its oldest put has taken. That put may have landed and been read, so [answers count all of that time](bugs/l14-member-behind.md). Looks count only what exceeds the member's own round trip to the store. | Holding the echo until the puts are decided. On a store that is slow for all, every member would then be late, and would add its looks to the store's load. |
| A feed that is late but flows? | The member stays in the maps. | Leaving them, which sends all of a crew's clients to the owner that is behind already. |
| How long does a question wait for the owner? | 600 ms, or not at all if the owner is 300 ms behind already. | Always 500 ms. With the recommended settings franz-go gives OffsetForLeaderEpoch 750 ms, and reads nothing of a partition until that is answered. |

The first fix was smaller: a node remembered each end that it had listed, and turned to the mirror for it. That was a third mechanism beside two, and lasted one commit.

## A wrong guess

A mirror took an empty slot for the end if it had had news within a second, on the ground that collection takes longer. We kept that at first, and the simulator, which now holds the store's
path to the 600 ms too, failed at seed 942: on a store of 1 to 10 ms, segments were packed, checkpointed twice and deleted within 300 ms. Now every look ends with the listing of rule 3, so
each one is a confirmation, and no rule rests on how slow collection is. That costs a listing a look, $43 a month for a member whose feed is always late. New events are served before it returns.

A second failure, at seed 1304, was a replica that was dropped as unused while a question still waited for it. The answer then came from a log that no fetch would see.

## Under faults

`driftlog-chaos --duration 2m --strict`, seeds 1 to 6, and seed 7 for 90 s with only cuts, freezes and troubles of the store. They had franz-go alone, on eight cores that other runs
shared, at a load of 4 to 24. Seeds 1 and 2 ran before the fix above, and only 6 and 7 after the second. Both promises were kept in all seven, over 13,943 answers of "nothing more".
In seed 4, two answers were over 600 ms behind by less than the machine was starved. No probe took over 1.31 s to be readable.

Live groups still got 0.05 to 0.47% of their events after 2 s, the latest after 8.8 s. In the four histories that we went through:

| what had just happened | |
|---|---|
| A node was cut off from clients. | It is named until it yields, 4.2 to 4.7 s later. This was in all four, and the largest cause in two. |
| A node froze, or several failed at once. | Some of one client's partitions stood still for 2.5 to 5 s, at times until the node woke, with no fetch of theirs waiting there. We take it for another request to that node, and have not shown it. |
| An owner's puts hung, or a member was cut from it. | 2.3 to 3.7 s, in seeds 1 and 2. We took it for OffsetForLeaderEpoch timing out, which is why a question no longer waits for an owner that is behind. The history does not record that request. |

## What it cost

| | before | after |
|---|--:|--:|
| states of a lane at a node that does not own it, for readers | 2 | 1 |
| kinds of look | 3 | 1, with or without a leap |
| places that seed one from another | 7 | 4: a standby's fold, an owner's at its end and before a look, and a peer's image |
| named durations | 28 | 19 |

`fan-out` on four nodes, at 20,000 events/s with six groups, three times each in turn on the same machine:

| | before | after |
|---|---|---|
| due-to-read p99, ms | 213, 219, 209 | 228, 210, 210 |
| store requests a second | 52.5, 52.3, 52.9 | 52.1, 52.3, 52.2 |
| events a core-second | 11,400, 12,700, 13,000 | 11,700, 13,200, 13,800 |

The code is some 250 lines longer. What a goroutine used to decide is now a state machine behind an interface, and a follower has to fold into a log that the feed advances too.

## An owner that others have overtaken

Members now read the store as soon as their feed is late. In the fault run an owner was cut from the store just as a put landed. Its members served those events, and for 800 ms it went on saying that there were none,
though its own Metadata no longer named it. Nothing is promised of an owner's high watermark, but a client cannot tell that such a node is one. So an owner that is too unwell to name itself now treats the end of a partition as any replica does:
it serves what it has, and says that there is no more only if the store has just shown that.
