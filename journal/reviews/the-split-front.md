# Review of the split front, and of leaving format 1

An independent review compared c59b702 with 7108f58. It read each declaration that differs in the Kafka front, `admission` and `order`, and the commits that deleted write version 1.
It found no fault that the split had brought in.

## Found

| fault | evidence | outcome |
|---|---|---|
| A transaction's requests did not count as signs that clients reach a node. If its producers appended through other nodes, a coordinator took itself for unreachable, and FindCoordinator named a deputy. That costs a hop, and no data. | `TestAProducersTransactionOutlivesAnOwnerThatFreezesAndWakesAsAZombie/kafkajs` froze the deputy, and waited in vain for a takeover. During 20 s of KafkaJS's transactions, 7108f58 named a deputy in 17 of 27 answers. With the fix it was 0 of 25. | Fixed. `TestARequestToATransactionsCoordinatorShowsThatClientsReachTheNode` |
| Of two runs of `driftlog upgrade` at once, both said that their flags had become the cluster's. | The run with `--super-users bob` said so, and the cluster had only alice. | Fixed. `TestOfTwoRaisesAtOnceOnlyTheOneWhoseFlagsCountSaysThatItRaised` |
| That command printed a heading over an empty list. | | Fixed. |
| `driftlog dev` refuses a directory of release 0.1 and names `driftlog upgrade`, which cannot open that directory. | | The steps are now in the docs. After them, all 500 events of such a directory were read. |
| The simulator no longer has to catch the two mutants that add to an inherited part. | It has no producer that goes on before its markers are committed. | Open. Unit tests catch both. |

## Other failures of the clients' tests

They ran on 16 cores that were shared with other work.

- `TestARollingRestartCostsLibrdkafkaWithoutIdempotenceNoErrorAndNoDuplicate/lanes` failed at a load near 150, [as it has before](../bugs/c-failing-by-chance-counts.md). A node that was not stopping closed a connection with requests in flight.
  Both builds were then run side by side, and made to print each refusal. 7108f58 failed 1 of 6 and c59b702 1 of 5, both only once further copies of the test had been started.
  In both, a node that still forwarded refused a batch on a connection with several requests in flight, which is when it closes one. Some of those batches had waited over 3 s for an owner.
  Which refusal ended the first run is not known. This stays open.
- `TestADeadMembersPartitionsAreReadAgainWhileItsCoordinatorKeepsChanging` took 55.1 and 57.0 s for two clients, where 53.5 s is promised. The review's own copies of the other test had raised the load to 670.
  At a load near 100 they took 48.5 and 48.6 s.
- `TestClientsCarryOnAcrossANodesDeath` ran out of time for KafkaJS in three roles, and for Sarama in two. All five spanned those three minutes of overload.
  Each had read and committed every acknowledged event, and was in its last step, in which a new member resumes. At a load near 60, KafkaJS passed in 127, 158 and 169 s of its 240 s. Sarama's cases have not been run to their end since.

## What held

- Produce: the order of refusals, which of them bar a partition, runs, gaps, doubts, hints, throttle times, and when a connection ends.
- Fetch, Metadata, ListOffsets, FindCoordinator, groups, transactions, stopping and waking. No state has gained a second goroutine.
- Three differences have no effect. Metadata asks whether a client only writes before its wait for news, and not after, but no client gets both workarounds.
  A connection's width is noted after its first request's batches, and nothing reads it before an ack. A consumer's referral is remembered by partition, and not by the name in its request.
- `BenchmarkAllocations` gave 0, 0, 8 and 18 allocations before, and 0, 0, 9 and 17 after, in one run each. Time was not measured.
- Each deleted version check had the value at write version 2 that the code now assumes. A raised lane takes the raise before it starts, so its first segment has it.
- No way was found to open a secured cluster. Empty and false values of the flags and their variables, TLS alone, super users alone, and `--no-security` beside `DRIFTLOG_SASL` are refused, and write nothing to the catalog.
  In 20 races with `--no-security`, the secured run exited with 1 whenever it lost.
- The front and the clients had 500 tests, and had 489 after. Six were renamed, two are new, and the 13 that went were about write version 1 or its raise.
  Expectations changed only where a client without a known release is now protected, and for an error of write version 1.
- `TestNoReaderIsGivenTheEmptyBatchesThatCoverBillionsOfOffsets` still compares exactly. It fails if empty batches are served, and now also if a read stops at them.
- Thirty mutants were run, among them each whose text changed, and all were caught. Those that broke the deleted message `Heard` have successors about markers.
