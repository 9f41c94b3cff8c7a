# Nothing is written that cannot be read

## The problem

An independent review had the store refuse a lane's segments for some seconds while bulk producers wrote. With the window full, everything piled into one
draft. At `--memory 16GiB` that made a segment of 1,208 MiB, which was acknowledged, and which no successor could get: the store client stopped at 1 GiB.
Past 2 GiB an int32 overflowed. `SegmentBytes` looked like a limit, but only said when to flush early.

So we went through every limit that a reader enforces, and asked which writer could pass it. Only the first was reproduced on real processes.
The others were found by reading, and each now has a test.

| the reader's limit | how a writer could pass it | now |
|---|---|---|
| a get of 1 GiB; int32 places in a body | a backlog of appends | a body has at most 16 MiB |
| a peer's frame of 64 MiB, which carries a segment's head | a backlog of commits; the notices of many packs | a head has at most 48 MiB, and upkeep is divided among segments |
| the same | one OffsetCommit of 100 MB that names a partition again and again | a shard's step has each key once |
| the same | a release took all its shards, of up to 16 MiB each, and every partition's root | parcels are chosen by their bytes |
| the same | groups with a pattern grew with each new topic, past the shard's bound | new partitions wait for room |
| the same frame, for a relay | an answer with the roots of thousands of partitions | an answer has several frames |
| a get of 1 GiB | a checkpoint's root: 64 full shards, or the roots of 100,000 partitions | fragments |
| the same | a catalog slot: 256 changes, each as large as a request | changes take as many slots as they need |
| the same | the catalog's checkpoint: the settings that we ignore could be of any length | 64 MiB of settings in all |
| 31 bits | topic ids, and a group's generation | refused; the generation goes back to 1 |
| 62 bits | offsets | refused |

Packs were bounded already, by their target and one run. Their index pages come on top, and lanes' partitions fill their pages in step, so the largest
object is now 2 GiB. That also makes a segment of release 0.1 readable up to where its int32 overflowed.

## A full draft

- **Park what does not fit.** This is how `Throttle` holds appends back, so one queue might have served both. It cannot: a throttled lane waits for a pack's
  notice, which must overtake the appends, while a `Freeze`, a `Confirm` or a group's next record must not. Every event of the owner would have needed a parked form. Not built.
- **Cut the draft, and let its put wait for the window.** Chosen. Everything is still accepted at once and in order, and a slot that waits is a flight like any
  other, so retries, freezes and refusals needed no change. Only the head's clock and `Committed` are filled in later, at the put.

The backlog's bytes are copied while the store is still away, where before they were copied when it came back. We expected no new peak, and found none that
two runs could show: with `--memory 1GiB` and 41 s of refused puts, resident memory peaked at 720 and 722 MiB before, and at 664 and 773 MiB after.

| 22 producers, `--memory 16GiB` | largest segment | a successor |
|---|--:|---|
| before | 1,208 MiB | could not read it (the review's finding) |
| after | 15 MiB | gives every acknowledged event |
| written before, read after | 1,208 MiB | gives 124 of the 124 in the partition that was read |

With 42 producers and 32 GiB the largest is also 15 MiB, and no node crashes.

An owner that is asked to hand over no longer puts a backlog first. It seals the first slot that it has not put, and those who waited retry at the next owner.
We guessed that the simulator's 2 s for a hand-over would demand this, and it does not: 1,500 seeds pass without. It stays because a gigabyte can take longer to put than SIGTERM allows.

## A large checkpoint

Admission could bound the root only by refusing partitions and groups that a lane serves well, and a part for each kind of content would need a rule for each
field that is ever added. So a root over 48 MiB is cut as bytes. Its fragments first had a prefix of their own, which cost each sweep a listing, and two tests that count
an owner's requests failed. They now lie among the checkpoint's parts.

## The last check

Counts are too many to guard one by one, and the decoders already know their limits. So a node decodes each head before it puts it, and does not put one that fails.
`BenchmarkCheck` takes 67 to 70 µs for a segment of 1,024 batches, which is 0.3% of a core at 43 flushes a second. A failure does not crash the node, since a client's input may be
its cause: the lane is given up, or the chore fails, and an alert fires. Epochs, leader epochs and lane numbers have only this check. 2³¹ takeovers are 68 years at one a second.

The simulator makes the same check of every write, and there it fails the run. One seed in four has heads of 700 or 2,000 bytes and bodies of 500 or 4,000. In 10,000 seeds the rarest of
the eleven new paths, a parcel that fits in no segment, was reached by 42. The two new mutants are caught by the first seed.

## Left as it is

- A root of over 4 GiB is refused, so that lane's segments are not collected until it shrinks.
- A message with every node's statement has no check of its own. It would take millions of relay appointments to fill a frame.
- The simulator does not reach 2 GiB, the shard's bound, the settings' or the relay's frames. Unit tests do.
