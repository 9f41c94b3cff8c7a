# An independent review

Someone who wrote none of it read the shells, which the simulator does not run, and every change to a fault test. Nothing was
found that loses or alters an acknowledged event. What was found hangs clients or breaks `--memory`.

## Shown on real processes

The tests are in `test/e2e/abuse_test.go`, but for decompression. Each failure was seen before its fix.

| found | why | now |
|---|---|---|
| A fetch of 1,000 partitions past their end was never told so for all. | Each waited for a round trip of its own, until the request's time was up. On a 30-150 ms store ten would outlast the advised timeout, so a group behind retention could never reset. | One round trip a lane, side by side. |
| All 40 requests to create 500 topics timed out. | One catalog slot after another. On the slow store that is ten topics or so. | They share slots: 20,000 topics in about 4 s. So do growing, configuring and deleting. |
| A 128 MiB node took 2.1 million producer ids, 64 bytes each at the least. | No bound, and the table passes to each next owner. | New producers get a retriable error once memory is short. Peak: 107 MiB. |
| 40 clients with snappy batches that inflate to 7 MiB took a 128 MiB node to 196 MiB. | A turn for each of 32 cores. | Turns follow `--memory`: 92 MiB. A zstd window of 64 MiB (149 MiB resident) is refused there. |
| A node that started in an outage let clients hang. | It listened, and did not accept. | It hangs up after 3.5 s. That is no Kafka error: who may even ask is in the store. |
| A node whose bucket was emptied went on serving. | Every slot is free there, so every put wins. | It reads the cluster's record every 5 s, and stops serving. |

For the producers, forgetting old ones early was rejected: their retries would be stored twice. Refusing makes this the one passing
reason to refuse an append, so later gaps on that lane are retriable. Each refusal writes a segment, or the clock that makes room
would stand still. The price is that whoever may write can keep new producers out for an hour.

## Found by reading

- A lane could end while its node was still announcing it, and then be announced for ever, or report a commit to a meter that
  did not exist yet. It takes one goroutine that is late by a round trip. A lane now reports nothing before `Start`.
- Producer ids could be chosen to collide in their table, under the lane's lock. The hash is now seeded.
- Group records could take 1 GiB on any node. Shards now share 8% of the heap, and each keeps a little of its own.
- A gap was final on any connection that had had an ack, but an ack for one partition says nothing of another's lost batch.
- With no test of their own: a zombie term could close a shard that its successor had just opened; a move took time in the square of its
  partitions.
- A new owner with an old catalog could file a commit under a deleted topic.

## Tried, and sound

Eight producers as fast as they could, into a store of 100-300 ms and 30 MB/s a request; then two of three nodes killed; then 35 s
of a 1-5 s store. Peak resident memory was 119 of 128 MiB, 245 of 256 and 923 of 1,024, and acks never stopped. After a five-minute
outage under light load, every waiting event was acknowledged in 0.3 s, and the nodes had grown by 3 MiB in its last four minutes.
Three minutes of `driftlog chaos --seed 71` on a `-race` build (94 takeovers, no move) showed no race. It broke only the bounds on
memory and on stopping, as the detector's shadow memory and its second's sleep at exit would. The end-to-end tests of moves, relays and crashes showed none either.

The proof check for doubled SCRAM nonces is right: the proof covers the server's fresh nonce, the comparison takes constant time,
and a decoy or another user's name fails as on the usual path.

## Changes to fault tests

