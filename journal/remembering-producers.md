# Remembering producers

## The problem

An independent review of 0.1 showed three failures with real clients.

| what happened | why |
|---|---|
| A partition held `second, first, second`. | It had forgotten the producer, and took a sequence that came twice for the oldest. franz-go sends its *second* batch on each new connection while the link breaks on the first. |
| A running Java producer got no ack for two minutes in a topic that had been made again. | It went on with its old sequences, and we waited for sequence 0. |
| Java reported success with offset -1. | It retried a batch after five later ones. We remembered five. |

Forgetting also put a condition on "never twice" that the brief does not have: retry within the hour. And the table did not
scale. With 40,000 producers replaced every ten minutes, an hour is about 120 million entries. A full table refused new
producers, and every checkpoint held all of it.

All of these are one question: what does a partition know of a batch that its table cannot place?

## Options

Only the last was built. The others fell to an argument.

| way | why not |
|---|---|
| Forget, and answer UNKNOWN_PRODUCER_ID, so that the client starts a new epoch. | That is safe only if none of its unanswered batches was stored, and that is exactly what has been forgotten. franz-go and librdkafka also start the new epoch on *every* partition, and this one knows nothing of the others. |
| Forget, but keep the greatest timestamp of what was forgotten. A batch with a later one is no retry. | It needs no clock, and settles most cases. But the retry itself still has no answer, and one event dated next year spoils it for everybody. |
| Keep nothing, and search the log for every stranger. | A producer that sets its own timestamps makes each search read the whole partition. |
| Files of idle producers that overlap, merged in tiers. | A lookup needs a filter for each file, and merging hundreds of megabytes does not fit a 128 MiB node. |
| **Spills that never overlap, and the log for what is older than an entry's five batches.** | Chosen. |

## What was built

**A table is a cache.** An entry that has been idle for `--producer-expiry`, or is among the least recent when memory is short, goes into
a *spill*: an object with one partition's producers for one range of ids. A notice in the chain commits it. An append from an id in
that range waits for one get, with its producer's later appends behind it, and its segment carries the entry back, so the fold never reads a
spill. A node takes a new block of ids every five minutes, which keeps new producers above every range: they wait for nothing.

A spill goes once its events have left the log *and* it is a week old. So the log can never hold an append twice. If a spill is lost, the
log is searched in its place, and appends go on. A *partial* spill takes over its range once there is more to put there.

**An old retry is looked for in the log.** It has its original's timestamps, so the index for seeks by time leads there. If the original has
been deleted since, it has no offset, and only then is the answer DUPLICATE_SEQUENCE_NUMBER. A final error would be worse:
Java answers one by sending its other batches again under a new epoch.

**A stranger may begin at any sequence,** as in Kafka, once *one connection* has been refused that batch and has sent it again with no
earlier one between. Should an earlier batch come after all, it is refused, and is neither stored nor acknowledged.

**A checkpoint's parts hold what has changed** since its owner's last one, so they cost at most one entry (about 22 bytes) for each
append. All entries are written again when the parts have grown to three times the table. Each owner begins with a full set. To
build on a predecessor's parts would save that, but the predecessor may be a zombie that is about to delete them.

## Wrong guesses

- **"The timestamps will find it."** The first search only went forward from the batch's time. The simulator's events all had the same
  timestamp, so it read partitions from their start, and two seeds in 3,000 made no progress for 15 s. Applications that backfill do the same.
  Sequences rise with offsets whatever the timestamps do, so the search now strides back from the producer's last batch and then halves.
  It also notes the batches that follow the wanted one, since Java retries those next.
- **"Only a fault makes a gap."** Refusing a stranger's first batches is a passing reason too. The batch after them was called out of order
  (seed 116 of that day's code).
- **"Timestamps tell a new start from a retry."** Not once the first batch has been deleted, as a seed with timestamps that run backwards showed.
  Only Java retries so late, and it never starts again within an epoch, so that one case goes by the kind of client.
- **"An answer is void once its spill has been rewritten."** A search that took longer than a busy partition's spill lasted was then begun
  again for ever (seed 3729 of that day's code). Only the producer's own next batch, or a move, changes its entry.
- An entry can leave the table between an append's being accepted and its being folded, if a spill's notice is in the slot before.
  The segment then has to carry the entry although it was in memory.

Reading 0.1 for this also showed a false ack. A client that began its sequences again without a new epoch was told that its new events were
duplicates, which clients take for success. A batch now counts as a retry from the log only if its timestamp matches too.

## Figures

`make scale SCENARIO=turnover` is a tenth of Kestrel's producers at their own rate: 4,000 of them, 60,000 events/s into 512 partitions,
each replaced every ten minutes. Three nodes of 1 GiB, the store and the load shared one machine of eight cores for 25 minutes, and a node was killed every three.

| | |
|---|---|
| appends that failed, answers that were wrong | 0, 0 |
| of the events' bytes: checkpoints' roots, their parts, spills | 0.20%, 2.23%, 0.23% |
| entries in memory | level at 3.0 to 3.3 million, which was all the room there was |
| appends that looked at a spill, cached or not | about 3% |
| peak resident memory | 906 MiB |
| ack p99 | 375 ms; 294 ms in one run of 13 minutes with the same kills and no producer replaced |

An earlier run reported two events out of order. The load had given a producer its new id while events were unanswered, and no order is promised
between two ids. It now waits until none is.

A node of 128 MiB takes two million new producers without refusing one, and a successor recognises their retries
(`TestAFloodOfNewProducersIsTakenWithinMemoryAndNoneIsForgotten`). Java's first ack in a topic that was made again comes within a second.
