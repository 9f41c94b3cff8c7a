# librdkafka can hang in `send_offsets_to_transaction` (open)

**Found by** the tests of applications. [Their page](../applications.md#librdkafka-waits-for-a-coordinator-that-it-has-dropped) has the cause, which is in the client, and four remedies.
The last had no hang in 337 kills. An independent review pointed out that it is a matter of odds, and that the bug was only a caveat in docs/compatibility.md.

**What is left.** The producer searches for its group's coordinator only when a connection opens or closes, and does not repeat a search that is lost. Nodes close its connections for 13 s, which gives it about four searches. If all are lost, it waits for good.

**Why nodes do not go on for longer.** A new connection does not say whose it is, so they would keep closing the idle connections of every librdkafka client on that host, for as long as one producer there is stuck or dead.
`TestLibrdkafkaIsWokenAFewTimesIfItsOffsetsDoNotCome` forbids that. Each close also doubles the client's wait before it connects again. No trial has lost all its searches, so none could show a gain.

**The test.** `TestLibrdkafkaIsWokenForAsLongAsItsSearchesAreLost` is expected to fail. It plays the client's part, so it will not notice a release that mends this.
