# librdkafka was told that a partition was empty

**Who found it.** An independent test of clients.

**How it showed.** In a rolling restart or an outage, about one `get_watermark_offsets` in some thousands gave the end for both ends, with no error. Quix Streams then skipped its recovery, and committed wrong counts.

**The cause.** The call makes two requests. Its callback lets the second's success erase the first's error, if both replies are served together, and it then sets the missing low watermark to the high one. Here each request waits for the store, and can fail by itself.

**The fix.** On librdkafka's connections, a request for one end of one partition waits for the one for the other end before it, and gets its error ([02_list_offsets_watermarks.go](../../internal/kafka/api/02_list_offsets_watermarks.go)).
A consumer also asks for one end alone. So a new request for the earliest forgets those that have been answered, or their errors would fail a call long after the fault.

At first a request passed on only its own error. A review showed that the earliest could then inherit one from a lone request for the latest, and the latest behind it succeed, which is this very bug.
`TestAnErrorThatTheFirstWatermarkInheritsGoesToTheSecondToo` has that.

**The cost.** A lone request for the latest is refused once, if the last for that partition was for the earliest, and failed.

**The test.** `TestLibrdkafkaIsRefusedTheSecondWatermarkIfItWasRefusedTheFirst`.

**What is left,** by our reading: two threads of one client ask about one partition, and the first's earliest is refused before the second's arrives, ahead of both latests.
