# Checks and reviews of fixes

| | |
|---|---|
| [check-of-promises](../check-of-promises.md) | Checking the promises |
| [franz-go](franz-go.md) | An independent review of the fixes for N5 and N6 |
| [aiokafka-and-transactions](aiokafka-and-transactions.md) | A review of two fixes for clients |
| [answers](answers.md) | An independent review of the answers to appends |
| [chance-failures](chance-failures.md) | An independent review of the fixes for failures by chance, and of five late fixes |
| [clocks-and-lost-segments](clocks-and-lost-segments.md) | An independent review of the fixes for lost segments, clocks, emptied buckets, hung mounts and the raise |
| [closing-idle-connections](closing-idle-connections.md) | An independent review of closing idle connections at a stop |
| [damage](damage.md) | An independent review of the fixes for a damaged store |
| [dates-and-members](dates-and-members.md) | An independent review of the fixes for late requests, late members and logins in doubt |
| [expected-failures](expected-failures.md) | An independent review of new expected failures, mutants and two late fixes |
| [franz-gos-epoch](franz-gos-epoch.md) | Review of the epoch by which old franz-go is known |
| [greeters](greeters.md) | An independent review of the greeters in the store |
| [groups](groups.md) | An independent review of the fixes to groups |
| [holding](holding.md) | An independent review of holding batches until the hand-over |
| [idle-checks](idle-checks.md) | An independent review of an idle lane's checks, and of KafkaJS's replies |
| [kafka-pythons-pause](kafka-pythons-pause.md) | An independent review of kafka-python's pause, and of the proofs about late batches |
| [killed-while-asked](killed-while-asked.md) | An independent review of killed-while-asked |
| [last-mends](last-mends.md) | An independent review of the last mends, and of the documents |
| [late-changes](late-changes.md) | An independent review of late changes |
| [late-questions-and-stops](late-questions-and-stops.md) | An independent review of two small fixes |
| [late-retries-and-stand-ins](late-retries-and-stand-ins.md) | A review of librdkafka's late retries, aborts and stand-ins |
| [leaving-nodes](leaving-nodes.md) | An independent review: refused packs, a marooned majority, idle nodes and slow spells |
| [librdkafka-waits](librdkafka-waits.md) | Review: the longer waits for librdkafka members |
| [lingering](lingering.md) | An independent review of lingering, ties and the end that comes apart |
| [lone-acks](lone-acks.md) | An independent review of librdkafka's lone acks |
| [long-outages](long-outages.md) | An independent review: resuming after an outage, and the quota for refused packs |
| [marked-slots](marked-slots.md) | An independent review of the keys that earlier builds pass over, and of aiokafka's stop |
| [marks](marks.md) | An independent review of marked keys |
| [merged-packs](merged-packs.md) | Review: a merged pack that is deleted at once |
| [new-epochs](new-epochs.md) | An independent review of the new epoch after librdkafka's abort |
| [old-franz-go-and-settling](old-franz-go-and-settling.md) | An independent review of old franz-go's traits, librdkafka's late retry, and the stored wait |
| [one-leader-before-the-raise](one-leader-before-the-raise.md) | A review of KafkaJS's one leader before the raise |
| [ordering](ordering.md) | An independent review of the fixes for L6 to L8 and L12 to L14 |
| [plain](plain.md) | An independent review of the fixes for producers without idempotence |
| [producer-table-copies](producer-table-copies.md) | An independent review of the fix for copies of producer tables |
| [race-flags](race-flags.md) | An independent review of `scripts/race-flags`, and of two suspicions |
| [refused-twice](refused-twice.md) | An independent review of `refused-twice`, and of the answer for a deleted topic |
| [reviewers-mends](reviewers-mends.md) | An independent review of changes that nobody had tried to break |
| [rewritten-spills](rewritten-spills.md) | An independent review of rewritten spills, and of three changes to tests |
| [roots-and-room](roots-and-room.md) | An independent review of the fixes for memory |
| [runs-and-wide-requests](runs-and-wide-requests.md) | An independent review of three fixes for producers |
| [security](security.md) | An independent review of the fixes for S1 to S6, H1, H8, H9, H10 and H25 |
| [shared-budgets](shared-budgets.md) | An independent review of the fixes to shared budgets |
| [small-nodes](small-nodes.md) | An independent review of nodes that yield for lack of room, and of merges that are left out |
| [stalls-and-laneless-nodes](stalls-and-laneless-nodes.md) | A review of an owner's doubt after a stall, and of larger nodes with no lane |
| [stand-ins](stand-ins.md) | A review of the three stand-ins |
| [stored-joins](stored-joins.md) | An independent review of stored joins and claims (H6, H26, H29, H3) |
| [stranded-clients](stranded-clients.md) | An independent review of the fixes for stranded clients |
| [the-replicas-clock](the-replicas-clock.md) | A review of the replicas' clock |
| [the-round-s-last-changes](the-round-s-last-changes.md) | An independent review of the round's last changes |
| [woken-feeds-and-small-nodes](woken-feeds-and-small-nodes.md) | Review of a woken owner's feed, and of nodes that are too small |
| [plain](plain-first.md) | An independent review of the fixes for producers without idempotence |
| [second-round](second-round.md) | An independent review of what the other reviews changed |
| [slow-clients](slow-clients.md) | An independent review of hanging up on slow clients |
| [unsafe-stores-again](unsafe-stores-again.md) | The races of puts, the dialler, the mesh and admission |
| [failed-and-outdated-reads](failed-and-outdated-reads.md) | The fixes for unserved spills, early commits, woken reads and cleaned batches |
| [commands-and-settings](commands-and-settings.md) | `produce`, `consume`, text decoding and topic settings |
| [the-split-front](the-split-front.md) | Whether the split front behaves as before, and the raise with no node running |
| [changed-fault-tests](changed-fault-tests.md) | Whether the changed fault tests are as strict, and how near they come to failing by chance |
| [held-lookups](held-lookups.md) | The excuse for held lookups, swept spills, the second race, and a start while deletes fail |
| [second-fixes-after-5b3c11be](second-fixes-after-5b3c11be.md) | Independent tests of 96afc5a7 and of the fixes after it, what those cost, and the leads that are left |
| [first-fixes-after-5b3c11be](first-fixes-after-5b3c11be.md) | Independent tests of 5b3c11be and of the first fixes after it, what those cost, and the leads that are left |
| [fourth-fixes-after-5b3c11be](fourth-fixes-after-5b3c11be.md) | Independent tests of e62eb0f3 and of the fixes after it, what those cost, and the leads that are left |
| [third-fixes-after-5b3c11be](third-fixes-after-5b3c11be.md) | The same for ed801684 |
| [recover](recover.md) | An independent review of `driftlog recover`, and a reading of the audit log |
| [copies-and-the-one-queue](copies-and-the-one-queue.md) | Copies of puts, the one queue and ledger, waking by partition, and one cold reader |
| [check-of-0.2](check-of-0.2.md) | The independent check of release 0.2: its extra seed, and what cutting the manual had lost |
| [transactions-and-commits-after-the-join](transactions-and-commits-after-the-join.md) | An independent test of the fixes to transactions and commits after the join |
| [clients-defects-on-kafka](clients-defects-on-kafka.md) | An independent run of clients' defects on Apache Kafka 4.4 |
| [features-after-the-join](features-after-the-join.md) | Recovery, import, undelete and doors, tested after the join |
| [last-fixes-of-the-join](last-fixes-of-the-join.md) | A second reading of three late fixes, and of leads behind doors |
| [quicker-doors](quicker-doors.md) | A second reading of the relay's rounds, resets, and whether "replace all" is as strict as before |
| [put-price-and-a-waiting-answer](put-price-and-a-waiting-answer.md) | A second reading of `--put-price`, and of a timeout that the applications' test excuses |
| [demand-alone](demand-alone.md) | Hand-overs and sizing, tested from outside: growth, a slow store and narrow links |
| [lenders-and-suspicion](lenders-and-suspicion.md) | A second reading of lent bodies and of takeovers on suspicion, and two fault runs on an overloaded machine |
| [merged-batches](merged-batches.md) | An independent test of merged batches |
| [wrong-answers-row-by-row](wrong-answers-row-by-row.md) | Where each reported wrong answer stands, and a second reading of the attempts that failed |
| [export-and-search](export-and-search.md) | An independent test of export, search and the list of clients |
| [tests-changed-for-0.2](tests-changed-for-0.2.md) | A second reading of the tests that changed for release 0.2, with planted faults |
| [tests-changed-for-eight-cores](tests-changed-for-eight-cores.md) | A second reading of the split of CI, and of Java members that seek back, with that race run on Kafka |
| [first-fixes-after-b3a6dea9](first-fixes-after-b3a6dea9.md) | Independent tests of b3a6dea9 and of its first fixes, the tests that changed, and leads |
