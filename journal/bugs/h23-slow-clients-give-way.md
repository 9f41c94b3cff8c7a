# H23: requests waited for as long as slow clients took

**How it showed.** On a node of 256 MiB, a request of 3 MB waited 43 s while another client sent 10 MB at 240 kB/s. Fifty slow uploads of 500 kB held up their own address's requests, and others' large ones.

**The cause.** A transfer kept its room in a share for as long as it moved at all. [The first fixes](h23-one-client-holds-all-memory.md) only divided the room.

**The fix** (`internal/kafka/transport/hogs.go`). Once a frame has waited 0.5 s, the check hangs up on enough slow transfers to let it in, and it goes first. No memory is added: it starts when they have given theirs back.

| the danger | the rule | the test |
|---|---|---|
| A quick client waits. | Slow ones give way, the newest first. | `TestASlowUploadDoesNotStopAnotherHugeOne`, `TestManySlowUploadsStopNoOther`, `TestASlowReaderGivesWayUnlessItAlsoAppends`, `TestARequestThatFitsPassesOneThatWaitsForSlowUploads` |
| All links are slow, and each client hangs up on the last. | Each hang-up is a bet that the frame is four times as quick. A lost bet doubles the pause before the next. | `TestClientsThatAreAllSlowAreSeldomHungUpOn` |
| A crowd's lost bets leave none for others. | Connections of known rate, unknown hosts and slow hosts each have their own. | `TestALastingSlowCrowdDoesNotStopOtherHosts` |
| The node or the store is what is slow. | Nobody gives way while requests wait for the memory itself, nor does one whose bytes lie unread. | `TestNobodyIsHungUpOnWhileTheNodeIsWhatIsSlow` |
| A slow client never gets through. | Its host gets a turn after 30 s, and twice the time that it needs. | `TestASlowUploadGivesWayEachTimeAndGetsThroughWhenNobodyWaits`, `TestASlowUploadGetsItsTurnAmongEndlessQuickOnes` |
| Events are lost, or stored twice. | A frame with `acks=0` is spared, and so is a reply on a connection that has produced. Earlier requests are answered before the end. | `TestASlowUploadThatWantsNoAckIsNeverHungUpOn`, `TestAClientThatIsHungUpOnGetsItsEarlierAcks` |
| A producer runs out of retries, or reorders. | Of the stock ones, only idempotent Java, librdkafka and franz-go give way. [An independent review](../reviews/slow-clients.md) saw Sarama and KafkaJS fail appends before that. | `TestOnlyAProducerThatRetriesSafelyAndWithoutEndIsHungUpOn` |

To measure a waiting client first would spare the bets. But it can send only what its socket holds, and one TLS record or a shaper's burst brings that at once on any link.

**What is left.** Take two requests that do not fit the memory together, of which the slow one needs a time T. A node has no disk, and Kafka's protocol cannot resume a request.
So the slow one gets through only if it keeps its room for T, and a quick one that comes meanwhile waits. If quick ones keep coming, either one of them waits or the slow one is refused for good.
With `acks=0` there is no second try, so either the quick one waits or events are lost. The same holds for a producer with few retries, or one that would change its order. We chose the wait each time: `slow-upload`, shown by `TestNoSlowUploadEverStopsAHugeOne`.

A quick new connection and a slow one from the same address look alike until they have room. To try each costs a hang-up for each, which is the storm that the pauses prevent.
So behind a lasting crowd, such a connection waits in the queue: `slow-crowd`, shown by `TestALastingSlowCrowdDoesNotStopANewcomerAtItsAddress`. To tell clients apart by their login as well would narrow that, and was not tried.

**The cost.** A slow client sends again what it had sent, and uses a retry. One with few retries, or a short timeout, can fail where it used to get through while others waited.
A frame of over 8 KiB takes a few more small allocations, which was not measured. Connections that are known to be slow no longer count as newcomers in a share's queue.
