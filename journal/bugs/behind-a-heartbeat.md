# franz-go reads late while its heartbeats are held

**This bug is open, as `behind-a-heartbeat`, and [much narrower](#making-way).** It was hidden for as long as `late-delivery` excused every delay: see [closing three gaps](../gaps-in-the-checks.md).

**How it showed.** In one run of seed 3001, on eight cores, three stretches of late events had none of that bug's causes. Each was a single franz-go group's, and the other four groups were on time.

| at | what had happened | late events | worst | the member's requests at a sound node |
|--:|---|--:|--:|---|
| 40 s | An owner was killed just as partitions moved. The takeover came 2 s later. | 36 | 2.3 s | Commits and heartbeats timed out twice in a row. |
| 346 s | An owner was killed. Its last lane was taken after 4.6 s. | 359 | 4.0 s | They timed out five times. An OffsetForLeaderEpoch ended with them, at 348.46 s. |
| 653 s | The store took no large puts. | 7 | 3.5 s | They timed out five times. An OffsetForLeaderEpoch ended with them, at 653.10 s. |

**The likely cause.** Each member had just had a fetch refused. franz-go then reads that partition no further until OffsetForLeaderEpoch is answered, and it asks on the connection that has its heartbeats and commits.
A node answers a connection's requests in order, and holds a group's request while that group's lane cannot write. So the question waits behind the heartbeat, and is lost when the heartbeat's timeout closes the connection.
The history has only waits of 600 ms or more, so it shows that twice, and not in the first stretch. No test isolates it yet.

| option | |
|---|---|
| Refuse a held heartbeat or commit once a later request is waiting behind it. | Built later: see below. It needs care, since a refusal sends franz-go looking for its coordinator, which is how it loses sessions in `refused-twice`. |
| Count it as a cause of `late-delivery`. | Its fix would then narrow no check. |
| **List it by itself.** | Chosen. It is expected only of franz-go groups, and only for the time that a fault held such a request, and as long again. |

## Making way

It shows in virtual time: five nodes with a lane each, nine franz-go groups with short timeouts, and a kill whose takeover the store holds up for 4 s, with a second kill 1.2 to 1.7 s later.
The group whose shard is on the ownerless lane read the *other* lanes' events up to 4.4 s late. One kill alone made nothing late.

A heartbeat or commit that has waited 0.5 s now gets COORDINATOR_NOT_AVAILABLE as soon as an OffsetForLeaderEpoch is behind it. It would have got that at 3.5 s.
No other request has that effect: some libraries send Metadata there often, and on a slow store their commits would never be answered.

| 320 runs: that fault or two kills within a second, with one lane or five | groups with an event over 2 s late, of 2,880 | worst | sessions lost |
|---|--:|--:|--:|
| before | 43 | 4.36 s | 12 |
| with this and [the shorter wait for a failed owner](held-for-an-owner.md#a-shorter-wait-for-a-failed-owner) | 6 | 2.21 s | 1 |

In 120 runs each, this change alone took the late groups from 14 to 9, and the worst from 4.14 to 2.28 s. We had feared more lost sessions, and saw no sign of that.

Giving franz-go no leader epochs, as librdkafka gets, would end the question altogether. It was not built: every batch of every fetch would be sent in more pieces, and programs would see an epoch of -1.

The excuse stays, since a heartbeat can still hold the question for 0.5 s, and a Metadata request until its timeout.

## Narrowed

A heartbeat or commit that has waited 0.5 s now gets COORDINATOR_NOT_AVAILABLE as soon as an OffsetForLeaderEpoch is behind it. That was carried over from the work [above](#making-way) while it was set aside.
Without it the check in `TestACommitThatCannotBeStoredMakesWayForAConsumersCheckOfItsPosition` takes 3.5 s. The cost is a retry of that heartbeat or commit.

## franz-go then rests for a second

In a `make chaos-fresh` with seed 643679976, an owner's requests to the store took a second longer, and it gave its lanes up. A member's OffsetForLeaderEpoch timed out there at 844.67 s.
Its next, at a sound node, stood behind a commit, and ended with that commit's timeout at 846.09 s. The member asked for Metadata 1.00 s later, and fetched at 847.36 s. The event took 3.16 s.
So each check that is lost costs its own wait, and then franz-go's fixed second before it tries again.
