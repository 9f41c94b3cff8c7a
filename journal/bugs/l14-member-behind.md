# L14: a member denied an event over 600 ms after another node had served it

**How it showed.** In a review, and then in a unit test. An owner's put lands, and its answer is lost. A third node reads the event from the store and serves it.
A member said that there was nothing more 660 ms later, and 1.66 s later if its own store was a second further away.

**The cause.** An owner's echo says how long its oldest put has been undecided. The member forgave as much of that as its own round trip to the store, as if no node could have read the put sooner.
And a reader that was just ahead of the replica was told of the end after any echo, whatever that said.

**The fix.** A replica has two ages. Readers are answered by one that forgives nothing. Looks, and the member's place in the maps, go by the old one. A reader that was ahead waits for a confirmation if the first is too old.
With a single age that forgives nothing, every member would add its looks to the load of a store that is slow for all, and they would come too late to help.

**The tests.** `TestAMemberDoesNotDenyAnEventThatAnotherNodeServed600MillisecondsAgo`, `TestAReaderThatWasAheadIsNotToldOfAnEndWhileAPutIsLongUndecided`
and `TestOnAStoreThatIsSlowForAllAMemberHasItsReadersWaitAndDoesNotLook`.

**What the fix broke.** When puts took over 1.25 s, a quiet partition got an error. franz-go then leaves it out of its fetches for up to 5 s, and so read its next event that late.
Java, librdkafka and franz-go now get their events at once, and for such a partition no error and a high watermark of -1, which states no end (`TestAQuietPartitionWhoseEndIsUndecidedDelaysNoEvent`).
A fetch with neither a session nor an event still gets the error, and so does one at a member that is late for any other reason.
franz-go before 1.22.4 hands such a partition to the application, to which -1 looks like an end that it has passed. So it is left out of those releases' replies (`TestOldFranzGoHearsNothingOfAPartitionWhoseEndIsUndecided`).
KafkaJS drops a whole reply for one partition's error, and joins its group anew. On a store that was 2 s slower, with an event every 6.3 s, it read them up to 19 s late in one run and 44 s in another.
The partition is now left out of its replies too, and the longest wait was 2.1 s (`TestKafkaJSGetsItsEventsBesideAPartitionWhoseEndIsUndecided`).
Sarama that is set up for Kafka 2.0 to 2.3 can look the same. By its source it retries that partition as before, but now reports an incomplete response.

**The cost.** There is none while puts take under half a second. Beyond that, another client's fetch that has a partition with no news waits for the excess, up to 750 ms, and from 1.25 s that partition can get an error.
The store gets no more requests. These are the longest times from an ack to its read, in one run each of 35 s, with three nodes, twelve partitions, ten events a second and a store that is 2 s slower:

| | Java | librdkafka | franz-go |
|---|--:|--:|--:|
| with errors | 0.73 s | 1.7 s | 5.0 s |
| now | 0.05 s | 0.49 s | 0.005 s |

Before the fix it was 20 ms.
The echo could name the partitions in its undecided puts, and so spare the others. That would be thousands of them, ten times a second, to each member.
