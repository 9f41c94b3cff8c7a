# Deleting things while zombies are about

## The problem

Packs, segments and checkpoints must go when they are dead, and never before, while an owner may crash at any step, wake an hour
later with its requests still in flight, or have the wrong time. And an idle cluster must not pay for the looking.

## One rule for packs

A pack is dead if its notice can no longer come, and no root points at it from the released offset on (`archive.Keeper`). The test
is made by reading the pack's head and looking its sections up. Expiry, DeleteRecords, merges, deleted topics, crashes and zombies
all come down to it, and dead in one committed state is dead in every later one, so a zombie's deletes are harmless.

Considered, and dropped before they were built:

- **A list of live packs in the lane's state.** 676,000 entries a lane at 14 days, or a second tree to hold them.
- **A count of committed packs for each epoch**, to know orphans by name. It needs no gets, but takes a late duplicate of a pack
  that has expired for a live one, for ever.
- **A committed list of doomed packs**, so that deletes survive a crash. The sweep is needed for zombies anyway, and does this too.

A trim has two marks. `Start` moves at once. `Released` follows, 256 packs at a time, because pages below it may be gone and the
walk that finds the freed packs needs them.

A sweep lists 256 packs a step. Its place is committed in the chain: at 676,000 packs a pass takes 11 hours, and owners change
every few minutes. Sweeps come about 2 s after a takeover, at once after a topic is deleted, and then at doubling intervals up to an hour.

## Time

A pack is stamped with the store's last `Date` plus its grain of one second, read after its segments were answered. That is never
before the appends, however long the node is then paused. Expiry compares with the last `Date` seen, which is never ahead. Both
errors make events stay longer. Before a trim, the owner reads the catalog again, in case retention was raised through another node.

With `retention.ms=10000`, an event stays for 10 to about 45 s: up to 26 until it is packed, 11, and 5 until the next look.

## Segments

An owner deletes its own segments by name, behind the older checkpoint and the oldest unpacked run, and lists only for what earlier
epochs left. A lane that falls idle would keep everything between its two checkpoints for ever, a deleted topic's events among them.
So it writes one empty segment and checkpoints again. An idle lane then holds its packs, two checkpoints, that segment, and an open
record and a closing seal for each epoch.

Three idle nodes with a topic of 512 partitions (`driftlog dev`, and the store's counters over 142 s that began two minutes after
the start) made 42 puts, 54 listings and 918 gets: **$15.50 a month**. The chores' part falls to four listings an hour a lane.

## Packs that die in parts

The rule above keeps a whole pack for one live section. With `retention.ms=-1` that was for ever, both for a deleted topic's
neighbours and for a quiet partition under `retention.bytes`.

- **A pack for each partition** where there is no time limit: 512 objects a round, for the commonest way to keep a log by size. Not built.
- **A pack for each topic** there. Built. It costs little, and a deleted topic's bytes then go whatever has moved where.
- **Rewriting** a pack that a sweep finds more than half released. Built (`archive/rewrite.go`). The live sections are copied with
  their stamp, and so are the pages above them. A notice already replaces what it overlaps, so no format changed. The price is that
  a page can outlast the section beside it, so "needed" now means anything on the way down to a section.

In `TestAQuietPartitionDoesNotKeepPacksThatRetentionHasThinnedOut`, 15 MB that would all have stayed become less than 1 MiB. The
simulator rewrote 151 packs in 58 of 500 seeds.

A rewrite must not replace a page that the root kept by a partition's earlier lane leads through ([the simulator](simulator.md)
found that). The first cure spared every partition that had ever moved, which in time is all of them. Now a partition remembers its
end at its last adoption. Every page above a later section was written here since, so no other lane knows it. For earlier sections
the partition's lane would have to copy them out of another lane's pack, and that lane learn of it from a root that is provably newer
than its own. A mistake there deletes live data, and the gain is only for topics with no time limit. Not built.

## A backlog

Kestrel writes 4.7 packs a second, or 0.6 on each of eight lanes. To bury a pack takes one get, and a node has four requests for collection, which is 44 a second.
So the steady rate is no trouble. Cutting 14 days to one leaves 630,000 packs on each lane, and reading the code for that found two faults.

- **A round's 256 packs were the first partition's.** If that was missing from some packs, the others stopped at the first of those, while it ran ahead and had heads read that could not be buried yet.
  With 16 uneven partitions, 2,048 packs took 17,545 gets. A round now takes the oldest 256 of all partitions, and they take 2,180 (`TestABacklogOfUnevenPartitionsIsDeletedWithAboutOneGetAPack`).
