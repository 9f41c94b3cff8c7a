# franz-go reads late while its heartbeats are held

**This bug is open, as `behind-a-heartbeat`, and no fix was tried.** It was hidden for as long as `late-delivery` excused every delay: see [closing three gaps](../gaps-in-the-checks.md).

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
| Refuse a held heartbeat or commit once a later request is waiting behind it. | Not tried. It needs care, since a refusal sends franz-go looking for its coordinator, which is how it loses sessions in `refused-twice`. |
| Count it as a cause of `late-delivery`. | Its fix would then narrow no check. |
| **List it by itself.** | Chosen. It is expected only of franz-go groups, and only for the time that a fault held such a request, and as long again. |

## Narrowed

A heartbeat or commit that has waited 0.5 s now gets COORDINATOR_NOT_AVAILABLE as soon as an OffsetForLeaderEpoch is behind it. That is from the work that was set aside, which has [the figures](../set-aside/additions.md#making-way).
Without it the check in `TestACommitThatCannotBeStoredMakesWayForAConsumersCheckOfItsPosition` takes 3.5 s. The cost is a retry of that heartbeat or commit.

## franz-go then rests for a second

In a `make chaos-fresh` with seed 643679976, an owner's requests to the store took a second longer, and it gave its lanes up. A member's OffsetForLeaderEpoch timed out there at 844.67 s.
Its next, at a sound node, stood behind a commit, and ended with that commit's timeout at 846.09 s. The member asked for Metadata 1.00 s later, and fetched at 847.36 s. The event took 3.16 s.
So each check that is lost costs its own wait, and then franz-go's fixed second before it tries again.
