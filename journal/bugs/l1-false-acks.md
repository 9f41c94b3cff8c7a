# L1: franz-go gave a stored batch's sequence to another

**How it showed.** After a slow store, franz-go 1.21 had about 200 events a run acknowledged that were never stored. Another user could cause the same by appending under a producer's id.

**What was fixed already.** [Doubt and digests](../answers-to-appends.md) had ended the loss: `TestABatchThatMayYetBeStoredIsNotDeniedAndNoOtherGetsItsOffset`, `TestOtherEventsAreNeverTakenForARetry`.

**What was left.** The same workload then stored 25 events twice. The cause is from the client's source, since the run kept no record of the wire. A refusal speaks for one attempt. franz-go before 1.22.2 takes it to cover the
earlier ones too, unless it has itself read REQUEST_TIMED_OUT for that batch. It has not if the connection broke, or if the answer came behind another batch's error. So it gives a stored batch up, and uses the sequence again.
We refuse that as out of order, and the client begins a new epoch on *all* its partitions, where it sends stored batches again as new.

**Fix.** No node knows of a batch's earlier attempts. So these releases get NOT_LEADER_OR_FOLLOWER for an idempotent batch only once the same connection has told them REQUEST_TIMED_OUT of it, with no error just ahead
([produce_answers.go](../../internal/kafka/compat/produce_answers.go)). They remember that doubt, and never give the batch up. REQUEST_TIMED_OUT alone would not do, since 1.21.7 then stays with its node and asks for no Metadata.

**Tests.** `TestFranzGoIsRefusedOnlyABatchThatItKnowsToBeInDoubt`. `TestEveryAnswerToAnAppendClaimsOnlyWhatIsKnown` is the table of every outcome, and of what each client concludes from it.

**Cost.** franz-go 1.20.7 to 1.22.1 goes to another node one retry later, and keeps a refused batch past its deadline. So a nudge takes two refusals: `TestOldFranzGoIsNudgedOnceItsBatchIsInDoubt`.

**Earlier releases** give a batch up after any error. An independent review found that they keep one that the reply does not mention: they log an error, ask for Metadata, and send it again. So their idempotent batch is left out of the reply in place of either code.
Eight more releases from 1.0.0 on have the same code, though none before 1.18.1 was run. The tests are `TestOldFranzGoHearsNothingOfABatchThatItMustSendAgain` and `TestAProducerThatGivesUpAndGoesOnGetsNoFalseAck`.
These releases now keep a batch past its deadline too. They get no hints, so they may wait up to 5 s for Metadata after a move, and wait out their own timeouts at a frozen node.

**Later connections.** The same review found that 1.18.1 and 1.20.7 send ApiVersions only on their first connection to a broker, so the connection that carried a retry often had no workaround at all. A node now remembers these
clients by host and `client.id` ([greeters.go](../../internal/kafka/compat/greeters.go)): `TestFranzGoIsProtectedOnAConnectionWhereItDoesNotNameItself`.

## Where its name does not tell it

A client may have greeted only an earlier process with the same broker id and address. It may give another name, or its version as "unknown", or be capped too low to give either.
So a node also goes by a connection's first idempotent batch ([traits.go](../../internal/kafka/compat/traits.go)). franz-go begins each connection's correlation ids at 0, and gives its batches the leader epoch -1.

| such a connection, if nothing else has told its release | gets | why |
|---|---|---|
| its producer epoch is 16384 or more, or it has not greeted and the node remembers such a client | `no-refusals` | See below. |
| its `client.id` or its software's name is `kgo`, and it has not greeted, or with ApiVersions v1 to v4 | `no-refusals` | It is franz-go, and may be an old one. Every release that we read keeps a batch that is left out. |
| any other | `doubt-first` | It may be 1.22.0 or 1.22.1, which greet as 1.22.4 does, or some other client. REQUEST_TIMED_OUT is true of any batch. |

The tests are `TestOldFranzGoIsProtectedWhereItsNameAndVersionDoNotTellIt` and `TestTheOldestFranzGoIsProtectedOnALaterConnectionWhenItsProduceIsCapped`.

**The client carries what a restarted node has forgotten.** A node that knows a client for one of the oldest answers its InitProducerId with the epoch 16384, in place of 0. franz-go keeps that id, raises the epoch by itself,
and puts it in every batch. Owners of any build take a first batch in any epoch, so no format changes. Another client would have to begin 16,384 epochs, and have franz-go's traits too, to be mistaken for it.
The tests are `TestTheOldestFranzGoIsProtectedUnderAnyClientIDAtANodeThatHasRestarted` and `TestOtherProducersBeginInEpochZeroBesideTheOldestFranzGo`.

We also ran the real 1.18.1 by hand, with an id of its own and a deadline of 5 s, with its version and without. Its node was restarted, and then puts took 6 s for 12 s. Before, it gave two events up in each run. Now it waited, and had its ack.

**A node leaves word for the next process.** The epoch does nothing for a client that greets one process and first produces at the next, or whose id is from an earlier build. So a node also keeps the hashes of the oldest clients'
hosts and ids in `greeters/ID` ([greeters.go](../../internal/kafka/greeters/greeters.go)). It reads that as it starts, and puts it at most once a second, only if it has met another such client. The object has
16,384 hashes at most, and is never deleted. Earlier builds neither read nor list it, and `driftlog verify` does not. A hash may outlive its client, so a connection must have franz-go's traits too.
The tests are `TestANodeKnowsTheOldestClientsThatGreetedEarlierProcesses` and `TestTheOldestFranzGoIsProtectedInAnyEpochIfAnEarlierProcessLeftWordOfIt`.

