# The simulator, and what it found

## The problem

The Spin models check the design, and the unit tests check the stories that someone thought of. Neither runs the real
follower against the real collector while a deadline passes. Chaos does, but it cannot run a failure again.

## Choices

**The judge watches the bucket.** The first plan was to build each partition's log from what clients were told, as
the chaos checker must. That learns of a false acknowledgement only when someone later reads that offset. A simulator
can see more: a slot belongs to the first object ever put there, and a lane is its unbroken run of segments. That
takes about thirty lines, shares nothing with `lane.State`, and fails at the very step that goes wrong.

**Procedures run as coroutines.** Takeover, chores and catalog changes are sequential code over `store.Client`, so
`iter.Pull` runs them unchanged, with `Wait` yielding to the event queue. Two seams were needed: `cluster.Roster` came
out of the cluster's shell, and a catalog's two rounds were exported. The cores hid no nondeterminism: the replay test
passed the first time.

**Each seed has a subset of the faults,** and pauses are aimed at rare requests (seals, open records, deletes, the
steps of a move). Readers seek out zombies instead of waiting for a stale route to find one. Neither was measured
against plain random faults; the mutants' first seeds, in [docs/testing.md](../docs/testing.md), show that it is enough.

**An owner's duties are shared, and only the waiting is copied.** At first the simulator had its own copy of what a node
does with a lane: when a standby looks again, how a move proceeds, which shards are open. The copy drifted. It never asked
for a checkpoint for a new standby, it dropped what was left of a cargo after one release, and after a failed move of
shards it gave the lane up a second sooner than a node did (the node now does too). One cure was to run the node's own
loops over an interface for goroutines, timers and signals, which would have put an imitation of `select` into the
production code. Instead the loops' bodies became `cluster.Heir` and `cluster.Term`, and each side keeps its few lines of waiting.

Every trace changed, and the first seed to catch *adopt a deleted topic* went from 15 to 167, which looked like a loss of
power. It was chance. Failing seeds of 2,000 with a mutant compiled in (`go test ./test/sim -seeds 2000 -failures 9999`):

| mutant | with the copy | shared |
|---|--:|--:|
| trust a seal without rechecking the checkpoint | 46 | 50 |
| adopt a deleted topic | 44 | 42 |
| let a batch overtake a producer's first | 59 | 71 |
| adopt a release again | 322 | 312 |

## Bugs in the production code

All five passed every test there was. The seeds are of the code as it was then.

| how often | what happened | the fix, and its test |
|---|---|---|
| 2 of 2,000 seeds | **Acknowledged events were lost.** A look at a chain ran out of time in an outage, after it had read a segment and before it had folded it. The takeover that followed took "this slot is known" for "this slot is sealed", wrote no seal, and opened the next epoch there. All four rules were kept, and Spin's follower has no deadline. | Fold before looking for a seal. `TestATakeoverAfterAnInterruptedLookKeepsWhatThatLookRead` |
| 6 of 2,000 | **A lane stayed without an owner for good.** Nodes pass on only the statements of the living, so they can disagree for ever on a dead owner's last epoch and standby. Each then left the lane to another. | After 2 s a second node acts as heir, chosen only by who is able. `TestALaneThatEachNodeLeavesToTheOtherIsRescued` |
| 1 of 2,000 | After many restarts a new node did not find the others for 30 s. It dialled eight strangers, always the same eight, and all were dead. | Strangers take turns. `TestTheLivingFindEachOtherAmongManyDead` |
| 2 of 6,000 | A takeover took over 2 s. The standby had been away, the lane had since gone quiet, and so no offer told it that it was behind. It sealed collected slots, was turned back by rule 3, and began again. | An owner offers its newest header to each new standby. `TestANewStandbyGetsTheNewestHeaderAndACheckpoint` |
| 3 of 3,000 | A deleted topic's name was used again while a lane still held the old topic. The creating node waited for "every lane" of its own stale catalog, which had none. | The plan counts the lanes. `TestANodeThatIsBehindWaitsForLanesThatItHadNotHeardOf` |

The first shows up only because a step's deadline is 8 s here, where a node's is a minute. Real nodes would have needed
a store outage of that length, in the middle of a look.

## What the mutants found in the tests

The first `make mutants` caught 15 of 16 with the simulator, and 15 with unit tests.

- *Adopting a deleted topic* survived 10,000 seeds. The judge complained only if an event went into the wrong topic,
  which takes a stale catalog on that very lane just then. It now checks the cause: no lane holds a topic whose name has
  been used again. That check found the fifth bug at once.
- *Collecting a release before it is adopted* had no unit test.
- Made subtler, *counting a probe that began before the question* survived 10,000 seeds too. A woken node took its held
  events in random order, but the tasks that they started always ran after all of them, so a question could never get
  ahead of a probe's answer. The events are now spread over a millisecond, and seed 245 caught it.

## Wrong alarms

- The judge counted a trim that a lane committed for a partition which had just left it. The fold ignores those.
- The 2 s check began while an outage from the faulty period was still in force. Bounds now start when the last fault ends.
- With a short producer expiry, the simulator discards requests that are older than a client's delivery timeout. It
  discarded one and delivered the next on the same connection, which TCP cannot do, and 3 of 10,000 seeds saw a
  reordering. It does show an edge: a lane in its first epoch takes any first sequence from a producer that it has
  forgotten, so nothing above the lane may refuse one such batch and pass on the next.
- A pack can find a segment missing, if DeleteRecords has freed it meanwhile. The next pack succeeds, though a real
  node logs an error. That was left as it is.

## Three more, from the last full runs

All were slowness or a leak, not a wrong answer.

