# Recovering a lagging copy

**The problem.** A replicated bucket lags, and its objects arrive out of order. An independent review made six such copies, and none took writes: a lane whose chain has a hole
stays unavailable, by design. [docs/recovery.md](../docs/recovery.md) is the result.

## Where the new cluster lives

An object that arrives late must change no answer, and the time must not follow the log's age.

| option | late objects | time | why not |
|---|---|---|---|
| Mend the chains in place, with seals in the holes | Replication overwrites a seal with the segment, and a late catalog slot replaces one that the new cluster wrote. | lag | wrong |
| Keep the mark, and skip epochs | Harmless in lanes. The catalog cannot skip slots, and owners would collect the old segments. | lag | wrong, and deletes |
| A new mark, and copy every pack | harmless | age: 700 TB at full size | slow |
| A new mark, and a table from epochs to old marks | harmless | lag | Listings of packs must merge several marks. |
| **A new mark for all but packs, and skip 100,000 epochs** | A late pack has an old epoch, no root leads to it, and the sweep takes it. | lag | chosen |

The new keys are in a folder, `recovered/MARK/`. With a suffix, as other marks have, every sweep would list the old cluster's millions of segments for ever.
`cluster` could not name the new cluster, since a late copy of the old record would replace it. So `recoveries/` does, which costs a node one listing at its start.
That put is the recovery's commit: until then nothing reads what it has written, so it needs no resume logic. `cluster` then gets a fence, which stops paused nodes and earlier builds.
The write version does not change. The fence has format 3 in its envelope, and that alone keeps 7108f58 out.

A late *delete* of a pack is not harmless. Only copying all packs would make it so.

## How much is kept

The first idea was the last state of each lane whose objects are all there. That loses much: one missing pack would undo every later checkpoint, although its events are still in segments.
So each partition is judged by itself. It takes the root that leads furthest, followed by any section or run that is known to be committed, and that tail is packed anew.
A pack has only committed events, announced or not. A segment counts if a later header, open record or checkpoint vouches for its slot or the one before.

## Transactions

A commit marker does not say what else its transaction wrote, and the shard forgets that once the markers are written.

| option | |
|---|---|
| Cut every lane at one time | There is no shared clock, and under load some transaction is between its markers at any time. |
| Put the count of parts in each marker | Exact, but it changes the format and the commit path, does nothing for existing buckets, and a group's part has no marker. |
| Cut until no transaction lacks a marker | Each cut takes other transactions' markers, and so on back to the start. |
| **Read the parts from the shard's segment that commits, and write again the markers that a cut takes** | Chosen. A cut then harms only transactions that committed after it. |

Where that segment is gone, times decide, and a producer's markers that cannot be told apart stand or fall together. That can lose much, but only in a copy that gets deletes and has no versions.

The first version met a new half-visible transaction in every few thousand copies, and each got a patch. [A review](reviews/recover.md) found them to be of one kind, and replaced the patches with one rule:
**a transaction is shown only on proof that all of it is kept, hidden only on proof that none of it is shown, and absence proves nothing.**

| for a lane that ends as an idle one does | |
|---|---|
| Take it to be idle, unless something else is known to be missing | The first version. It keeps most, and is wrong in silence if the lane had woken. |
| Refuse | Most copies have such a lane. |
| **Take it to lag, by `--max-lag` at most** | Chosen. A copy with its history loses nothing by it, and `--max-lag 0` is for one that is complete. |

## What the tests found

- **A killed run poisoned the next.** Its packs share the old packs' mark, so the next run took them for the old cluster's, with their added markers. Their epochs now give them away.
- **A part's term is not its batches' leader epoch** once an owner has raised that. Matching on it dropped parts from their transactions, and left those half visible.
- **Offsets can be all that is left of a transaction.** A group's checkpoint had the commit, and no marker or record had arrived, so nothing was found to undo. A group's history must now begin before the first loss.
- **A late message can enlist a closed part again,** in the next transaction (one copy in 3,000). That transaction then vouched for a part whose real companions were lost. A part now counts as seen only if its own commit must be in the same history.
- A lane's clock gives only a time that has *passed*. Using it as the time of a commit erred on the unsafe side.
- **Judging by time alone lost transactions from a bucket that lacked nothing,** if they were in its last seconds. What one lane has committed is in order, and needs no clock.
- Two more faults came from parts that begin before their log's start, and one from taking a producer's later offsets as proof about its earlier ones.
- A partition that has been released and not adopted is only in a segment from before the checkpoint.
- A log can begin inside a batch, at its start or at the end of its base.
- **Only real nodes found this one.** A read skipped the search for packed aborts if the partition's state had none, which no node's own state could bring about. The simulator asked the index itself, and passed. Aborted events were served.

