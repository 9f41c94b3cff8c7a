# The independent check of release 0.2

A model that wrote none of the code or the manual compared the manual with its longer predecessors, listed the new promises, and planned the runs. It ran none of them.

## The extra seed

**The seed is 340664295.** It was drawn at random and committed before any run with it. It replaces each workload's own seed, directly and through doors,
and is also the seed of the fault run with failing doors. Every run is reported, and none is repeated to get a pass.

## What cutting the manual had lost

The manual of ea9853aaf was read beside that of 843279f70, and that against 7108f58's. Of the 191 numbered promises none had been dropped or narrowed in [the list](../../test/promises.md). In the pages, these were put back:

| kind | what |
|---|---|
| a new condition | "Stock producers leave a frozen node within 3 s" excused any client that had just asked that node for Metadata or dialled it. Before, only consumers were excused for the first, and only franz-go for the second. |
| promises of security | TLS's versions; a denial beats a grant; hidden names; how soon changes reach connections, and open nodes stop; a stranger's limits; PLAIN's credentials; a token's expiry; the refusal of a store that does not encrypt. |
| promises of recovery and import | The refusal of a live bucket; security is kept; late objects; producer ids; a restored topic's id; who lifts a protection; retention and commits during an import. |
| other promises | A member leaves the maps in 1.2 s; steering by rack; DNS; credentials; a machine's clock; `acks=0` is never cut short. |
| warnings about data | Groups that lose their commits in a recovery; expiring the packs of topics that are kept for ever; a late replicated delete; `cp` of a live bucket; `--keep-unproven`; no trash before the raise; an idle producer at a cutover; a door that wakes loses `acks=0`; order without idempotence behind a door; 7108f58 ignores `unsafe/store`; acks into an emptied bucket. |
| warnings about outages and access | ACLs before logins; a node that starts while the OIDC provider is down; TLS for tokens and remote sites; 30 requests a second for a quiet cluster; consumers that assign their own partitions need `--bootstrap`. |
| claims that had grown too wide | No batch past a refused one; the 8 s hold behind a door; which resets of offsets are audited. |

Two things changed between 7108f58 and the cut, and are in the changelog or the pages: no node runs beside release 0.1 (promise 78), and a compacted topic is not served after a minute without the store or its owner.
Many narrow promises about single clients now stand only in the list, and in pages beside the code.

## Late deliveries behind doors

`make chaos-doors` fails only on safety, and its report is easily left unread. One that passed on a build before 0.2.0 had "live groups get events within 2 s" **broken 2,014 times** (0.26%), by up to 3.0 s.
For librdkafka's group it said "No known cause explains 2.901s of that", so that run would have failed without `--safety-only`.

Dropping that flag is not enough to judge time. The run's opening leaves out the episodes "long cut from clients" and "one node's segments never land", so three promises are never put to the test. The check deals the second too.
The first would spare the doors, and a cut from only some clients is outside the promise. So that run must end with "served within 10 s of a cut from clients" not put to the test, and the workload `client-cuts` stands in for it.

## The first pass, at 1d779627d

Another model, which also wrote none of the code, ran this before the last fixes, with each workload's own seed. It took 21 minutes on 20 of a machine's 32 cores, while other work filled the rest.
Two workloads ran at once. Their nodes had separate cores, but their rigs, clients and doors shared six, and the reproductions and store cases ran on all 20 at a low priority. No workload or limit was changed.

**It found one new bug, in which new nodes served deleted events.** No run lost an acknowledged event.

### The outside rig

Through doors, six of the eight workloads and `client-cuts` passed, and two were void:

