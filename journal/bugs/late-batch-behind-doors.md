# Behind a door, a split let a late batch be stored behind a later one

**Found by** an independent review of `late-batch`. With no fault and no retry Kafka keeps the order, since only one broker takes a partition's batches. Here any node takes them.

**How it shows.** A producer without idempotence has event 1 on its way to broker A. Lanes split, Metadata names broker B, and event 2 is stored through B. Then event 1 arrives, and is stored too.
`TestNoBatchIsStoredBehindALaterOneWhenASplitChangesItsBrokerBehindADoor` has 64 such producers that name themselves librdkafka or Java, half with `acks=0`. Without the fix all 32 whose broker changed were reordered.

**The cause.** A door's clients all counted as sharing their name. So a late batch was refused only if timestamps showed it to be a second late, and never with `acks=0`.
The owner could not do better, because it did not know which of two routes was the older.

**The fix.** Behind a door that is known: a partition has one broker at a time. The node that reads a batch says whether it strays, that is, whether Metadata would now name another broker.
The owner remembers each client's *lead*, the broker of its last batch that did not stray, and refuses a stray batch on a connection that is older than the lead. It hands leads on in its legacy, as one more kind of trail in the same layout.

| option | |
|---|---|
| Never change a partition's broker. | That alone gives no second route. But brokers would no longer lead to lanes, and [five appends in six would be forwarded](../doors.md#how-many-brokers-and-where-they-lead), for idempotent producers too. |
| Do so only for producers without idempotence. | Metadata does not say who asks, and comes before the first batch. The change to the fixed map would itself be a second route. |
| Refuse every stray batch, as Kafka does. | Each split would refuse all that Java has in flight, which it sends again in reverse, and drop what `acks=0` has. Today those are stored in order. |
| Give all of a door's clients the fence. | The same, and at every takeover too. |
| **Refuse a stray batch once its client has come by the new broker.** | Chosen. A producer with a name of its own is then refused only a batch that has really been overtaken. |

Only the last was built. The others lost on [what refusals did to real clients](../order-across-routes.md#refusing-on-doubt).

**The cost** falls on producers that share an address and a `client.id`, since one's timely batch with the old map looks like the other's late one. Two rules spare most of them:
a batch whose timestamp is after the lead began is taken, and so is any of a name that has had two connections to one broker in use together in that partition.
Any other is refused once for each change of brokers, as on Kafka at each change of leader. With `acks=0` that loses it, and what follows on its connection. [A drop for direct clients](l11-late-batches.md#dropping-a-late-batch-with-acks0-built-and-not-kept) hit producers with names of their own, which this cannot while nodes agree on the map.

## What is left

The aim was to make this impossible, and it is not. Behind a door a late batch can still be stored behind a later one if:

- its producer is known to share its name, or reaches the doors from two addresses;
- its timestamp is later than the next event's, and also than the time at which that one reached its node;
- the partition has gone back to its broker meanwhile, or its node has not yet heard of the change, or is slow to pass on a batch whose timestamp is later than the next event's;
- the partition's owner has failed in between, or has left no room for the lead among a legacy's 64 trails.

The older rules still apply in those cases. A client that retries sends a refused batch again behind the later one, as on Kafka. Only idempotence has no condition, and `require.idempotence=true` can now be set for a whole cluster.
