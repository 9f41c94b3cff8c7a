# When the store loses a segment

## The problem

A new owner packs the segments that it inherits. One that was missing or damaged failed every pack, the tail filled, and all of
the lane's appends waited: for 5 s in the old test, and otherwise until an operator came. At 40 MB/s and the default `--memory`
the tail fills in about 20 s, by arithmetic.

So the owner has seconds to decide, and cannot know what it is looking at. A 404 may be a loss, a passing fault, DeleteRecords
a moment ago, or a successor's collection while the owner was paused.

## Options

| option | |
|---|---|
| Wait for an operator. | What there was. One object stops a lane. |
| Stop packing only the partitions that were hit. | A busy lane's segment has nearly all of them. |
| Pack a tombstone after some failed reads. | A fault that outlasts the patience destroys good data, and the patience can only be seconds. Collection would also delete an object that is mostly sound. |
| Index a pack that was never written. | No new format, but an index page that falls to that pack would be lost with it. And it is a tombstone too. |
| Keep the runs in the lane's state, beside a gap in the index. | Every reader, seek, relay and move would have to know of gaps. |
| **Pack a stand-in that points at the segment, and never collect that.** | Chosen. |

With a stand-in there is nothing to get right about the cause, because a wrong guess costs an object that is kept and a second get
for its readers. A zombie's stand-ins are in a pack that it cannot announce. Merges, rewrites, retention and moves see an ordinary
chunk, and did not change. Each run has its own checksum, so one flipped bit costs one partition's run and not the segment.

Two bounds keep wrong guesses rare: a segment must fail twice, and a pack sets aside 16 at most. The tests are in
`test/history/damage_test.go` and `internal/log/lane/inherited_test.go`.

## When the header is lost too

Writing those tests showed something worse. A segment that vanished after the newest checkpoint, on a lane with no standby, looked
like the end of the chain. The next owner sealed its slot, dropped everything after it, and gave the offsets out again. The
operator's guide said that this could not happen, and only `verify` knew better, from the count of committed slots in each segment.

A takeover now uses that count too. A follower that has had no offers in the epoch reads the 16 slots after its seal, beside the
listing for rule 3, so it costs gets and no round trip. If one of them shows that the sealed slot was committed, and no checkpoint is
past it, the takeover fails and names the key. Carrying on was not an option: the header may have held commits, a move or a
deletion. A standby has the header and is not held up. With nothing after the lost segment there is no witness, and no cure.

A review found that one offer in the epoch, however old, was enough to skip the look. Now a follower skips it only if its last read
also found that slot and the next three empty, as a standby's does while it waits for a stall. Looking every time would be simpler,
but the slowest of 17 requests is about 50 ms later than one, on every failover.

## What cannot be mended

A lost spill, under `producers/`, costs no events: the log is searched instead. As on a Kafka broker that has lost its producer snapshot, a retry is then stored again if retention has removed its original.
On a compacted topic, an idempotent producer whose last batch may have been cleaned gets timeouts instead, since a second copy could bring a deleted key back. The log names the producer: restart it.

Only a recovery, which makes a new cluster, mends a lane whose newest checkpoint, one of the parts that it names, or a segment after it, is gone for good while no standby has what it said. Its partitions stay
unavailable rather than give an offset out twice. A new owner knows such a segment for lost if a later one says that it was committed, if it or
any node that answers it has followed or served it (it asks the likeliest 64), or if the last owner stopped in good order. Otherwise it cannot tell the loss from a crash before the segment landed, and its offsets are given out again.

A lane that has lost all its checkpoints is in that state too, and keeps its packs until one is put back.

While a lane is in that state, topics can still be created, and the partitions that fall to that lane are unavailable. The first creation through
each node takes 10 s. Only the name of a deleted topic may be refused, because that lane cannot say that it has dropped the topic.