```
PASS catch-up broken=[] safe=true events=1565156 ack_p99_ms=270.1 probes_late=0/27052 live_over_2s=0% live_max_ms=389 rss_mib=452
PASS churn broken=[] safe=true events=497794 ack_p99_ms=1587.2 probes_late=0/29034 live_over_2s=0% live_max_ms=842.6 rss_mib=277
PASS client-cuts broken=[] safe=true events=352158 ack_p99_ms=361 probes_late=0/14223 live_over_2s=0% live_max_ms=263 rss_mib=259
PASS freeze broken=[] safe=true events=590964 ack_p99_ms=282.9 probes_late=0/28484 live_over_2s=0% live_max_ms=424.3 rss_mib=222
PASS no-retries broken=[] safe=true events=376050 ack_p99_ms=1873.9 probes_late=0/28153 live_over_2s=0% live_max_ms=1681.5 rss_mib=262
PASS owners-in-a-row broken=[] safe=true events=59699 ack_p99_ms=2406.4 probes_late=0/17017 live_over_2s=0% live_max_ms=638.7 rss_mib=126
PASS single-faults broken=[] safe=true events=751847 ack_p99_ms=239.4 probes_late=0/30309 live_over_2s=0% live_max_ms=383.8 rss_mib=560
VOID bad-store broken=[] safe=true events=349191 ack_p99_ms=inf probes_late=0/10692 live_over_2s=0% live_max_ms=1658.8 rss_mib=221 (void: the harness's store were 61.1 ms late at p99)
VOID outage broken=[] safe=true events=1015243 ack_p99_ms=47513.6 probes_late=0/12641 live_over_2s=18.574% live_max_ms=11964.9 rss_mib=231 (void: the harness's sends were 752.6 ms late at p99)
```

Only four were run directly:

```
FAIL single-faults broken=[11] safe=true events=751847 ack_p99_ms=1546.2 probes_late=171/30314 live_over_2s=0.776% live_max_ms=10691 rss_mib=551
PASS churn broken=[] safe=true events=497794 ack_p99_ms=14663.7 probes_late=0/29828 live_over_2s=0.205% live_max_ms=6457.4 rss_mib=372
PASS no-retries broken=[] safe=true events=376050 ack_p99_ms=1730.6 probes_late=0/28810 live_over_2s=0% live_max_ms=1856.4 rss_mib=267
VOID outage broken=[] safe=true events=1015243 ack_p99_ms=49479.7 probes_late=0/12660 live_over_2s=10.736% live_max_ms=4824.4 rss_mib=222 (void: the harness's probes were 63 ms late at p99)
```

- **`single-faults` broke promise 11 directly, and by more than 7108f58's recorded run:** 171 late probes against 76, and a live group 10.7 s late against 4.7. Every late probe was in the cut of one node from clients (`named-while-cut`).
  A second lane's partitions had moved to that node 4.6 s earlier, which probably doubled the count. That was not proved. [Earlier builds](../check-of-promises.md) had 72 to 258 late probes, and up to 10.7 s.
- **The three void runs** broke no promise, but the rig itself was late, so their times show nothing. In `outage` through doors, only Java's group read over 2 s late.
  That run was begun again alone, and stopped after 10 s to free its cores, with no result.

### The fault run with failing doors

Seed 3601, with TLS, transactions, compaction and DeleteRecords, on eight cores. It had 153,914 acknowledged events and 74 takeovers. **It failed:**

| promise | result |
|---|---|
| no deleted event is served | **Broken** 4 times in 4,841. |
| readable within 2 s | **Broken** 4 times in 1,742, and the slowest took 2.39 s. Six more were put down to a starved machine. |
| live groups get events within 2 s | **Broken** 3,644 times (0.39%), and the slowest took 6.5 s. Open bugs explain 1,975 of those, and the rig knows no cause for 1,669. |
| a producer that gave up gets no false ack; served within 10 s of a cut from clients | Not put to the test. |
| all others | Kept. |

**Deleted events.** All nodes were replaced, and the lanes had no owner for the new nodes' first 5 s. Two of those nodes served events to fetches that were sent 6.4 to 9.1 s after DeleteRecords had been answered.
A replica served what its checkpoint had while it was still reading towards the lane's end, so it could lack a deletion of any age. Its age was limited only for compacted topics and after a pause.
7108f58 has the same rule for serving events, but was not run. `TestANewReplicaGivesNoEventThatWasDeletedAfterItsCheckpoint` showed the cause, and 8e8ed5bb3 fixes it. This pass did not run that commit.

By a reading of that fix, one case remains. A lane that has released a partition, and has not heard of its adoption, still serves its events until the node has read the adopting lane. That lane may have deleted them.

**Late reads.** The four late probes came as an episode of 6 s puts was ending. The cores were full: nodes were waiting 100 to 300 ms for one at nearly every sample (`late-under-load`).
The first unexplained late deliveries came 2 s after both doors were killed. They were not traced further.

### The reproductions

Of 169, 153 passed, 8 failed and 8 were void. Those 16 were then run once on 7108f58. Names are without `Test`.