[What became of those that were weaker.](strict-again.md#each-test-that-was-weakened)

| change | as strict? |
|---|---|
| Ten minutes, not four, for three clients | **No.** Five of the six cases took 59 to 213 s. Four minutes are back, but after a node's death for KafkaJS (5; it took 213 s) and Sarama (8; 357 s). Sarama's is a real miss: it pays for fresh answers. |
| KafkaJS sends again what `send` left out | Yes: the stored events are still counted. Its 5 s wait is **weaker**, since quick retries are now tested by the other clients alone. It stays, for the fault is the client's. |
| Sarama waits for every outcome | Yes, stricter. |
| Proxies decrypt TLS; the edge link fails with EPIPE | Yes. No check changed, and the link breaks as often. |
| A member that finds no node may join anew | **No:** it also excused a coordinator that answered UNKNOWN_MEMBER_ID. That is a violation again. |
| Java is excused for 40 s after it starts from its seeds | **Weaker,** and left: a true rebalance of that one group in that time goes unseen. The other steady groups are still held to it. |
| The front door skips unhealthy nodes | Milder for a client's first contact, as a load balancer is. Known nodes are still dialled directly, and probes check refusals. |
| DUPLICATE_SEQUENCE_NUMBER is allowed on the wire | Yes. A client that acted on it would report an ack with no offset, which fails. |
| Simulator: recovery is timed from the last fault's end | Yes: at most 15 + 15 s, where it was 30. |
| Simulator: a late request breaks its connection; a departed partition's trim is ignored | Yes. TCP does the first, and the fold the second; a wrong start still fails as a stale or missing read. |
| Simulator: a chore may find an object missing | It was weaker for one attempt, and is [restored](lasting-store-errors.md#a-missing-object): the excuse is gone. |
| Stalled clients: twenty requests in 2 s, not one | Yes, stricter. |
| A produce to a lane that moved | **No:** it lost the reply with both an ack and a hint. That case is back, as a test of its own. |

## A second reader

Someone else again checked the changes above, and four more.

| change | as strict? |
|---|---|
| UNKNOWN_MEMBER_ID is no longer excused | **Not quite.** The checker kept only a group's last complaint, so another member's refused connection hid it. Now nothing hides it for 10 s, and a doctored history shows that. |
| An ack and a hint in one reply | Yes: the request and the checks are the old ones. The new owner is known beforehand, since a reply with an ack no longer waits for one. The wait has two tests of its own. |
| Four minutes for every client | Yes, the first limit. |
| Five for KafkaJS after a node's death | **No,** so it is four again. It took 204 s. |
| Eight for Sarama after a node's death | **No, and still so.** It took 361 s, so it fails the first limit, and only cheaper fresh answers can mend that. Load and checks are unchanged. |
| `TestReplaysShareGetsWithinTheirMemory` is deterministic | Yes, stricter: latencies span the same 30-150 ms, two bounds fell (1,000 to 600 gets a GB, 1,700 to 1,200), and two cases are new. The seed is not a lucky one: with `-replay-seeds 4 -count 2` all 36 cases pass, with the same figures twice. It passes with its earlier 50 MiB fetches too. |
| In chaos, franz-go's members dial through `bench.Patient` | **Weaker.** No check changed, but the client did, after the run had failed, and the promise is now narrower: with its own dialer franz-go does rebalance when several nodes die at once (three times in 16 minutes of one run). The guarantee now says so. That left no plain member tested against even one death, so `TestAPlainMemberOutlivesItsCoordinatorWithoutARebalance` is new (40 of 40 runs). |
| `TestACopyReadsOldDataFromTheStore` waits for an owner before it adds the relay | Yes. That only sets the scene, in which the second node must not be the owner. Its checks and limit are the same. |
| An ack that librdkafka infers has no offset, and is checked where its event is read | **Not quite.** It was judged at the end, when outages have been forgotten, so "no ack without the store" missed it. That is now checked at once. The event must still be stored, once and in order. |

Two fixes had no test, and now have one that fails without them: `TestOneDateInTheFutureExpiresNothing` and
`TestANewOwnerFilesNoCommitUnderADeletedTopic`. The first led to [two more ways](retention-and-collection.md#owners-that-come-and-go)
in which one wrong date could delete things. The second fix is not airtight: a new owner that cannot read the catalog in 5 s serves anyway.

## After the last fixes

A third person, who wrote none of it, ran 06ac0cd twice, once for each seed, side by side on six cores of a busy machine.

| `driftlog chaos --duration 12m` | acknowledged | read | takeovers | moves | slowest to be readable | verdict |
|---|---|---|---|---|---|---|
| `--seed 80417 --secure --clients java,librdkafka` | 998,005 | 6,451,927 | 526 | 61 | 1.97 s | all 25 kept |
| `--seed 26953 --zones 3` | 893,370 | 4,199,600 | 505 | 39 | 1.50 s | all 25 kept |

Nothing was put down to a starved machine. A script that shares no code with the checker read both histories too. It found no loss,
gap, duplicate or disorder in the main topic, and each member's first read of a partition (4,062 in all) was exactly at the offset that it had fetched.

Two things passed only by their conditions. Java's group rebalanced once, after it had started again from its seeds. And **3,296 of
8,389 timed reads were outside the conditions of "readable within 2 s"**: 104 of those took longer, and 27 were not served in
the probe's 6 s. Where the checker holds less than the guarantees said, [they now say so](../test/chaos/fault-run.md#what-it-does-not-check).

| change | verdict |
|---|---|
| 564d4cf: a later complaint does not hide a forgotten member | Stricter. A gap is left: the 10 s run from the first member forgotten, so a second in that time can be hidden once they are up. No steady member was dropped in these runs. Since closed: a forgotten member is a violation at once (`TestNoComplaintHidesASecondForgottenMember`). |
| f750b02: an inferred ack is not excused in an outage | Stricter: it only adds a check. Neither run had such an ack, so only the doctored histories test it. |
| b62f641: the bench counts a skip once | As strict: any skip still fails the run. The count is a lower bound, since a block with a skip cannot have its sum compared. |
| 588dd05: readers pass waiting appends | No mistake found. It looked as if long polls could now starve appends, but with 600 of them overfilling a 4 MiB budget an append waited under 0.1 s, as it does without the change. A request over 8 KiB still queues with the appends. |
| 2d81f76: a mild imbalance must last | Safe. Mild and severe share one timer, so one severe sample ends the wait, and one even sample starts it again. The `grow` figure in docs/scaling.md is older than this change. |
| f5d9a89: a hang-up does not pass to a descriptor's next user | No mistake found. |

## Stand-ins, sent releases and the window

An independent review read every commit from 59adee0 to 1f001f2. Two faults were found. Each test failed before its fix.

| found | now |
|---|---|
| One offer in an epoch, however old, let a follower skip the look for a lost segment's witnesses. It sealed that slot and gave acknowledged offsets out again. | [It must also have seen the chain end there](lost-segments.md#when-the-header-is-lost-too) (`TestAStandbyThatHasStoppedGettingOffersDoesNotSealALostSegmentEither`). Still missed: a standby that is paused between that look and its seal, if the store then loses that very slot; and four lost slots in a row. |
| A get that was never answered kept its part of the window. Once one of 8 MiB queued behind it, the node read no old data at all. | It gives that up when it times out while other reads are answered (`TestAGetThatIsNeverAnsweredDoesNotShutTheWindowOnOthers`). |

No way was found for a stand-in to hide or delete data, for a rewrite to delete a page that another lane needs, or for a sent release to be
adopted early or twice. Two things were found by reading. With the window at its least, a get of 8 MiB was followed by up to 7.75 s in
which the node started no other read of old data; that is now a second at most. And the two extra pieces a batch in a reply to librdkafka are still charged to no budget.

| change | as strict? |
|---|---|
| c058cfb: the simulator runs `cluster.Term` and `Heir` | Yes. The judge is untouched. Of 600 seeds, those that catch a mutant were 14 at 59adee0 and 17 at 04eef97 for rule 3, 19 and 19 for overtaking, and 11 and 9 for adopting a deleted topic. |
| 4a84436: the simulator's nodes send releases | **No.** A destination that has been sent a release does not miss it, so the seeds that catch its early collection fell from 118 to 66 of 3,000. The judge now fails at the deletion itself, which makes 86. No such deletion can now pass, so the rest is that fewer happen. |
| 3fad26a: the test of a lost segment was replaced | **No.** Nothing tested DeleteRecords as the way out any more, or reads before the first pack. `TestDeleteRecordsGivesUpLostSegmentsAndLeavesTheBucketSound` does, and passed at once. |
| d087729: `layBucket` sleeps before its appends, not after | Yes. The checks take the last two segments to have been in flight together, and with the earlier sweep they no longer were. With the old order `verify` still names both missing objects. |
| d087729: 3 s pass before gets are counted | Yes. The two gets were the first sweep's. Reader and packer are still allowed none. |
| d087729: the heir's test calls `Rest` | Yes, the same bound. |
| 1f001f2: churn takes no earlier life's id for the new one | Yes. No check changed, and the run had given two lives one topic. A stale topic id in Metadata now goes unnoticed; it was never among the fresh answers, and the guarantees now say so. |

A second reader judged the changes to tests that came of this review, and one more:

| change | as strict? |
|---|---|
| e299e03, d4fd242: DeleteRecords past lost segments; the judge fails when an unadopted release is deleted | Stricter. Each only adds a check. |
| 4fd1c4d: the KIP-848 test kills its coordinator only once every partition has had an ack | On rebalances, yes: no assertion changed. But its stock franz-go producer no longer meets a node that dies during a connection's first request, which fails its appends. The guarantees now name `AlwaysRetryEOF` as a condition. |

## The last changes before the release

Someone who wrote none of them read the commits after 4884671: catalog checkpoints, forgetting deleted topics, answers in a hand-over,
a replica for an ownerless partition, and pairs for serial commits. Nothing was found that loses data, gives a wrong answer or crashes a node.

**One regression is left in.** A lane that nobody can own never takes a deletion, and deletions are now remembered by class of name. After 1,000
deletions we damaged one of two lanes and started new nodes: 45 of 100 names that were never used timed out, and none did at 4884671. In the catalog alone
that is 9 of 1,000 names after 10 deletions, 92 after 100, and all after 5,000. An exact answer needs the whole chain, and to leave out a lane that
seems to have no owner would let a zombie put new events into an old topic. It has since been [made exact](names-and-a-damaged-lane.md).

These were throw-away tests, but for the simulator:

| tried | result |
|---|---|
| 200 random chains of 60 slots, with users and ACLs given and taken away, restored from a checkpoint after every slot | Each equalled the fold, and placed what a scan of the slots does, for every lane and from every slot. |
| Three nodes from 4884671 to this build, back, and forward, one at a time, and then each killed. Meanwhile 694 topics were made, written and deleted, under six names at once, three of them reused. | No request to create or append failed, and each new partition began at 0. The lasting topic kept its 19,898 events, and both builds' `verify` passed. |
| 3,000 simulator seeds from 500,001 | All passed. |

By reading: a catalog that is behind calls no topic deleted that it has not seen, so it can only delay a drop. A lane drops what it holds, has
released, or has yet to commit. A late checkpoint is still true. A group's answer is sent only when its own step has succeeded.
Four later changes were only read, and no mistake was found: a cold follower's wider reads, reading the catalog when a member goes,
the time that librdkafka gets to settle, and nudges.

| change | as strict? |
|---|---|
| 8ce6536: librdkafka may wait its session out on a frozen node | **No.** It is a new excuse, made after a run had failed, and the guarantee is narrower for it. The checker does not know that the frozen node was the coordinator. A lapse that met none of its conditions could also pass as a member that gave up when all nodes died. So it was taken out again. |
| a6d291e: the simulator writes catalog checkpoints; ba6eb90, 31afd9b: it calls `Untaken` and `Conclude` | Yes. The judge is untouched, but a seed no longer deals the run that it did. |
| 17e8895, 9cd323e: fuzzing | Stricter. |
| dd1e7c1: the client tests find the coordinator, and then kill it | Yes, the same steps. The test of a frozen one is new. |

Whoever did the [final check](release-check.md#the-faults) judged the rest, and found `internal/chaos` the same as at 4884671, byte for byte:

| change | as strict? |
|---|---|
| 412efa6: the soak counts objects that outlive a cycle | Stricter. The same seven levels get the same 10%, from the same samples. Catalog checkpoints count under both limits. |
| 9036aec: the store driver's tests wait for their warm-up's last attempts | Yes. No assertion changed, and no virtual time passes in the wait. With twins left on under a throttle, `TestTwinsStopWhenTheStoreThrottles` failed 100 runs of 100. |
| 3130740: the simulator's nodes read the catalog when a member goes; f5cffda: they know a deleted topic | Yes. The judge is untouched, and they call what real nodes call. |

## The fuzzer's own deadline

`scripts/fuzz` passes a run whose only message is "context deadline exceeded". Someone who did not write that tried to hide failures behind it, with nine throw-away targets.

| tried | verdict |
|---|---|
| A panic or a `t.Fatal` with those very words, a failing seed, a failing set-up, a worker that exits or is killed, a failure that is slow to minimize | All fail the run. |
| The time ends while a failing input is being minimized, *and* the fuzzer reports its deadline | **Hidden,** going by Go's source, which then drops the failure's message. We did not see it happen. Such a run now fails. |
| An input that hangs | **Passed,** by Go's own verdict and not the script's: it calls an input hung after 10 s, and the run was 10 s. With 13 s it failed. Runs are now 15 s. |

## Breaking the fixes for producers, bounds and security

An independent review, with real processes. Nodes had `--memory 128MiB` wherever memory is given.

| found | now |
|---|---|
| One lost spill stopped a whole lane. New producers join a partition's last spill, so none could be spilled, and after 236,000 every append waited. | They go into a new spill. Those in the lost one's range go into a *partial* spill, and the log stands in for any id that it lacks. |
| A producer that was midstream in 4,000 partitions, 200 to a request, got into 195 in 40 rounds. A connection remembers 256 refusals, and new ones pushed out old. | The first are kept: all 4,000 after 17 rounds. |
| Small batches in 4,000 partitions took a node to 170 MiB, with no idempotent producer. Packed runs were kept for 2,048 slots, long after their bodies. | They go with their bodies: 114 MiB. |
| With a new producer for each such batch it took 156 MiB, and 141 MiB after that fix. These are with `GOMAXPROCS=4`; with 32 it had been 190 MiB. | The tables leave 32 MiB for chores' copies: 125 MiB, through a takeover. |
| By reading: with its spill lost, a retry whose original had expired was stored again, behind its followers. | It is answered as any old retry is. |

Found and left:

- **A node whose packs or spills alone fail keeps its lanes.** Its appends wait for good once memory is full, beside a healthy node. With puts over 4 MiB
  refused, that was after 35 MB, and `/readyz` still said ready. It logs the failures, but it judges itself only by its segments.
- A spill whose gets keep failing, and which is not missing, turns away the idle producers in its range until it can be read.
- A lost part stops its lane from being opened, and both checkpoints usually need the same early parts.
- A request that is too large for a node's memory ends its connection, even if the topic allows the batch.
- Under memory pressure with 4,000 partitions, a node made about 115 plain puts a second. Spills keep to no budget.

Tried, and sound:

- 1,800 producers with huge, sparse and wrapping numbers and any timestamps, spilled at once, through kills, pauses, hand-overs and late or failed
  writes: 236,793 events each stored once at its acknowledged offset, and 16,784 retries of any age given that offset.
- Millions of ascending, descending and random ids through a takeover. Searches through batches of 1 MB. `driftlog verify` while spills were being rewritten.
- Java and librdkafka at 1,500 events a second while their topic was made again three times, with 12 partitions, also under kills and pauses,
  and with 1,500. franz-go fails such events itself, with UNKNOWN_TOPIC_ID.
- `driftlog chaos --duration 150s --seed 11 --node-flag=--producer-expiry=100ms`, before the fixes above.
- An open node that could not read the catalog was shut out within a second, by a peer's copy. The renewal of credentials was only read.

## The tests since 0.1

An independent review judged every change from e8c7b86 to 473225d to a fault test, a judge or a promise, and each new test that was changed after it had failed.

**Weaker, or wider than its cause:**

| change | why | now |
|---|---|---|
| 449a9a7: 80 s with no checkpoints left the deck after it had failed | It is within the conditions of "readable within 2 s". | **It did not stand, and the system failed it:** `--seed 12 --duration 3m --only "no checkpoints,all but one fail the instant after an ack"` missed the bound in 22 of 1,507 reads, at a load average over 120. Seven were not served in 6 s. The episode is back in the deck, and [the system was changed](stale-lanes.md). |
| 2f22bf8: a direct read counts while a node hides its readers | It counted whichever node had the fault. | Only if Metadata named that node within the 2 s. A doctored history shows it. |
| 2f22bf8: a probe whose entry fails takes another | Stricter, but a late answer through the failed entry left the miss unjudged. | A late read is held against the last entry. |
| f7c96a8, 622cc73: in the simulator a set-aside segment may stay | It could stay for ever. | Only while one of its events does. Never deleting one now fails seed 103. |
| f7c96a8: a chore may give up a request | That hid any other error joined to it, except damage. | Each part is judged. |
| 659302d: a producer accepts `ErrNoMoreOffsets` | At any offset, if the bound was lowered. | Only once the partition's producers have made that many events. |
| b5155c9: an unfit node may take a lane that has no partitions | Eased after it was written. | Restored, and it passes. |
| 3513b4f: `verify` no longer ran until a pack was deleted | That is the race which it is for. | Restored. It passed three times, in 47 to 69 s of its 90; without that it takes 45 to 49 s. |
| a8a501d: the soak keeps one spill a partition | Also those of deleted topics. | Only the lasting topic's. The soak was not run again. |
| af5ece7: a new client for each attempt to make the topic again | A fault of franz-go's, which was not pinned. | `TestFranzGoKeepsToAControllerThatHasFrozen`. The two minutes are stricter than before. |

**The rest:**

| change | verdict |
|---|---|
| The checker: DUPLICATE_SEQUENCE_NUMBER, a forgotten member, a stale topic id, several faults at once, untested promises, exited clients | Stricter. |
| Late on a starved machine | Stricter: 250 ms at most, and only for the tool, the store, and the nodes that were asked. |
| The front door; KafkaJS's wait; the KIP-848 test | Restored, or pinned on the client as narrowly as [claimed](strict-again.md#each-test-that-was-weakened). Sarama's limit, Java's 40 s, `bench.Patient` and librdkafka's frozen coordinator are still eased. |
| `make bench`, `make failover`, `make scale` | Stricter, by reading and their unit tests. The search in `linear` takes a failed append to rule out only that rate. An errand that fails still does not fail the soak. |
| A longer deck, cut in two | More kinds of fault, and fewer copies of each in a run: 384 takeovers in a default run, where twelve minutes had over 500. |
| The simulator's producers never give up, and `forgetting` now meets bad clocks and throttling; the flood of producers must be taken | Stricter. The errors that they newly accept are retriable, and the time to recover is the same. |
| More faults and clients in each seed; releases sent in one seed of four | As strict. At 2075dc8 the simulator caught all 27 mutants. After a5df680 the rarest, a probe from before the question, fails 3 seeds of 2,000, as at 0.1. Answering from memory fails 23 of 300, and did 30. |
| a5df680: the simulator runs the lane's own reads and lookups | Stricter. Every earlier judgement is still made. |
| 57f158a: the node that is cut off must have had clients for its lanes | As the guarantee says. It is narrower than "any node that clients cannot reach". |
| bbc8d71: the last node has a cold mirror of its own | As strict: the same bound, and a real mirror leaps first too. |
| 707a5b0, 47e61b8: tests wait for owners; d5b0c14: a reset, not an end of file | As strict. The first only sets the scene. |
| 7f20ca8: two tests of groups wait a second more; 38dd092, dd32841, 4981643 | As strict. No assertion was eased. |
| bd4c5f2, 0bb97f9: upgrades | As strict. Every event is still compared, and the bucket of 0.1 is untouched. |
| `turnover`: a producer changes its id only with nothing unanswered | As strict. Order is promised for one id. |
| Guarantee: a retry is recognised while its event is in the log, and the last five batches for a week | Stronger than the hour was. Java still gets no offset for an older batch that has been deleted. |
| Guarantee: readable within 2 s | Stronger, but for a slow or cut-off owner, where it holds only for a reader that asks another node. Stock clients do not. |

**Reads that are not judged.** Of 3,963 probes in the first ten minutes of a default run, 208 were outside the conditions. For 181 the whole store's reads were slow or failing,
and these had all 20 that were late. The other 27 went by way of a node that was young or had just met a fault. All were served in time, and 12 had a twin that was judged.

**Found on the way.** Seed 1475 failed. A follower gave up on a checkpoint while newer ones came, fell back on a zombie's, whose segments were gone, and called the lane
damaged. It now falls back only on one of the newest two (`TestAFollowerThatGivesUpOnACheckpointDoesNotFallBackOnAZombies`).

## The tests since 473225d

An independent review judged the changes from 473225d to 0ee0fc0, the last reviewer's own, and six earlier ones. It read them, and ran only the simulator.

| change | verdict |
|---|---|
| 97870a4: the simulator fails checkpoints only once the clients have stopped and the bucket is tidy | **Weaker, so it does not stand.** It followed a failed seed. Nothing was then written during that fault, and what piled up met no bound. With the fault also under load again, in one seed of nine, all 1,111 such seeds up to 10,000 passed. Giving an idle lane something to checkpoint only sets the scene. |
| 50e1e0f: an idle lane packs inherited segments without gaps | As strict. The model was wrong: the real packer waits for nothing after such a pack, under load too. The bound and the judge are the same. Seeds 10021 and 13137 fail without it, still packing 56 and 62 s after the clients stop. With it they are tidy after 26 and 24 s. |
| 5ce7161, 4365f09: not calm during a hand-over, and not recovered while a node leaves | Stricter: more must hold within the same bounds. |
| 21e13e7: 80 s with no checkpoints is in the deck | Restored. No episode can now be left out unnoticed. |
| f61b896, a5aece8: stale lanes and borrowed images in the simulator | Stricter. The last node's mirror is still cold. |
| 7251de6: the known miss while checkpoints fail | Narrower than it was, and the checker does not excuse it. It is still a miss. |
| fdb7f70: a static member finishes the first rebalance; 47e61b8: wait for owners | As strict. Both wait before the fault, and no assertion changed. |
| 1ba3d16, 5293ecc, 9c35e69, 0217b3a: the last reviewer's | Stricter, or a new test. |
| 2b91d6a: pairs are decided in one place | As strict. Each case that went has a successor. Straggling lasts 400 answers as before: 400 single flushes now, where 250 mostly went as pairs. |
| 9f9f1f1: waits are round trips | As strict. The tests' times are the same, but for one bound that fell from 1.1 to 0.82 s. |
| 8c84a93: `transport.Usage`; df62046: shards; 805aaff, 9bbd88d: moves and names | As strict: the same limits. Stalled clients must now leave nothing on trust either. |
| bbc8d71, a5df680 | As the last review found. |
| fcf7469, 2944d35, baf49ec, b8e8fb4, 02997fe and the rest | Tests or assertions were added, and none was eased. |

## Breaking reads without an owner, and nodes that half work

An independent review, with real processes and franz-go, on a crowded machine. Each figure is of one run.

| found | now |
|---|---|
| With puts under `segments/` refused for everyone, ListOffsets went unanswered for the 120 s that we watched, so no new consumer could start. An owner confirms nothing while a put is undecided, and keeps its lane if its heartbeats land. | After 0.5 s a mirror tries too, and the first to confirm answers. |
| The last of eight nodes mirrored 470 MiB that was not yet packed. It reached 608 MiB with `--memory 256MiB`, and got 6.6 GB from the store. Segments being read back were bounded by count, and pushed each other out. | They take their room in the tail first, and are read ahead for two fetches: 196 MiB, 0.6 GB, and 9.1 s in place of 13.3. |
| A job that wrote for 5 s in every 15, beside one steady client, had two sound nodes of three `deserted` at each pause. Their spells doubled, to 32 s within three minutes. | A spell that nothing shows to be a cut is forgiven once clients are back. Each then ended with its pause. |
| A full shard refused commits, and left new partitions unassigned, without a word. | A warning, `driftlog_full_shards` and an alert. |

Found and left:

- That job still moves two lanes at each pause. Its slowest ack took 0.11 s. A node cannot tell a pause from a cut in the 10 s that it has.
- **A node that alone cannot get packs keeps its lanes**, and is ready. A consumer had half of a topic after 30 s. The node logs each failure, but judges itself only by its puts.
- A store that was bad for all still made nodes call themselves `stuck`: with 0.2 MB/s for each request, with 15 requests a second, and with 30% of requests 4 to 6 s late.
  All were back once it mended. A delay of 1 to 4 s, and 70% errors, moved nothing.
- A mirror serves events that DeleteRecords has just removed, until its next look.
- By reading: a mirror that starts cold does not fall back on the older checkpoint, as a follower does. And `driftlog upgrade` with no node running records no security, until a secured node starts.

Tried, and sound:

- Two runs of 150 s with kills, pauses of up to 20 s, refused puts, a node that came and went, 10 s of retention and DeleteRecords, asking every node directly. There was no stale
  answer among 3,385 to ListOffsets, no gap or wrong byte in 62,767 events, and no false one among 244 OFFSET_OUT_OF_RANGE. `driftlog verify` passed 55 times meanwhile.
- Members with 10 s sessions kept their places through 25 s without the store, on one node and on three, and through 25 s of refused segments.
- A topic that was deleted while it had no owner gave none of its events. `make test-upgrade` passed.

ACLs on mirrored reads, TLS, and groups under churn were only read.

## Breaking crews and rewritten batches

An independent review, by reading and with real processes, on a crowded machine. Each figure is of one run.

| found | now |
|---|---|
| A request that revoked an ACL returned once the owners had it, but it is members that check rights. One whose catalog came 0.4 s late still took appends. | A change to the catalog also waits, for up to 4 s, for every node that is ready. |
| A member that was frozen during a revocation passed on DeleteRecords when it woke. | It reads the catalog first. |
| Each client's map makes its Metadata reply its own, and a reply was charged for only once it was made. With 100,000 partitions, 200 clients took a node of 384 MiB to 636. | Replies of 2,048 partitions or more take turns. |
| Each feed made its own image. Four members that joined a lane of 100,000 partitions took its owner from 148 to 397 MiB. | Feeds that open together share one, and images are made in turn: from 172 to 237. |
| A new producer's first batch found no room twice, and its second was then taken for its oldest. The first would have been refused for good. | A batch that reaches no lane makes the connection forget what it refused in that partition. |
| With LogAppendTime turned off again, an old retry from a producer whose clock is ahead was called out of order. | A search that finds nothing is repeated without the time. |
| A search by time passed over a batch that a larger node had taken, and this one could not decompress. | It answers with that batch's start. |

Found and left:

- A member that wakes applies its old ACLs to fetches and appends, until it has read the catalog or borrowed a peer's.
- By reading: a retry is recompressed as its topic is now. If that is too large it gets MESSAGE_TOO_LARGE, though its original is stored.
  And if the producer's spill is lost too, a retry after LogAppendTime is still looked for by time.
- By reading: clients that are slow to take large Metadata replies fill the memory for requests, and the next such reply closes its connection.

Tried, and sound:

- Two runs of 80 s on five nodes of 192 MiB, one with moves, under kills, stops, pauses and gets that hung. A topic of 1,500 partitions changed its codec and
  its kind of timestamp every second, and had each of 711,150 events once and in order. acks=0 stored none twice or out of order. A topic that was
  deleted, made again and grown without pause gave no old event, and there was no stale answer after 341 deletions of records, each through any node.
- Batches of 16 MiB from a node of 1 GiB to one of 128 MiB, as owner and as member: that one reached 107 MiB.
- Three nodes of 128 MiB whose packs were refused for 20 s under load: 112 MiB at most, and every event in order afterwards.

## The tests since crews

An independent review judged every change to tests, checkers, rigs and promises from 0837374 to 4a56177. It read them, and ran what it restored:
800 seeds, two mutants, one short fault run, and two tests with real processes. It did not run `churn`, `nodes` or `make failover`.

**Weaker, so these do not stand:**

| change | what was lost | now |
|---|---|---|
| 4a1d10c: the simulator's clients hang up as the load ends | It followed a failed seed, 6949. Clients that fall silent and stay connected are the harder case, and a real one. There one producer was stuck on an old retry, and two sound nodes gave up their lanes. | They fall silent again. |
| 787f063: a node that is cut from clients may keep its lane | The design allows that. But it was enough that nobody was *named*, so a partition with no leader or a group with no coordinator passed. | Each must have another node. |
| 88e48aa, cc66e58: the same in the fault run | A node that knows of no coordinator names itself, which passed. | Each group must answer an OffsetFetch where it is sent. |
| 866c928: the simulator waits 15 s before it slows a node | It spared a load that has just come back, which the promise does not. | No wait. |
| c5270c3: a pinned producer begins afresh when it is nudged | That is fair after a move. But an owner's failure could have cost an error and a connection unseen. | There a nudge fails the test. |
| d73206a: the relays' mutants | "A gap" and "an offset past the end" had no successors. | Both have, and are caught. |
| e798a86: `churn` has a few lanes | Most faults struck members, and were still allowed two takeovers. | It runs with a lane a node too, and only an owner's fault is allowed any. |
| `nodes`, `make failover` and librdkafka's deadlock, on the new default | They came to have one lane or few. Cuts met one owner, and "other lanes" were none. | `nodes` has a lane a node, and the others run both ways. |
| 73ac6f4: the bench excuses a late group that `max_drain` cuts short | A group that never got the last events passed. | It fails the run, and is told apart from one that read other events (ee073ef). |
| cc54000: light producers wait 30 s during the warm-up | It reached every light workload, and so requests that were in flight as a test froze a node. | Only a warm-up with a `ramp`. So a run of `kestrel` does not show that its ramp holds with 1 s timeouts. |
| 736c26b: a unit test watches a slow node for 11 minutes | It was 20. | 20. |

**These stand:**

| change | verdict |
|---|---|
| A true gap gets a retriable error, once there has been a second node | As strict. The promise is that no fault gives OUT_OF_ORDER_SEQUENCE_NUMBER, and that now covers changes of map. A gap got the same after any takeover. The cost is that a client with a true gap waits out its delivery timeout. |
| 3a9967b, 45f9aad, f98f643, b33cd60, 65f8fc5, f17519e: the simulator | Stricter. There are more faults, checks and paths to reach, within the same bounds. Four seeds in ten keep a lane a node. |
| d73206a, acfdbb0, c92ad85: readers at members | As strict, with the same 600 ms. The tests of lifelines and of steering by load went with those mechanisms, and their outcomes are still tested with real clients. |
| 28f7834, d4dffe7 | Weaker, but f96ce24 and f17519e had undone them. |
| 8675cd1: a slow owner needs ten puts | Fair, since the promise is for appends in most seconds. d529c3c has dropped it all the same. |
| 736c26b: the slow scenarios allow 0.5 s as the node returns | Fair: that is the target for any node that returns. |
| c0f3398, be5b27c, 1660417, 7764b37, 0b8e288, 8894962, 47e65f8: shapes and roles | Stricter. What ran with a lane a node still does, and runs again on a crew's owner and member. |
| The fault run: a node without the store may pass on an owner's ack for 5 s | As strict. The ack is judged at its owner, and at the node itself if it names none. |
| The fault run: the tide, the crews' episodes, lurkers (8684ec9), 571d291 | Stricter. Their time is on top, and an owner's high watermark was never promised. |
| 0ad381e: a reset lets nothing through | As strict. The leak had found a bug, which was fixed first and has a unit test. |
| The upgrade test of relays | As strict for events. Reading in one's zone is lost until the raise, and the documents say so. |
| guarantees.md | The new conditions follow from forwarding, or from a topic's own settings. librdkafka's known miss is older than crews, and no checker excuses it. |
| cf09f5a: a late copy may be refused after 3 s | As strict. Its batch is acknowledged and its connection closed, so no client can see the refusal. |
| 03ea3d6: three unit tests look at 7 s, not 10 or 25 | Stricter. They had asserted that an owner out of the maps keeps its groups past the promised 10 s, which the restored check showed. |
| 4a56177, 730f630, ee073ef, 8b3438a, 49fa654 | Stricter or as strict: harsher seeds, a new lane is no takeover, a truer message, a connection for each producer, and a new test. |
| 69a408a: a run's machines keep freed pages | No check changed, but resident memory there is no test of `--memory`. |
| Unit tests | Moved, renamed or added. Two expectations changed with the behaviour: first use, and the code for transactions. |

**Two new promises said too much.** "An idempotent producer at another node sees no error" is untrue on the wire for franz-go, since 80b50e8. And since 949b936 and edb28e4,
a slow node that is busy, or whose crew has just lost a member, may take 30 s more than the 15. Both are now known misses.

## The tests since the false ack

Three independent reviews judged the changes to tests and promises that came with the fixes for a false ack and for overload. The first two found fourteen that were weaker, and those were restored, but for the first row here.

| change | verdict |
|---|---|
| The simulator's clients move 10 MiB/s at most. With 200 MiB/s it failed. | **Weaker than it was for a while, and not restored.** A node that moves over 90 MB/s is never found slow. That is a defect of the system, and still open. |
| Producers without idempotence had no timestamps that run backwards at the clock's pace | Weaker. They are back, and [the system was changed](order-across-routes.md#wrong-guesses). |
| While an owner is cut from clients, others could have nowhere to go for 2 s | Weaker. Now only a partition or a group that no lane is known to hold may, and only while something moves. That is still an allowance which the test once lacked. |
| librdkafka's lateness under pauses is an expected failure, like the others' | It stands, as a check that was mended and fails on time. The bound is the same. Java's lost member is excused there too, which is more than time. |
| An owner that no map or group names need not notice that it is cut from clients (seed 8776) | Fair, since nobody is sent there. But the 10 s began anew if it was named later, and lanes needed no owners. Both are restored. |
| A batch without idempotence that was turned away is sent again | As strict. The review found that answers in reverse order could reorder two, which is fixed. |

The fault run's "no ack without the store" fired in one short run of seed 7004 that had little but faults of the store. A node answered a request 3 ms after it had lost its lane, and then named no owner for two of its partitions,
so their acks were held against the node itself. They were probably another owner's, and the events were in the log. In a run of seed 3001 it fired for a partition that another node owned, and was about to release.
The checker is unchanged. But where a node names no owner, the rig now records the one that it named before the append, if the leader epoch is the same and no node has named another.

## The tests since stock clients and Kestrel's quarter

The two weaker checks of the table above are restored: the simulator's clients move 200 MiB/s again, and partitions in transit keep a node. Only a topic that is made during a cut has 2 s to reach a lane.
Java's lost member is no longer excused. Three more reviews judged the changes since.

| change | verdict |
|---|---|
| A test of maps no longer asserted that partitions have no error | Weaker. Restored. |
| A flood of every link let any owner stop serving in its seat | Weaker. Only a member that owned nothing may now become an owner. |
| No test showed that a connection which was just used survives a newcomer | Weaker. Restored. |
| A batch that is a second late was no longer refused to producers with one id | Weaker, though the review before had shown that refusal to harm bystanders. [The rule](order-across-routes.md#clients-that-a-refusal-harms) now satisfies both. |
| One nudge in place of five dropped the checks of a wrong node id, of flapping and of departures | Weaker. Restored. |
| Commits may cost three times a node's budget of puts, and not once | Weaker, and meant: it is [the price of quicker commits](commits.md). A tester saw 3.5 times with 100 such members. |
| The rigs' proxy, the generator's backlog, the late probes' readers, and light producers that behave as franz-go | As strict. The test of light producers counts no dials, so it cannot see a storm of them. |

**"No ack without the store" still gave false alarms.** It fired for seed 774360854, and this time the history shows why. A node without the store forwarded three appends to a healthy owner, which stored them. The replies waited about a second for
other partitions of the same requests. By then that owner was handing its lane over, so the node named nobody and was blamed itself. Two repairs were judged weaker, and dropped: going by the owners that other nodes had named,
and asking the node itself while it had the append. The check now goes by [the store's own record](store-as-witness.md).

The reviews also found that a member's pause made all its later batches seem young to the owner. A tester with real processes found healthy connections being reset for memory, once with a duplicate,
and a large group that could never sync. All three are fixed.

## Left

- The bench counted a skip that retention caused like any other. It still fails the run, and now says how many skips ended at a
  partition's first offset. The run with 727 was not repeated.
- Sarama's one unexplained retry stays unexplained. Retries are safe.
- Only an owner's memory turns producers away, not its standby's.
- 64 silent callers can hold a peer port's handshakes for a second at a time. Keep that port private.

## A check on separate machines

An independent check, with a checker of its own, ran six nodes with TLS under 35 faults, with franz-go, Java and librdkafka. It did so at 48e9e71, and again at fd692f0 with transactions and compaction beside them.
Each had about 12.5 million acks, and neither found a lost, changed or falsely acknowledged event.

| | 48e9e71 | fd692f0 |
|---|--:|--:|
| events that librdkafka without retries stored twice, [some at planned stops](planned-changes.md) | 63 | 0 |
| events that reached a live group after 2 s: franz-go, Java, librdkafka | 0.56%, 2.2%, 0.05% | 0.02%, 0.04%, 0.0001% |
| new readers that waited over 2 s, of about 20,000 | 0 | 0 |
| sends that Java with `order=fenced` had in doubt at seven planned stops | 92 | 133 |
| transactions that were torn, lost or read after an abort, of 14,056 | | 0 |
| compacted keys with a wrong last value, of 8,225 | | 0 |

The late events that were left followed an outage of the store, four owners failing at once, and a cut from clients. The fence's sends in doubt were [mended later](bugs/fenced-in-doubt.md).
One small change to a node came after the second check: a pass takes less of a long log.
