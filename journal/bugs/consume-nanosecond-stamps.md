# `consume` changed a timestamp that was sent in nanoseconds

**Who found it.** It was a known issue.

**How it showed.** A producer sent nanoseconds where Kafka expects milliseconds, and `consume` printed another number.

**The cause.** franz-go multiplies a timestamp by a million, which overflows. We undid that with a modular inverse, which gives back only 58 bits. That is enough for microseconds.

**The fix.** An overflow leaves a part of a millisecond. `consume` then fetches that event's batches itself, and takes their timestamps as they are stored.

An overflow by a multiple of 15,625 × 2⁶⁴ leaves none, and is not seen. For nanoseconds that is five hours in every nine years, and for microseconds never.

**The test** is the case "consume keeps any timestamp" in `cmd/driftlog/client_test.go`. **The cost** is that such events are fetched twice.