- **Seed 9545: a takeover took over 2 s.** A standby that had missed its offers watched a slot that was long collected. Rule 3 caught
  that, but only after the wait for a stall, which it then had to repeat. A long watch now rechecks the checkpoint at its start
  (`TestAStandbyWhoseNextSlotIsCollectedWaitsOutOnlyOneStall`).
- **Seed 7015: dead packs were never swept.** A partition came back to a lane, which rewrote a sparse pack and so replaced an index page.
  The root that the other lane had kept still led through that page. What a partition had before its last move is no longer rewritten
  (`TestARewriteSparesAPageThatAnotherLanesRootLeadsThrough`).
- **Seed 7020: a partition could not be read for 2 s.** It had just been released to an empty lane, whose owner then died. An empty lane
  pulses once a second, so its heir waited 1.55 s for a stall. A lane with a release to adopt now gets the usual patience
  (`TestAnEmptyLaneIsTakenOverAsFastAsAnyOnceSomethingIsReleasedToIt`). The fault was old, and other changes had given the seed a new course.

## Seven more, from seeds up to 32,000

Each change gives the seeds new courses, so a failure of one seed in thousands would sooner or later be among the 10,000 that CI runs.
Each number holds only for the commit at which it was found. Three were in the system:

- **Seed 26906: a partition was on no lane for good.** A parcel's size left out its spills, which are in a tagged section. So a release
  fitted in a head, and its adoption was one byte too large (`TestTheLargestValuesTakeNoMoreOfAHeadThanIsSetAside`).
- **Seed 10897: a segment that was set aside was never deleted.** Its partition had moved, and the old lane knew only the released mark,
  which stopped at the last whole section before the log's start. It now goes on to the start (`TestTheReleasedMarkReachesAStartThatIsInsideASection`).
- **Seed 10304: a sound node stayed deserted after all clients had finished.** Two spells of being stuck had doubled its wait, and the 5 s of
  quiet were counted only after that. Each kind of spell now has its own count, and the quiet counts from the start
  (`TestSpellsOfBeingStuckDoNotLengthenOneOfBeingDeserted`).

Four were in the simulator, whose bounds stay as they were:

- **Seed 9400.** It called a cluster calm while a lane was being released, and then blamed the node for the other lane that it had all along.
- **Seed 14161.** It called a cluster recovered in the instant before a node began to leave, and then read from a replacement that had not started.
- **Seeds 10021 and 13137.** It left a gap after each small pack, and was still catching up 60 s after the clients had stopped. A real lane
  packs inherited segments without a gap. Now the simulator does too, but only when idle, so that backlogs still arise under load.

## More, under crews

All were slowness. The first two need a producer whose entry has been spilled, and whose retry is older than its last five batches.

- **Seeds 8080 and 6949: retries took over 15 s.** A search notes the batches that it passes, but a spilled producer's retry was searched for before those notes
  were looked at. Each copy of each retry paid for a search, and live batches waited behind them (`TestOneSearchServesAllTheRetriesOfASpilledProducer`).
  6949 showed as two sound nodes that were deserted, since that producer was the only client left, and was at first put down to the simulator's clients.
- **Seed 3527: the same, for batches that had been deleted.** The search began at the log's end, not at the producer's last batch, and with nothing of
  that producer's to halve by it read everything: 402 requests in the unit test, now at most 4 (`TestASearchReadsNothingThatCameAfterASpilledProducersLastBatch`).
- **Seeds 5551 and 10584: a node whose store was far still had its lane after 15 s.** It judged itself by its clients' appends, which were few. Now its other requests
  raise the suspicion too, and it makes trial puts of its own (`TestAnOwnerWithNoAppendsFindsOutThatItsStoreIsFar`). So the check no longer excuses an owner with few puts.
- **Seeds 7778 and 9668: a group had no coordinator 10 s after a cut from clients.** An owner that had left the maps kept its shards until some group asked, and these
  asked seldom. It then gave them up after 8 s anyway. Now a deputy serves them at once (`TestACoordinatorThatClientsCannotReachHasItsGroupsSentElsewhere`).
- **Seed 497: a slow owner kept its lane.** Its crew had lost a member in the last minute, which excused it for 30 s. Our first fix kept that excuse for nodes that serve 5 MiB/s, and only hid the
  seed: simulated nodes reported no bytes at all. An independent review found that. Now a seed draws 16 KiB to 200 MiB a second, and with 10 MiB for all, 497 was again the one failure among the 714 seeds
  of the first 5,000 that slow a node. So the excuse is gone (`TestASlowNodeGivesUpInTimeThoughItsCrewHasJustLostAMember`). It was meant to keep a member from falling under a departed mate's clients.
  That can happen again, and what bounds it is the quota: a quarter of the nodes (`TestTheClientsOfSlowMembersDoNotTopplePastTheQuota`).

One was the simulator's. In **seed 7463** a late copy of an acknowledged batch, on a closed connection, had waited 3 s for a search when its owner froze. The member refused it, and that
was called turning a producer away. To send such copies on would only load the next owner. The check now passes over a request for which all three hold, and no other.

With fewer lanes, the mutant that *takes a page that cannot be read for one that leads nowhere* had outlived about 4,000 seeds, and so might have outlived CI's. One seed in 53 now
aims at tall indexes whose pages cannot be read, and about one in 20 of those catches it.

Left as it is: a spilled producer's live batch waits for a search that is under way for one of its retries.

**A full run on 32 cores ran out of memory at 130 GB.** What was live grew with the seeds, and fell to almost nothing once no world was running. The likely link is
the forwarder's pools, which are all that worlds share: one keeps a stale pointer to what a later one takes. Seeds now run 500 at a stretch, in 4 to 8 GB.
