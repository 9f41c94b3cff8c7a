# Finding the end of a lane

## The problem

A node that takes a lane must learn where it ends, and all its producers' sequences, from a store
that can only list keys in ascending order, a thousand at a time. A lane writes 43 segments a
second. A takeover has about a second in all, and a round trip is up to 150 ms.

## Options

The costs here are counted, not timed.

| way | requests at 14 days | why not |
|---|---|---|
| list the segments | 52,000 pages, if none were collected | grows with age |
| a "latest" pointer, rewritten at every flush | 1 | doubles the puts; a zombie can move it back; some stores allow one write a second to a key |
| binary search on slot numbers | about 52, in series | 5 s; and an empty slot may be collected, or just not landed yet |
| newest-first segment keys, list one | 1 | finds a segment that may be past a hole or a seal, and none of the state |
| **newest-first checkpoint keys, list one, read on in parallel** | 1 list, 1 get, then the slots since | chosen |

Checkpoints are ten seconds apart, so up to about 430 slots follow one. They are read 32 at a time,
then 64, and so on up to 256: four rounds at worst ([at first it was seven](failing-by-chance.md#takeovers-near-2-s)). Only headers are read, by a ranged get. The same
doubling outruns a live owner when sealing, which fills about 13 slots in one round of put and read-back.

Even four rounds is slow for a failover, so the owner sends each committed header to a standby,
which is then always at the end. Its takeover is seal, recheck, open: three round trips. After a
release the owner has sealed its own slot and vouches for it, which leaves one.

## What was not obvious

- Parallel reads see the store at different times. A follower can be told that slot 9 is empty and,
  in the same round, that the next epoch opened after slot 12. That looks exactly like collection
  or damage. Once the open record is there its epoch is complete, so the slots are read again before
  any conclusion is drawn.
- A follower that only watches need not recheck the checkpoint on an empty slot, which would cost a
  listing at every look. If it is wrong it goes on to seal, and rule 3 catches it there.
- At full size the producer tables are over a hundred megabytes a lane, too much to copy under the
  lane's lock. Each partition's table is copied at its own moment, later than the checkpoint's slot.
  That is safe because recording a batch twice changes nothing, and whoever loads the checkpoint
  must fold past those moments before reaching any seal.
