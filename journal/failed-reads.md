# What a failed read proves

**The problem.** An independent review failed the gets of `producers/` for 20 s, and lost no object. An idempotent retry was stored twice, and brought a deleted key back.
The node had called the spill damaged, since the store served another object meanwhile. It then searched a cleaned log, found nothing, and took the batch for new.
Those are two mistakes: "not served" became "lost", and "not in the log" became "never stored". The simulator had met neither, since the first was in a shell that it replaces.

## The type

`store.Result` had `Found`, `Data` and `Objects` beside `Err`, and a failed read left all three as a missing object does. They are private now.
`Bytes`, `Listing` and `store.Decode` return the error with the value, and `Absent` is true only if the store has said "no such key".
A decoder never sees the empty data of a failed get, which it would call damaged.

| option | why not |
|---|---|
| A field with three values | `!= Found` compiles, and is the same mistake. |
| A lint for `Found` without `Err` | It cannot follow a result into another function, as most of them go. |
| **Private fields** | Chosen. The compiler listed every caller. It does not stop one that turns an error into damage on purpose, so that decision has moved to where the simulator runs it. |

## Every read

"Waits" means that the request is retried until its context ends, and that the caller then returns that error.

| object | read by | if it is absent | if it is not served |
|---|---|---|---|
| spill | an idle producer's append | The log stands in: see below. | **Was taken for lost.** See below. |
| spill | its rewrite | A partial spill takes its range, if the state still names it. | Its range is left alone. |
| slot | an owner's probe | It is still the owner. | Waits. It gives the lane up if the context ends. |
| slot | the read-back of a put | The put is sent again. | Waits. |
| slots, open record | a follower or a replica | The lane ends here, once a listing shows no later checkpoint. | Waits. A replica is not confirmed. |
| open record | an owner's check for a successor | It has none. | Nothing is shown. |
| open record | a takeover | It is lost, if packs or a peer prove it. | The takeover fails. |
| open record | a sweep | That epoch's slots stay. | The same. |
| listing of slots | a takeover | No later segment vouches for a lost one. | The next 512 slots are read instead. |
| listing of slots, checkpoints or packs | a follower, replica or takeover | There is none. | Waits. |
| segment | a fetch, a seek, a search for a retry | It looks again in a newer state, and then reports damage. | A retriable error. |
| segment | a new owner's pack | It is set aside, and kept. | The same, after 30 s. Readers still get it from its key. **Was counted as damage,** which raised that alert. |
| segment that is set aside | a sweep | It is passed over. | It stays. |
| segment with a release | an adoption, a replica | An error, and the move waits. | The same. |
| checkpoint, fragments, parts | a follower or a replica | It lists again, and then reports damage. | It takes the other checkpoint, or waits. |
| checkpoint | a sweep of parts, a lane that lets packs go | Nothing is deleted. | The same, with an error. |
| pack, index page, base | a fetch, a seek, aborts, a search for a retry | It looks again in a newer state, and then reports damage. | A retriable error. No batch goes without its aborts. |
| pack, index page, base | a pass | The same. | It cleans only what is before it. |
| pack | a merge, a rewrite | The same. | Those packs are left. |
| head of a pack, index page | a burial, a sweep | The pack has gone already. A missing page spares what it may lead to. | The pack stays. |
| index page | retention | It is passed only when its ref says that all of it has expired. | The same. |
| hint of a sparse pack | reclaiming | A hint goes with its pack. | The hints stay. |
| listing of packs, spills, slots, parts or hints | a sweep | Nothing is deleted. | The same, with an error. |
| catalog slot | any refresh | The catalog ends here. A past one is damage. | An error. The catalog is not confirmed. |
| catalog checkpoint, and their listing | a start | The slots are read instead. | The same. |
| listing of id blocks | InitProducerId | It claims from the first. | Waits. |
| broker id | a start, by read-back | The put is sent again. | Waits. |
| cluster record, mark, listing of leftovers | a start, a command | A cluster is founded, if nothing else is there. | An error, unless another object shows the mark. |
| cluster record | the watch on the bucket | The node stops serving. | Nothing. |
| heartbeats, and their listing | the roster | Nothing. | Nothing. At worst a living owner is replaced, which is safe. |
| heartbeats, and their listing | `upgrade` | The node has left. | The command fails. |
| knock | the roster | Nobody has knocked. | Nothing. |
| greeters | a start | There are none. | It asks again, and writes nothing until it knows. |
| trial object, a pack on trial | fitness | An answer. | A failure, which counts only if peers pass. |
| its own objects | the proof of the store, `doctor` | The store is unfit, if it had taken the object. | An error. |
| any | `verify` | It asks again, and then names it. | **Its events were called lost and the bucket damaged,** and other objects were blamed for its lack. It is now named as not served. |

The S3 bucket says "absent" only for `NoSuchKey`, and a folder only while its root is there.

## When the log may stand in for a spill

| option | why not |
|---|---|
| Never, while the spill is only unserved | The simplest. But a disabled key would stop every idle producer for good, though the log has all that is needed. |
| If the log has never been trimmed or cleaned | No old topic qualifies. And the search for one batch ignores other epochs, so it would let a fenced producer in. |
| If the batch's timestamp is later than the spill | Timestamps are the producer's, and may lie in the future. |
| **If it has the producer's last five batches, or all since sequence 0** | Chosen. Those give the very entry that the spill has. Otherwise the append is left in doubt, and retried. |

That reads back from the spill's end through other producers' batches, for up to 15 s. On a busy partition the store's return may well come first.

A spill that is *lost* never comes back, so a refusal lasts until the producer takes a new id.

- **A trimmed log stands in.** A batch whose original has expired can be stored once more, as on a Kafka broker that has lost its snapshot. To refuse would stop idle producers on every old topic.
- **A cleaned log does not,** unless it still has the producer's last batch. Kafka's cleaner keeps that batch's header, and ours does not. The original's events may be live, or deleted by a later tombstone.
  Transactions are exempt, since their ids outlast a restart, and nobody retries a batch of a transaction that has ended.

## The simulator

`TestAnUnservedObjectIsNeverTakenForMissing` fails every get of one kind of object for 35 s, patient or not, while topics are cleaned and nodes crash. It has a random stream of its own.
`make sim` runs 100 seeds, in 26 s of processor. Three mutants restore the old mistakes, and one of the first six seeds catches each.
Our first version had not caught one of them when we stopped it: ordinary producers are answered long before their batches are cleaned. So each partition now has a producer that hears no answer.

## A spill that goes with its topic

Seed 1256 of the simulator stored a batch twice with no object lost. Its topic had just been deleted, and another node had swept the topic's spills.
The owner had not heard of that, took the spill for lost, and let a trimmed log stand in. Nobody could read the copy, but its producer got a second offset.

Sweeping only once every lane has dropped the topic would need the other lanes' committed state. A spill's rewrite already asks the catalog before it calls one lost, and a recall now does the same.
