# librdkafka was told that a partition was empty

**Who found it.** An independent test of clients.

**How it showed.** In a rolling restart or an outage, about one `get_watermark_offsets` in some thousands gave the end for both ends, with no error. Quix Streams then skipped its recovery, and committed wrong counts.

**The cause.** The call makes two requests. Its callback lets the second's success erase the first's error, if both replies are served together, and it then sets the missing low watermark to the high one. Here each request waits for the store, and can fail by itself.

**The fix.** On librdkafka's connections, a request for one end of one partition waits for the one for the other end before it, and gets its error ([02_list_offsets_watermarks.go](../../internal/kafka/api/02_list_offsets_watermarks.go)).
A consumer also asks for one end alone. So one that has been answered, and has been alone for a second, is forgotten at the next request for the earliest, or its error would fail a call long after the fault.

At first a request passed on only its own error. A review showed that the earliest could then inherit one from a lone request for the latest, and the latest behind it succeed, which is this very bug.
`TestAnErrorThatTheFirstWatermarkInheritsGoesToTheSecondToo` has that.

**The cost.** A lone request for the latest is refused once, if the last for that partition was for the earliest, and failed.

**The test.** `TestLibrdkafkaIsRefusedTheSecondWatermarkIfItWasRefusedTheFirst`.

## Two threads

At first the next request for the earliest forgot an answered one at once. With two threads on one partition, the first's earliest could be refused before the second's arrived, ahead of both latests, and both of those were answered.
Nothing in a request says whose it is. So while several earliests are open, every latest gets the error of any, and they stay for their second.
`TestTwoThreadsAreBothRefusedTheLatestIfEitherWasRefusedTheEarliest` fails without that.

| option | |
|---|---|
| Let each latest use up the oldest earliest. | The latests can come in either order, and then the wrong thread is refused. |
| Keep each refused earliest until a latest has used it up. | A consumer's lone questions during an outage would each fail a call, at any later time. |
| **Keep them all for a second.** | Chosen. A call can fail for up to a second after a lone earliest was refused. |

The story "after a lone earliest" had a call succeed right behind two refused earliests. A node cannot tell that from the bug, so the story now waits out the second.

## What is left

A thread that stalls for a second between its two requests, while another asks about the same partition. `TestAThreadThatStallsBetweenItsTwoWatermarksIsRefusedTheSecond` plays that, and the bug is listed as `empty-watermarks`.
A longer memory only moves the limit. By our reading, retries that reverse a call's two requests can be paired wrongly too. Neither has been seen with a real client.