| trial | now | at 7108f58 |
|---|---|---|
| ALatePlainBatchIsNotStoredBehindALaterOne: WhateverItsTimestampsAndAcks, OnceItsRouteHasComeBack and WhenAnotherProducerHasTheSameName; ANodeThatWakesStoresNoPlainBatchBehindALaterOne | Failed: each reordered 8 or 9 events with `acks=0` (`late-batch`). | Failed. |
| ALatePlainBatchIsNotStoredBehindALaterOneWhenNodesSeeItsProducerAtDifferentAddresses | **Failed:** all 12 producers that changed nodes were reordered, at every `acks` (`late-batch`). | Passed, but no producer changed nodes. |
| AProducerIsSentAwayFromAMemberWhoseAppendsNeverReachTheOwner; AConsumerIsSentAwayFromAMemberThatCannotReadOldEvents; FranzGoFailsNoAppendAtANodeThatIsFullOfConnections | Failed in set-up: no map names the node as a member. | Failed. |
| LibrdkafkaReadsAllItsPartitionsAfterItsOffsetFetchHasFailed; LibrdkafkaFetchesNoPartitionThatWasRevokedWhileItsListOffsetsWaited; ConsumersThatRetryTheSameOffsetsStopNoOtherReaderOfOldEvents; ConsumersAreSentAwayFromAnOwnerThatCannotReadOldEvents; AProducerThatRunsOutOfEpochsGoesOnAndItsLastCommitCanBeRepeated | Void. | Void. |
| OffsetsOfLostSegmentsAreNotGivenOutAgain | One case void, and three passed. | Void. |
| AnUpgradeWithNoNodeRunningLeavesASecuredClusterSecured | Void: no node runs at write version 1. | Passed. |
| AConsumerIsNotSteeredForEverToANodeThatNoClientCanReach | Void: franz-go with no version is no longer steered. | Passed. |

The trial at different addresses probably reaches its case now because three new nodes begin with fewer lanes, so that one is a member. The bug is old, but a small new cluster would then meet it sooner.
The trial in which all nodes are replaced in silence, which [had failed once](../after-the-restructuring.md), passed on both builds.

### Habits of real stores

No run that served a load had a failed append or a wrong answer.

| case | result |
|---|---|
| DNS is down, or lossy, for a minute | The longest gap in acks was 198 and 211 ms. |
| 503 with `ServiceUnavailable`, or `SlowDownWrite` | Ack p99 was 232 and 541 ms, where about 400 is wanted. |
| 1% of requests take 0.5 to 2 s | Ack p99 was 186 ms, and 260 at 7108f58. |
| The same, and a twin gets 409 | Ack p99 was **1,787 ms**, and 1,980 at 7108f58. No twin can pass a slow put there. |
| Gateways that share no lock | The first node stopped serving, and the other two refused to start. `doctor` passes, and says that one address cannot prove this. |
| Sound gateways, with nodes paused in turn | All three nodes ran, and the bucket passed `verify`. |
| 200 empty pages in a listing | Listings got through, and no chore failed. |
| 2% of keys fail in a bulk delete | 5,098 keys were sent, of which 4,891 were distinct. |
| Credentials cannot be fetched; the store answers 403 | The node does not start, and quotes the cause. |

## After the first pass

**The final pass was not made,** so nothing has run on the extra seed, and no independent check has run the final code.
The project's own fault run then met deleted events at a replica again, and [the fix for that](../ci.md#deleted-events-at-a-replica) also covers the moved partition, unless the store does not answer.

On that fix, beside other work, `chaos-all-features` kept every promise of safety. Seven of its 2,203 probes took over 2 s, and the slowest 2.9 s. We have not ruled out that the fix delays reads.
`chaos-doors` failed there: an abort of librdkafka's got INVALID_TXN_STATE while a door was frozen. By its times that is `abort-after-a-lost-add`, which is open, and which the fault runs do not excuse.

The code's authors then ran the two void workloads once each on the final code, through doors, on 16 cores each.

- `outage` passed. 3.8% of live reads took over 2 s.
- **`bad-store` failed on safety,** with promises 7 and 25. One event of `hasty-rdkafka`, sent at 85.19 s and acknowledged at 90.25 s, was stored behind a later one of the same producer.
  The cause is not known, and it has no test or entry among the known issues.
