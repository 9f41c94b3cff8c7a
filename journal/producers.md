# Producers' sequences

## The problem

An idempotent client treats OUT_OF_ORDER_SEQUENCE_NUMBER and UNKNOWN_PRODUCER_ID as a reason to start
a new epoch, and then sends again, as new, batches that may be stored. So no fault may cause either.
Yet a batch must never overtake its predecessor, which may be sitting in a paused node.

## Which refusal

*This section has been replaced by [one rule](answers-to-appends.md#a-true-gap).*

The first design had a node remember each batch that it refused, and refuse its successors in the
same way. That misses the predecessor that went to *another* node, and it is state to bound. It turned
out not to be needed. With [one exception](reviews.md), an owner never refuses an append for a passing reason: overload makes clients
wait, and losing the store ends the epoch. So a gap can come from a fault only if the partition has
had another owner, the producer is not known yet, or its connection is new (which only the fault run
showed: see [checking-histories.md](checking-histories.md)). In those cases the error is one that clients
retry. Otherwise it is Kafka's, and even then it waits for a round trip, since a zombie's table is stale.

That reasoning missed a case, which the fault run found. When a link breaks with batch n on its way,
franz-go sends the n+1 that it had queued on a *new* connection before it rewinds. So a gap on a
connection that has had no ack for that partition yet is retriable too.

The cost: on a partition that has changed hands, a client with a true gap, which takes a bug in the
client, hears of it by its delivery timeout rather than at once.

## Forgotten producers

*This section and the end of the next are about release 0.1. Both had holes: see [remembering producers](remembering-producers.md).*

An entry is dropped after an hour. The first design let any id that is old enough start at any
sequence. That has a hole: an old producer sends n to a paused owner and n+1 to its successor, which
accepts n+1 and then has to drop or reorder n. Wherever a gap could come from a fault, such a
batch is now refused once. Clients retry from their oldest unanswered batch, so the lowest sequence,
seen a second time, has no predecessor. The application sees one retry's delay and no error.

"Old enough" is per partition: below the highest id ever forgotten there. The hour is on the lane's
own clock, which a segment advances by at most ten seconds, so no pause or clock jump expires anyone early.

## Memory

Twenty million entries must fit in 100 bytes each, with the last five batches of each.

| layout | bytes an entry |
|---|---|
| five (sequence, count, offset) triples in a Go map | over 130 (counted) |
| counts, 32-bit distances back from the newest offset: 64 bytes, in a Go map | 83 to 167, with the map's load (counted) |
| **the same in a slice, with an open-addressing index of 32-bit positions** | **70 to 91**; [digests](answers-to-appends.md) have since made that 85 to 99 |

The slice has no pointers for the collector to follow. It has since been [cut into blocks](bugs/c-copies-of-producer-tables.md), so that a large table grows without being copied.

**Five is too few across a takeover.** Java allows five batches in flight to each node, so it can store five at a new owner before it retries one
that the old owner stored and never answered. [An hour of faults](release-check.md#the-second-hour) met that once, and Java reported success with offset -1.

| option | |
|---|---|
| Remember ten. | 32 more bytes an entry, which is past the 100, and a new stored format. |
| Look for the batch in the log. | It would cover every case, but puts reads of the store on the append's path. |
| **A new owner keeps a copy of the entry as it found it,** when the producer first appends. | At most 256 a partition, which is 16 KB, and nothing is stored. |

Busy producers come first, and only they can need it. A retry that outlasts a second takeover, or the 257th producer's, can still get DUPLICATE_SEQUENCE_NUMBER.
