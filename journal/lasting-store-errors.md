# A store error that lasts

## The problem

The store client retried for ever, and a lane's chores shared three goroutines. An independent review showed what follows. With every delete
failing, a lane wrote no checkpoint for the 60 s that it watched, because a checkpoint ended with a delete. With one pack that answered 500, an
event of *another* topic with 10 s of retention was still there after 120 s, because the sweep sat in that get. Both tests pass now.

Reading all the background work found more of the kind. None of these had been seen to happen:

| one lasting error on | stopped | now |
|---|---|---|
| an inherited segment | packing, and then appends | It is set aside, as a lost one is. |
| a small pack that is to be merged | packing, whose turn the merge held | A merge reads first, and takes its turn only to write. |
| a page of the index | the freeing of all later packs of that partition | Retention passes the page whole, and a sweep finds its packs. |
| one key of a delete | the 999 others, and all later collection | The request is tried again in eighths. |
| any four requests for collection | all others on the node, which has four places for them | A request that keeps failing gives up its place. |
| one of a lane's 16 prefixes for packs | packing | The packs that did land count, and the rest get new numbers. |
| a release | every other release to that lane | Each is tried in turn. |
| a pack that a consumer reads | in time, all reads of old data on the node, whose memory it kept | That consumer gets an error. |
| a lane's newest checkpoint | a takeover by a node that was not following | It starts from the one before. |
| a heartbeat, or the catalog's checkpoint | a node's start | It goes on without. |

## Giving up

These were weighed, not measured.

| option | |
|---|---|
| A deadline on each round of a chore | A round's length follows its backlog, so it would cut healthy work short. One bad object would still use up every round. And the simulator has no contexts that expire. |
| Take a 403 as final | S3 answers 403 while credentials are being renewed, and a store can fail one key with 500s or with silence. |
| **A request can be *impatient*** | It is given up after ten errors, or 15 s after it was first sent, and a second more for each megabyte. `store.Call` decides, so the simulator runs the same rule. |

Flushes and takeovers stay patient: their callers have nothing else to do, and a claim must be decided.

What was given up is not undone. Three things follow from that.

- **A put may land later.** After a failed checkpoint the lane is moved on by one segment, so that two attempts never share keys. After a failed
  pack the owner commits a notice with no entries, or a late pack on a quiet lane would stay undecided, and never be swept.
- **A delete may land later.** That is harmless: only what is dead for good is deleted.
- **A failed read proves nothing.** A pack whose head or index cannot be read is spared, even once it has expired. To show it dead without
  its head would take a walk of every index on the lane.

Setting aside is safe whatever the cause, but it now befalls sound segments, which would have outlived their retention. So a sweep deletes
one when its header can be read and all its events have been given up.

## What we got wrong

- With each delete sent as soon as its listing was in, owners that last 2.9 s no longer reached the segments: 3,041 were left where
  `TestTenSecondsOfRetentionHoldAlthoughNoOwnerLastsThreeSeconds` allows 1,000. Keys are gathered into one request again, and open records are read side by side.
- With a whole epoch's segments never answered, each attempt waited 15 s for the first 32 and 15 s for the rest, and appends were held up for over a minute.
  The second attempt now asks for all at once.
- `Chores.Release` refused to move after any failed pack. That stopped the move past a *lost* segment, whose second failure sets it aside. It refuses only after a request was given up.

Appends still wait for as long as *no* pack can be put. The other way is to keep every segment and its runs, without a bound.

## A missing object

The simulator used to excuse any chore that found an object missing, since another chore may just have deleted it. That excuse is gone. A chore that
misses an object now reads the catalog, commits an empty segment, and tries again from the state after that. Only a second miss of the same key
is damage. A page that is missing below the root of a partition that has *left* is no failure at all: the lane that holds it is the one to say.
With the second try taken out, seed 664 failed.

The simulator has a new fault for all this, *blights*: one kind of request fails for one key or prefix, with errors or with silence, and writes may land
later all the same. Two things are allowed that could not happen before: a chore may give up a request, and a segment may stay if it was set aside after its
own get had met such a fault. At first that counted blights only, and seed 1518 failed on a segment whose gets had met a blind spot, which is the same fault under
another name. A mutant that took an unreadable page for one that leads nowhere passed 10,000 seeds, since few indexes grow a page. Blights now also aim at those,
and seed 2612 caught it. `test/history/lasting_test.go` holds each chore to going on, in virtual time, with faults that do not end.

## What stops, and what goes on

A node gives a failing request up after ten errors or 15 s, and tries again later.

| the store fails | what stops | what goes on |
|---|---|---|
| deletes | Those objects stay in the bucket. | Everything else. |
| listings | What crashes and earlier owners left stays in the bucket. A node cannot take over a lane without listing its checkpoints, and takes up to 15 s longer if it cannot list its segments. | A running owner deletes its own segments and packs. |
| gets of a pack | Its readers get `KAFKA_STORAGE_ERROR`. If other nodes can get it, this one is `stuck` within about 10 s, and its readers go to them. It is not deleted, even once it has expired. | Retention, for that topic too. If the pack has a page of the index, the 128 packs below the page expire together. |
| gets of a segment | Its readers get an error that they retry. A new owner sets it aside. | Packing and appends. |
| gets of the newest checkpoint | Nothing. | A new owner starts from the one before. |
| gets of a spill | An idle producer's next append waits a few seconds. If retention or compaction has removed its last batches, it gets a retriable error until the spill is served. | Other producers' appends, and those of an idle one whose last batches are found in the log. |
| puts of checkpoints | Segments pile up, and a node that was not following the lane takes longer to take it over. Up to eight nodes read the header of each new segment, to be ready for its readers. | Appends, reads, packing and retention. |
| puts of packs | Retention of new events, moves, and appends once memory is full. Those then get a retriable error. | Reads, checkpoints and the retention of older events. |

In a whole outage a node keeps its lanes through the first 10 s. One that starts meanwhile hangs up on clients after 3.5 s, so that they try another.

If the store throttles, catch-up reads and collection are slowed first. They also slow down when a full network makes flushes late, which
`driftlog_store_catchup_window_bytes` shows by falling. There is nothing to do unless acks suffer.
