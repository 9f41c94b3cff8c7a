# A late batch is stored behind a later one

**This bug is still open.** It is `late-batch` in `test/known`, and `TestNoLateBatchOfASparedClientIsStoredBehindALaterOne` shows it. [No server can close it](#what-no-server-can-do), and three builds of the one design that was proposed have failed.

## How it showed

An independent review had raw producers without idempotence delay one batch, and send the next wherever Metadata then said. It also ran stock clients through a rolling restart.
We ran its tests again on [the fence](../order-across-routes.md), and then on the changes below.

| case | with the fence | now |
|---|---|---|
| A late batch with `acks=1` or `acks=all`: any timestamps, a route that comes back, a twin of the same name, a node that wakes or dies | in order, for a client that gets the fence | the same |
| The same with `acks=0` | reordered | **reordered** |
| A late batch of a client that is spared the fence, whose timestamps mislead | reordered | **reordered** |
| A batch that arrives together with its sender's hang-up | 12 of 12 reordered | refused |
| Java in a rolling restart | 23 to 58 of 10,000 events reordered, for each producer in three runs | none in four runs |
| librdkafka in a rolling restart | 10 of 11,000 reordered, for one producer in one run of seven | none in four runs of ten producers and six stops, where two runs before had 306 |

The review's test of a producer that nodes see at different addresses passed, but only because no map changed in it. That hole is open too, but for clients with `order=fenced`.
On the present code, all that its raw tests still find reordered has `acks=0`.

## What was fixed

**A batch whose sender has hung up is dropped.** Its client has given up on it, and may have gone on. A client with `acks=0` hangs up in the ordinary course of things, so its batches are kept.
The cost is that a client which asks for an ack, and closes without waiting for it, may not have its last batches stored. Kafka would store them.
The test is `TestABatchWithoutIdempotenceThatComesWithItsSendersHangUpIsNotStored`.

**A node that is to stop first pauses Java** (`kafka/hush.go`). Java puts each refused batch at the head of its queue, so two refusals change places. The node now sets `throttle_time_ms` on its acks, and waits for up to 250 ms
until nothing is in flight. Only then does it hand its lanes over, and afterwards it closes the connection. That time comes out of the half second for its last requests, so a stop still ends within 2 s.
The producer's events for that node wait meanwhile. If the store is so slow that the wait runs out, Java is refused as before. The test is `TestANodeThatIsToStopPausesJavaWithoutIdempotenceAndAnswersItFirst`.

**A node that is to stop refuses librdkafka before anything else** (`kafka/hush.go`). librdkafka ignores the pause. It sorts refused events back into its queue, but a refusal used to wait behind acks, and then for the hand-over.
Metadata from another node could meanwhile send later batches elsewhere. Six producers that asked for Metadata two to ten times a second had 10 to 47 of their 8,000 events reordered, each of them in both runs. Four with stock settings had none.
Now the node refuses new batches at once, while Metadata still names it, and waits with Java's for those in flight. The cost is Java's too: up to 250 ms more for that node's partitions. If the wait runs out, a refusal can be late as before.
The test is `TestANodeThatIsToStopAnswersLibrdkafkaFirstAndRefusesItsNextBatchesAtOnce`.

**A node that is to stop pauses kafka-python too.** It reverses refused batches as Java does. Version 3.0 also drops replies that it reads together with the end of the stream, and sends those batches again.
In four rolling restarts, all eight producers had 5 to 36 of their 3,800 to 4,900 events reordered, and one had 10 stored twice. With Java's treatment one of four still had 4 reordered: its pause ends with its connection, so it can dial the stopping node again.
Now that connection stays open until the node exits, and none of 16 producers had an event reordered or stored twice. The cost is that its events for that node wait for the whole stop, which took 0.7 to 1 s.
The test is `TestANodeThatIsToStopPausesKafkaPythonAndLeavesItsConnectionOpen`.

Only a reply can ask for a pause. So Java or kafka-python gets none if it is idle as the stop begins, and what it sends during the hand-over is refused. Of four Java producers that sent in bursts through a rolling restart, three had 2 to 7 of 4,500 events reordered.
Its first refusal did carry the pause, but waited for the acks in the same request, or for the next owner, and the producer sent more meanwhile.
**Now a request of which a part would be refused is refused whole and at once,** and so is all that follows on its connection. In the same trial none of ten such producers had an event reordered, against three of four without the change.
The cost is that batches which the node could still have stored use up an attempt, and fail with `retries=0` unless the client says `order=fenced`. The test is `TestAStoppingNodePausesAProducerThatWasIdleWithItsFirstRefusalAndAtOnce`.
What is sent before that refusal has been read is still refused, and so is a batch whose lane goes just as it comes. One of 16 kafka-python producers that sent in bursts had an event reordered, against two of 12 without the change, which is too few to show a gain.

**So a stopping node now lingers** (`serve/forward/lingering.go`). It goes on holding and forwarding the batches of those two clients, and their acks carry the pause. When it has sent its other producers away it lets no more of them begin, and waits for those that have.
A batch that is stored and not answered would come twice, so the node passes nothing on within an append's target time of its exit, and with a slow store it does not linger at all. A late hand-over ends it too.
Six Java producers sent bursts of four events, with `linger.ms=0`, through twelve stops. Before, all six were reordered, by 36 events of 7,532, and 56 batches were refused. Now none was reordered or refused.
The cost is that such a producer's later events for that node wait until it has exited, where a refusal sent them elsewhere at once. A stop takes 25 ms more, or as long as the last acks take, within the same 2 s.
It passes nothing on until its hand-over has ended in time. If the store turns slow only as the node stops, lingering does [more harm than a prompt refusal](lingering-in-a-stall.md), and that is part of this bug.
The tests are `TestAStoppingNodeThatLingersTakesTheBatchesOfAProducerThatWasIdle`, `TestANodeThatLingersPassesOnOnlyWhatItsClientWouldReverse`, `TestANodeThatHasLingeredRefusesWhatWaitsAndAwaitsWhatItHasSent` and `TestAStoppingNodeLingersOnlyWhileItCouldStillAnswer`.
Since then, a node [closes an idle Java producer's connection and pauses its next one](idle-at-a-stop.md), so it is mostly kafka-python that needs the lingering.
One that first appends in the node's last moments is refused as before, and `TestAStoppingNodeRefusesNoTwoBatchesOfAJavaProducerThatWasIdle` shows that.

**kafka-python's duplicates, two seconds after a node had started,** came as a lane was handed to that node. We logged every refusal in 24 more restarts, under twelve producers in pairs with one id.
There were three refusals as a straggler, and three bursts of 5 to 7 duplicates. Each had two causes.

- **The refusal was needless.** A producer was held to the numbers of its twin, which had just begun at another node. The owner knew that the id was shared, but went by what the batch's own node had seen.
  Now numbers count for nothing once any node has seen both: `TestAProducerIsNotRefusedForItsTwinsNumbersOnceAnyNodeHasSeenBoth`. So a true straggler of such producers is stored if it is under a second late, as the guarantees already said.
- **The refusal ended the connection together with its last acks,** which kafka-python then drops. Now those replies pause it, and the end comes 250 ms later, at a node's exit too. That is what its retries wait for.
  The tests are `TestKafkaPythonHasTimeToReadItsLastAcksBeforeItsConnectionEnds` and `TestKafkaPythonHasTimeToReadAnAckThatLeavesAsItsNodeExits`.
  A client that stands still for longer still drops them, as does one that stands still for 25 ms while an idle connection is closed at an exit. Nothing shows a node that replies have been read: `TestKafkaPythonThatStandsStillReadsItsLastRepliesApartFromTheEnd`.

With both changes, six such producers had no event repeated or reordered in twelve restarts. One producer of the first runs had 145 events reordered with no refusal, as its node came back. [That has since been traced](#kafka-pythons-backlog). It had kept them for 4 s,
because kafka-python asks for no Metadata while its other connections are full. It fits a late batch of a shared id, on its way through the new node while the client got a new map.

**Java was refused for a tie of timestamps.** The same logs showed that. A burst has several batches in one millisecond, and if the map changed between them, the next was taken for a straggler of the last.
Six producers with ids of their own, `linger.ms=0` and bursts of 32 had 32 batches refused so in nine restarts, 31 of them for a tie, and 52 events reordered. Now a batch wins a tie if its correlation id is above that of the last one taken.
The same trial then had one refusal, of a true straggler, and one event reordered. The test is `TestJavasNumbersBreakATieOfTimestamps`.
A legacy carries each such id as one more trail, under a name that no client has, so its layout is the same and it can be twice as long. Earlier builds hold no batch to that trail, and pass it on without bringing it up to date.
So its name depends on the partition's end, and a stale one names nobody: `TestACountThatAnEarlierBuildHasPassedOnBreaksNoTie`.
librdkafka and kafka-python count on each connection, so their ties, and twins that no node has seen together, are [left](#what-no-server-can-do): `TestNoTimelyBatchIsRefusedForAStraggler`.

**A client with `order=fenced` is known by its `client.id` and not its address,** so it has one map and one fence at whatever addresses nodes see it. The cost falls on producers on several machines that share such an id: they get the same nodes, and fence each other
when their map changes. The test is `TestAClientThatAsksForTheFenceIsOneClientAtAnyAddress`.
[An independent review](../reviews/plain-first.md) found that another user could then take that id and fence the client for good, so the owner is told of its user too: `TestOneUserCannotFenceAnotherByTakingItsID`.
This changes what nodes tell each other. Builds since 0.1 that lack it name such a client differently, so stop those producers, or turn idempotence on, while such builds are being replaced. Release 0.1 forwards nothing.

**A topic can refuse such producers,** with `require.idempotence=true`. That is the only promise of "once and in order" that has no condition. The setting needs write version 2, since release 0.1 could not read its name.
The tests are `TestATopicThatRequiresIdempotenceRefusesOtherProducersForGood` and "what the first release could not fold waits for the raise" (a test since deleted).

## kafka-python's backlog

We ran the trial of the 145 events again, with each request logged in the client: twelve direct producers of kafka-python 3.0.12 in pairs with one id, six partitions, and 36 restarts of three nodes in turn.
Of 188,000 events, 49 of one producer were reordered, all in one batch and with no refusal.

| time | |
|--:|---|
| 0 s | Node A stops. The producer's map still names it for half of the partitions, and it keeps their events. |
| 4.38 s | A is back at the same address. |
| 4.40 s | The producer connects, and sends A a batch of 49 events. |
| 4.42 s | It has a new map, and sends the partition's next event to node B. Its twin has been appending there all along. |
| | That event gets offset 19,623, and the backlog 19,629 to 19,677. |

We had guessed that the backlog was over 100 ms late. It need not be. The owner waits for stragglers when a name's batches change nodes, and the twin's had made B the name's node already. So nothing waited, and a node that has just started is the slower way.
The backlog was not refused afterwards, since its name is shared, and a node that has started again has no trail to compare its age with. `TestNoBacklogIsStoredBehindALaterBatchThatComesThroughATwinsNode` shows it with a delay of 20 ms, and that the order is kept without the twin.
The logs of the first run are gone, so that it had this cause too is an inference from the same symptoms.

It stays open. A wait at each new connection of a shared name would cure this case. But a large fleet with one id would then wait all the time, and [a wait for only some batches lets the others pass them](#a-second-wait-for-each-clientid-built-in-three-forms-and-not-kept). We did not build it.
Behind a door a restart changes no broker of kafka-python's, so it has no second route. An id of its own for each producer avoids it too.

## Why the owner cannot close the rest

The fence would close it, with no timestamp. It was [tried on these clients](../order-across-routes.md#refusing-on-doubt), and did more harm than the bug: with no fault, Java and librdkafka reordered what they were refused,
and `acks=0` lost it. A refusal cannot mend the order of a client that retries, and a wait helps only for as long as it lasts. So the client must never be given a second route while it has a batch on the first.

## Doors: built three times, and not kept

A *door* is one of 64 shares of the clients, and the catalog names the node that keeps each. Metadata names the keepers as leaders, until a connection shows that it is idempotent or a consumer. A door moves only when its keeper stops or fails, or no client uses it.
Each batch carries its keeper's tenure, the owner refuses one that has ended, and the next keeper is named only once every lane has committed that. So no timestamp counts, and `acks=0` needs no exception.

We built it first as the review designed it, with one door for each `client.id`, and a stopping node that closes connections once they are quiet. The second form gives four doors to each address and id, and stops as a node does now.
Neither gave batches sequences at the keeper, since forwarding already keeps a connection's order. Each figure is of one run.

| | without doors | one door | four doors |
|---|---|---|---|
| the review's ten raw tests | 4 fail, with `acks=0` | all pass | **1 fails:** 31 of 36 producers at several addresses get a second route |
| librdkafka without idempotence, when its leader freezes | 1.6 s | **61 to 71 s** | 1.5 s |
| librdkafka with `retries=0` in a rolling restart | no error | **176 errors** | no error |
| 2,000 producers with one id on 2,000 machines: the most that begin at one node of six | 500 | **2,000** | 524 |
| a busy idempotent librdkafka gets a wide map | yes | **never** | yes |
| one node with 100 producers grows to six: the most of 2,000 new clients that begin at one node | 428 | not run | **2,000** |

The failures have three causes. None is a slip in the code.

- **Metadata does not say which kind of client asks.** Java and librdkafka ask before they show idempotence, so idempotent ones begin at a door too. A route that is the same at any address can go only by the id and the partition,
  and then all producers with a stock id begin at one node for that partition. A route that goes by the address is another at each address.
- **Only a second node can get a client off a frozen one.** A client with one door waits out its own timeout.
- **A door that is in use cannot move without harm.** If its connections stay open, the client has a second route. If they are closed or refused, a producer with `acks=0` loses what is on its way, since no reply can make it pause.
  If it never moves, the nodes that are added get no clients, idempotent ones included, and a hundred producers are enough to hold all 64 doors.

So for `acks=0` a server must choose between order, loss and using the nodes that it is given. We keep every event, and use the nodes.

### The third form

This was the last to try, and is only for producers that want acks. It is the second form, but a door that is in use moves too, one at a time, by the steps of a stopping node.
Its keeper pauses Java, refuses librdkafka and KafkaJS at once, and waits up to 1 s for the batches in flight. Then it gives the door away, and closes those connections. A batch with `acks=0` is never refused.

It does spread the clients: 15 s after one node had grown to six, at most 459 of 2,000 new clients began at one node. Steady producers of Java, librdkafka and KafkaJS on a quick network kept their order while two nodes were added, in one run. The others did not.
A figure is the events that were stored behind later ones, for each of two producers in two runs, out of 3,000 to 11,000. No node failed or stopped.

| two nodes are added | without doors | third form |
|---|---|---|
| Java, whose way to the first node takes 200 ms | 0, 0, 4, 20 | **0, 0, 77, 173** |
| librdkafka, the same | none | **0, 96, 134, 139** |
| Java that sends in bursts | none | **0, 3, 10, 32** |
| kafka-python | none | **1, 4, 10, 21, and 22 to 2,797 stored twice** |
| librdkafka with `retries=0` | no error | **one event failed** |
| `make order`'s test, once, on cores that other clusters shared | Java, librdkafka and kafka-python pass, with no refusal | **Java, librdkafka and kafka-python fail;** KafkaJS and aiokafka pass |
| nine of the review's raw tests | 4 fail, with `acks=0` | **7 fail:** five with `acks=0`, one with 31 of 36 producers at several addresses, and one in which a producer's last event got no ack |

So it makes the bug more common. A door that has moved must refuse the batches that are still on their way to it, and today those are stored, nearly always in order. We did not trace each event, but the clients' habits explain it: Java reverses them unless a reply has paused it in time,
and librdkafka has its new leader from another node before a slow refusal comes. We did not pause kafka-python, which would at best make it like Java. We went no further, so we have not measured what this form costs idempotent clients.

## What no server can do

Produce names no producer and echoes nothing that a node has said, and its timestamps are the application's. Take a producer that has sent batch 1 to node X, and hears nothing.

- **A client that retries cannot be kept in order.** If X has died in silence, Metadata must name another node in the end. No request shows whether the client still awaits an answer from X, and its timeout may be any length.
  So it may get an ack for batch 2 there, then time out and send batch 1 again. Another client, which never sent to X, can send the very same bytes at the same times as two new batches, and both must be stored. No node can tell the two apart.
- **With `acks=0`, order costs events.** For the same reason batch 2 must be stored without waiting for batch 1. If X was only slow, batch 1 then comes. It can be stored late or dropped, and its client will not send it again.
  It also looks just like a timely batch of a second producer of that name, so dropping it loses such batches too.
- **Two addresses, or a shared id.** One producer at two addresses sends what two producers with one `client.id` could send. One that changes nodes sends what two could at one address. To hold back the late batch of the one, a node must refuse timely batches of the two.
  That is the fence, which [reorders clients that retry](../order-across-routes.md#refusing-on-doubt), with no fault.
- **A tie, or an unseen twin.** The batch looks just like a straggler of one producer. To take it stores that straggler behind a later batch, though its client may not retry, and to refuse it reorders a client that does.
- **A node that stops must do so in bounded time,** and two batches can be on their way for longer. Whether they are refused or meet a closed connection, Java sends them again in reverse.

That leaves a client that wants acks and never retries. The fence keeps its order, but no request shows that retries are off, so it has to say `order=fenced`.

## One wait for each `client.id`: built, and not kept

This was for the producer at two addresses, whose stragglers get no wait. We had owners know a spared client by its id alone, and ran an owner in virtual time, with 600 timely batches from separate machines.
Two machines at two nodes had 111 refused, and 278 with clocks 2 s apart, where today none is. The trial's clients did not connect again, so those are upper bounds, but one such refusal reorders a client that retries.
Six machines at three nodes were known to share the id. None was refused, but nine batches in ten waited, where today none does. To take every id for shared would end the refusals, and also those of true stragglers that are under a second late.

## A second wait for each `client.id`: built in three forms, and not kept

This is for the same producer, and refuses nothing. A node tells the owner a 20-bit hash of a spared client's id, in the low bits of the request's age and under a new flag, so the layout stays the same.
The owner keeps the last address and node of each id and partition. The three forms took about 170 lines together.

- **All wait.** For a second after a batch has come from another address through another node, each batch of that id waits 100 ms in a queue that is sorted by timestamp, and up to 1 s behind stragglers. Then it goes on to the present rules.
- **Capped.** The same, for 200 ms at most.
- **Only the first.** A batch waits 100 ms only if its address has sent that partition nothing for a second, and the id's last stored batch came from another address and node. Nothing is sorted.

The first four rows are of an owner in virtual time. The rest are of real clients and a store of 30 to 150 ms, in one run each unless they say otherwise, with several clusters on six cores.

| | no second wait | all wait | capped | only the first |
|---|---|---|---|---|
| two addresses, and a batch that is 20 or 90 ms late | reordered | in order | in order | in order, unless the map is back within a second |
| the same, 120 ms late | reordered | reordered | reordered | reordered |
| no delay, and a timestamp that falls as the map changes back | in order | **reordered** | **reordered** | in order |
| no delay, and another machine with that id has last written through the new node | in order | in order | in order | **reordered** |
| Java and librdkafka, which each node sees at another address, 60 ms from every other node, while two are added: events reordered, of about 30,000 | 63 | 0 | 0 | 17 |
| franz-go on seven machines with the stock id: the median ack and the longest, with no fault | 127, 175 ms | **218, 608 ms** | **226, 632 ms** | 125, 174 ms |
| an eighth, whose clock is 2 s ahead: its longest ack with no fault, and through five stops | 175, 392 ms | **914, 973 ms** | 398, 508 ms | 163, 511 ms |
| two idempotent ones beside them: the median ack | 126 ms | 114 ms | 107 ms | 126 ms |
| Java and librdkafka at **one** address, whose ids four other machines have too: runs of eight stops in which events were reordered | 0 of 6 | 0 of 3 | **4 of 6** | 0 of 3 |

So it does cure short delays. But each form also reorders a producer that is kept in order today, and every case of the lane's tests of `late-batch` still shows the bug.

- **A sorted queue believes timestamps.** We had the capped form stop sorting once an address's timestamps had gone back. That mended a producer whose timestamps always fall, but not one whose first fall comes with the change of nodes.
- **A wait for some batches lets the others pass them.** That is the third form's fault. It also spares only a busy fleet: when six machines each sent every 3 s, 599 of 600 batches waited.
- **One wrong clock holds up its machine's acks** for longer than the 0.75 s that are promised even for a stop, unless the wait is capped.
- **The capped form harmed producers that have one address,** by 2 to 71 events a run. Three of those four runs had the mended sorting. All four began with the default number of lanes, as did four of the six without the wait. We did not trace the events, and the other two forms had only one such run each.

A batch can also wait twice, so `TestABatchThatItsOwnClientHasOvertakenIsRefusedAfterAPlannedChange` failed under the first two forms when all its clients had one id.
With three of five nodes of an earlier build (4444092), the first form lost, repeated and failed no event, but did not cure the producers at two addresses: 118 events were reordered. We did not run the simulator.

A producer at two addresses has two remedies that harm nobody else: idempotence, and `order=fenced`.

## Dropping a late batch with `acks=0`: built, and not kept

All that the review's four raw tests still find reordered has `acks=0`. Such a batch was never acknowledged, so we had the owner drop it by the rules for other spared clients, but only once it was a second late.
A second form also dropped one that was made before the other route began, and had taken a second longer than those before it. Each figure is of one run.

| | as it is | first form | second form |
|---|--:|--:|--:|
| producers that the four tests find reordered | 32 | 12 | 16 |
| of those tests, how many pass | 0 | 0 | 0 |
| events of stock librdkafka that are lost as three nodes are added, of 8,000 that are stamped in whole seconds and 3 s back | 0 | not run | **55** |
| the same, of 40,000 with five other kinds of timestamp and linger | 0 | not run | 0 |

Producers whose timestamps fall stayed reordered. And a timely batch with an old timestamp looks like a late one, so the drop lost events with no fault and no error. That is worse than the disorder.

**Sending such producers only to the owner, as Kafka does,** was not built a fourth time: it is a door that moves with each lane. Metadata still does not say who asks, and each move must refuse or drop what is on its way.

**Ties and unseen twins stay refused.** The refusal is a clear error, and reorders only a client that retries. Taking the batch would reorder one that does not, with no error.

## What is left to try

**No fix that would close the bug is left to try,** as the proofs show, and nor is one that would close it for a stopping node, for ties or for kafka-python's duplicates. The last one that could narrow it at a stop [has been built](idle-at-a-stop.md).

The last change that could have made one case rarer was [the second wait](#a-second-wait-for-each-clientid-built-in-three-forms-and-not-kept). It trades one disorder for another.

Since then, [doors have narrowed the bug](late-batch-behind-doors.md), and a cluster can require idempotence in all its topics.
