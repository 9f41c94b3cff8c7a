# H23: one client held all the memory for requests

**How it showed.** New producers and consumers got no answer while one client sent 60 MB at 1 MB/s, while a Fetch waited behind a JoinGroup, or after clients had sent batches that are slow to check and hung up.

| the cause | the fix | the test |
|---|---|---|
| A frame reserves its memory before it arrives, and a large one reserved the whole share for arriving frames. One that waited for that held up all behind it. | Small transfers have an eighth of a share to themselves. A huge one, of over half a share, counts for just that half and is the only one. Each waits for its own part first (`internal/kafka/transport/share.go`). | `TestSlowUploadsDoNotStopSmallerOnes` |
| A Fetch was decoded and charged at once, but runs only in its turn. | A wide one is read only in its turn. | `TestAWideFetchTakesNoMemoryUntilItsTurn` |
| A Fetch was charged for a topic's name once for each partition. | Once for each topic. | `TestAFetchIsChargedOnceForEachTopicsName` |
| A Produce request's batches were all decompressed, however long that took. | After half a second that ends if the client has gone and wanted acks, and after 10 s in any case. The remaining batches get a retriable error. | `TestASlowRequestsBatchesAreNotDecompressedOnceItsClientHasGone`, `TestNoRequestGoesOnDecompressingForLong` |

To charge bytes as they arrive would let several half-read frames fill the memory, and none could finish. To drop every slow client would refuse it for good.

At first the small ones' eighth came out of the share, and huge ones began at a quarter of it. An independent review showed that two transfers which used to fit together no longer did:
one slow request of 1 MB stopped another on a node of 128 MiB, and one of two slow readers was cut off. Now whatever fitted before still fits:
`TestASlowUploadDoesNotStopAnotherOfTheUsualSize`, `TestTwoSlowReadersBothGetRepliesOfTheLargestSize`.

One client could still fill a share with many connections, each with a slow small frame. So one address may now have only what the whole share was, and there is another eighth for the others:
`TestOneHostsManySlowUploadsDoNotStopAnothersSmallOne`. Clients behind one proxy lose nothing by that.

Light requests behind joins still added up over hundreds of connections. So while over half of the memory for requests is in use, any Fetch is read only in its turn, and so is
anything but a Produce behind a JoinGroup or SyncGroup: `TestRequestsThatWaitOnManyConnectionsDoNotStopANewcomer`, `TestARequestThatCouldOnlyWaitIsNotReadWhileMemoryIsScarce`.
What is behind such a request then starts later, as it always does in Kafka.

A huge request still waited for another that was slow, and a crowd of slow uploads held up others. Now [slow clients give way](h23-slow-clients-give-way.md), which also says what is left.

**The cost,** which was not measured. Slow clients together can hold seven eighths of the memory for requests, where they could hold half. A frame of over 8 KiB takes one more lock at each end, and a small allocation.
Requests behind a wide Fetch that waits its turn start later. With `acks=0`, the batches that are left after 10 s of decompressing are lost, and the connection is closed.
