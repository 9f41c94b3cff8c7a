# A node that wakes served a deleted key

**The problem.** An independent review froze an owner, deleted a key through its successor, and waited for the tombstone to go. The woken node served the old value from memory,
and the reader went on at another node and never saw a tombstone. Only "nothing more" was confirmed after a pause. We had held that committed events are true at any age,
which forgets that they can be deleted. The same went for DeleteRecords, retention and deleted topics, for replicas, for the offsets in an answer that names a preferred replica,
and for a node that was cut off instead of paused.

| option | why not |
|---|---|
| Confirm every fetch | A round trip to the store for each. |
| Serve events only from a log that is under 600 ms old | Recent events could no longer be read while the store is away. |
| Confirm only the owner's events after a pause | A replaced owner hands its state to its replica, which would serve them. |
| **Give each read the age that its log may have** | Chosen. |

That age is the time since the node last woke. For a compacted topic it is also at most the time for which a new event is safe from cleaning: a minute by default, and no less than a second.
A tombstone that so young a log lacks has not begun its `delete.retention.ms`. Cached packs and bases need no rule, since only a log's state leads to them.

**What it costs.** A fetch looks up each of its topics once, and compares a time for each partition. Commits and a feed's echoes are the proof, so a lane in use sends no more requests.
An idle owner makes one get for its first reader after a pause, and one a minute while old events of a compacted topic are read. A compacted topic cannot be read once the store has been away for that minute.

**What it leaves.** A node that is cut off from its peers and the store, and has not been paused, still serves the events of other topics that it has in memory, as a Kafka leader does.
It cannot tell that from an outage of the store, in which nothing can be deleted.