## aiokafka

It alone skipped events after a recovery, and we took it to keep its position through a rebalance. It does not. Told that its id is unknown, it forgets the id, and then commits its positions
with generation -1, which an empty group takes from anyone. So it overwrote the recovered commits, and a later restart would not have helped.

A recovered cluster now refuses such a commit on a connection whose member has just been turned away, until that asks to join. aiokafka then read 150 of 150 new events, directly and through a door, where it had read 100.
Other clusters take the commit as Kafka does, since after an ordinary expulsion it saves repeats.

## Figures

| what | result |
|---|---|
| The simulator | See [the review](reviews/recover.md#figures). The rows below are from before it. |
| Three nodes on three lanes, 96,800 events in 32 s with one node killed. Six copies, in which each object lags by up to 2, 8 or 20 s, with and without deletes. | All six recover in 0.4 to 0.9 s on a local folder, and keep 96%, 81% and 50% of the events. After their late objects had arrived, each was a prefix, took writes and passed `verify`. |
| Reads for a lane with a pack a minute | 159 at 200 minutes of age, and 189 at 4,040. |
| Every object deleted from a bucket with versioning, on versitygw | All events come back. |

In the simulator about one copy in ten loses some group's commits. Its lanes write checkpoints every second or so, so a copy with deletes has next to no history.

Not measured: a copy at full size, and Amazon's own replication.

## A copy that gets deletes and has no versioning

Such a copy has only the last 10 to 20 s of each lane's history, and an object can go before the one that replaces it comes. A `cp` of a live bucket is one too.
**If it lags by more than that, partitions with transactions can lose nearly everything.** Read the report before you pass `--yes`.

- A partition ends at the first pack that is missing, however old that is.
- A transaction whose record has gone is kept only if it ended while every partition and group is known to have been whole. An idle lane looks just like one that lags, so with one of those the cut can go back by all of `--max-lag`.
  With a client from before KIP-890, that producer's earlier transactions may have to go too.
- Groups lose their commits if those could be a lost transaction's. The report names them. Set their offsets with `driftlog group seek` before their consumers start.
- The command **refuses** if the cut would go further back than `--max-lag`, or if a partition may have been compacted with a transaction that is not kept.

`--max-lag 0` avoids all of this for a copy that is complete. `--keep-unproven` keeps such transactions and commits as they are, so **one may be half visible,** and the report says so.

## Clients that were not restarted

This was measured while new events still took the lost offsets, as they now do only with `--reuse-offsets`: see [outlives-a-recovery](bugs/outlives-a-recovery.md).

This is what clients with default settings did when they were not restarted. Each consumer was in a group, and had read 50 events that were then lost. It came back to a partition with 150 new events.

| client | consumer | producer |
|---|---|---|
| franz-go | Reads nothing, and reports UNKNOWN_TOPIC_ID until it is restarted. | Fails with UNKNOWN_TOPIC_ID until it is restarted. Release 1.18.1 goes on. |
| Java 3.9.2 and 4.4.0, librdkafka, KafkaJS, Sarama, kafka-go, kafka-python, aiokafka | Joins its group again, and reads all 150. | goes on |

Each did the same directly and through a door, in one run of `go test -C test/clients -tags clients -run OutlivesADisaster -disaster -v`.
The last row rests on the consumer's going back to its group's commit, so it may get some later events first, and then again. Do not count on it for one that assigns itself partitions, or keeps its own offsets.

## Limits

- **A delete that is replicated after the recovery** can remove a pack that the new cluster reads. That is why the replication must stop first.
- The time that it prints for users and ACLs is the date of an object in the copy. S3's replication keeps the original's. If your tool does not, subtract its lag.
- It reads the headers of the last `--max-lag` and four more minutes of segments, and packs anew the events after the first missing pack. It also reads the events from three minutes before the last time at which everything is known to be whole.
  With `--whole-log=false` its time so follows the lag, and not the log's age, unless a segment was ever set aside. [By default](bugs/recovered-without-a-pack.md) it lists every pack and reads every page too.
- Where a transaction's record has gone, its markers are taken to have been written within two minutes of its commit.
- A copy with no sign of transactions is not refused for a partition that was compacted after the rest of the copy ends. The cluster's very first transaction could be half visible there, and the report names such partitions.

The command refuses a bucket in which a node's heartbeat still changes, which takes it up to 12 s to tell. A node of the old cluster that was only paused stops when it wakes.
Builds that have no `recover` command do not start on a recovered bucket.