[An independent review](../reviews/greeters.md) mended two things. Only a client that has logged in is kept so, and the requests are not in the class by which a node judges its store.

We ran the real 1.18.1 again, as a consumer that began to produce after its node was killed and restarted, and puts then took 6 s for 14 s. Before, it gave up 816 of 1,329 events, four of them stored, and began a new epoch. Now all 1,332 had acks.

**The greeting waits for that put.** The put used to begin up to a second after the answer, and a node that died meanwhile left no word. Now a client's first ApiVersions is answered once its hash is stored, so a client that has
its versions is known to the next process. A put begins at once if the last began a second ago. `TestANodeThatDiesAsItAnswersTheOldestFranzGoLeavesWordOfIt` kills the node at that answer, and got the epoch 0 before.

| the wait | why |
|---|---|
| is 1.5 s at most, counted from the start of any request that is under way | Without a bound, no such client could connect in an outage. So greetings wait only as one begins (`TestOnlyAFirstGreetingOfTheOldestFranzGoWaitsForTheStoreAndNotThroughoutAnOutage`). |
| is not for the `client.id` `kgo` | Its traits tell it. |
| is not for a client that has yet to log in | A stranger must not make the node write. To hold the login's answer would gain nothing, since the client has its versions by then. |

**Cost.** Each start has one more get. Such a client's first connection to each broker id takes a put longer, and up to a second more if another has just come. A program that moves from such a release to 1.20.7, on the same host and with the same id, is still taken for the older on connections where it does not greet.
A franz-go that gives its release pays nothing else, unless that is before 1.18.1. One that hides it does, and so does one in a binary with no record of its modules, as `go test` builds:

- From 1.22.0 it goes to another node one retry later, and keeps a refused batch past its deadline. So does any unknown client with those two traits.
- An earlier one, or one that is capped below ApiVersions v5, pays what 1.18.1 does: it gets no hints.
- Either can meet [`abort-awaits-a-deleted-topic`](n6-freed-sequence.md) after any refusal, as the named releases can.

A module that is replaced, and required only as `v0.0.0-...`, gives that as its version. It is taken for one of the oldest, and gets no hints. `kgo.SoftwareNameAndVersion` with the true release spares a current one all of this.

## What is left

Releases before 1.20.7 give a batch up after any code, so only silence protects them. One with a `client.id` of its own does not get it if:

- it gives another software name, or is capped below Kafka 2.4 and so gives none; or
- the node has restarted at the same address since the client greeted it, and has no word of it, and the producer has no high epoch. The process that it greeted was then of an earlier build, or ended before its put had landed,
  which takes a slow store or a client that logs in by SASL. Or the connection's first batch came before the new process's get was answered.

Such a client still gives a sequence to two batches, and begins a new epoch. The copies that it then sends [are now refused](l19-new-epochs.md#the-fix). We ran 1.18.1 under another name, with puts of 2 to 7 s.
Before that, three runs of four stored events twice, and since then none of ten. The client fails all that it has queued for a partition with the refused batch, which about doubled its failures, and then goes on.

One way to a copy is left, by our reading. The batch behind the one with the used sequence can reach a new owner alone, and be stored. The next epoch then begins with an event that is new, and the copy follows it.
That is open as `unrecognised-franz-go`, and `TestTheOldestFranzGoIsProtectedWhereNothingTellsWhatItIs` shows the node's answer in each case.

**The first case has no fix that spares other clients.** Nothing that it sends says franz-go, and any client may send the same. So all would get the same answer, and there are four:

| for a batch that must be sent again | why not |
|---|---|
| an error | The old release gives the batch up. |
| a reply that leaves it out | The protocol has no such reply. A client that looks only for errors reads it as a success, which is worse than a duplicate. |
| no reply, until the batch is stored | It may never be at this node. No other partition of that connection is answered meanwhile. |
| a closed connection | We wrote this, and it failed: one partition that is refused stops the client's others. |

In that trial the lanes refused one of two partitions for a minute. franz-go 1.22.4, capped and under another name, had none of the healthy partition's 60 events acknowledged, against all of them before.
We then closed only if the reply had no ack. That spared franz-go, and left it unprotected in every mixed reply. But a client that sends one partition a request lost the ack behind the refusal in ten tries of ten.

**Nor can a node make the client greet again.** It keeps a broker's versions until Metadata drops that broker or changes its address or rack, and it retries at the old address before it has any such Metadata.

**Closing only a lone request's connection failed too.** We reset the connection of a client with franz-go's traits and no known release, if the reply had no ack and no other request was under way. These are real clients under another name:

| | as it is | with the reset |
|---|---|---|
| 1.18.1, an event every 20 ms, puts of 6 s | gave up 815 events, four of them stored, and began a new epoch | gave up 899, four of them stored, and began a new epoch |
| 1.18.1, one event at a time, the same | gave up two, one of them stored | gave up none |
| 1.21.7 and 1.22.4, a partition that moves 2 s after they start | an ack in 0.3 s | an ack in 3.9 s, where 3 s is promised |

No run stored an event twice. That takes other batches under way when one is given up, and the reset did nothing for the producer that had those. It starved no healthy partition.
But it takes the hint away from sound releases, which then wait until they may ask for Metadata. To reset only for a batch in doubt, and still tell of a refusal, protected neither producer.
To reset only those that greet with v3 or less would still catch a new release whose versions are capped. We kept none of it, and know of nothing else to try.