- **Rounds freed 51 packs a second, whatever was buried.** Past 1,024 they were left to a sweep. Now a round frees none while the last one's are waiting. It still moves the starts.

On one node with real processes, 900 topics had 3,500 small packs, and their retention was cut to 10 s. 2,800 packs went in 101 s. Another topic took 1,000 events/s meanwhile, and its
ack p99 went from 190 to 197 ms, in the median second. That is one run. 28 a second is 47 times a lane's rate, and would clear the 630,000 in six hours.
A purged topic's packs go by the sweep, through the same four requests. We did not time that.

We could bury a pack unread if every root has passed it. It would save hours and $2, and a mistake would delete live data. Not built.

## Owners that come and go

Expiry first ran 5 s after a takeover, so owners that lasted 4 s expired nothing, and a first pack had to read back every inherited
segment before it committed any. Now chores start after 1 s, and the first pack takes 128 segments, the next 256, and so on.
With real processes, `retention.ms=10000` and kcat reading from the beginning in a loop, the oldest event seen was 44 s old across
a move, and 43 s with one of two nodes killed every 4 s.

The first sweep waited 15 s, so with shorter terms there was none: 20 owners that crashed as their first pack landed left 20 dead
packs for good. Sweeping with the first expiry, after 1 s, made things worse. It took the collection class's few requests from
the first collection, which then did not finish within a term of 2.9 s: 2,915 slots were left where there had been 843. So the first
sweep follows the first collection, and its first step is 16 packs and not 256, so that a short term commits some progress
(`TestWhatCrashesLeaveIsSweptAlthoughNoOwnerLastsThreeSeconds`).

Before a trim the owner also checks that the store's clock has not gone back since it looked. Otherwise one answer with a wrong
`Date`, from a proxy say, could have expired a fortnight. Testing that showed two more ways. One date in the past stamped a pack as old:
the clock now goes back only to undo its last step, or when two answers in a row say so. One date in the future dropped idle groups'
commits: that now takes two sweeps.

## Evidence

`make test-zombies` pauses an owner at each of some 300 steps, just before or after a put, listing or delete takes effect. A successor
packs and collects all that it knew, then its requests land. Every acknowledged event must be readable, `verify` must pass, and the
bucket must end up holding exactly the objects above. `make test` runs every eleventh step. Each of these edits is caught:

| edit | caught by, among others |
|---|---|
| delete closing seals | `TestAZombieAtAnyStepLosesNothingAndLeaksNothing` |
| collect behind the older checkpoint, packed or not | the same |
| judge a pack whose notice may still come | `TestASweepSparesAPackThatIsAboutToBeAnnounced` |
| stamp without the second of grain | `TestNothingExpiresEarlyWhateverTheTimestamps` |

To see that all this levels off, one node was kept for 20 minutes while another was killed or stopped every 6 s and replaced at a new
address, the cluster went between two and six nodes, and a topic was made and deleted every few seconds. The load was `driftlog bench
--workload baseline --set rate=4000 --set topic_config.retention.ms=30000`. Sampled every 50 s, through 749 takeovers and hand-overs, the
bucket had 4 to 17 packs (109 to 169 MiB), 582 to 3,209 slots and 8 to 20 heartbeats, and the node's heap was 203 to 217 MiB. Its
goroutines went from 87 to 95, with one sample at 598. No partition moved in that run. So the bucket was also sampled every 30 s
through `driftlog chaos --duration 13m`, with its main topic's `retention.ms` changed to 60000: 445 epochs and 17 moves. It had 25 to 76
packs, and 296 to 3,954 slots. A minute and a half after the load ended it had 8 packs and 446 slots, all but a few of them closing seals.

What does grow is kept for ever on purpose, and is under 100 bytes each: an open record and a closing seal for each takeover, a catalog
slot for each change of topics, a claim for each new address, and one for each node that gives out producer ids. A node that is killed
in its first three round trips also leaves five objects under `probe/`.

## What verify can and cannot know

An empty slot with full ones after it is what a crash leaves, and also what a lost segment leaves. So each segment says how many
slots were committed when it was cut. That settles all but the last flight of the newest epoch, a tenth of a second or so; a hole
there is a note and not an error. If the very last segment is lost and nothing follows it, nothing shows that it existed.

## Limits
A lane with many busy topics of unlimited retention writes a pack for each in every round. A pack may stay up to half dead, or more
if it has events that a partition had before its last move. If no owner of a lane lasts about 3 s, what a crash leaves waits for one that does.
