# A review of two fixes for clients

An independent review tried to break [the refusal of a transaction's batch](../bugs/c-librdkafka-aborts.md#in-a-transaction) and [aiokafka's stand-in leader](../bugs/aiokafka-sequence-gap.md). It found no loss, false ack or lasting hang, and both stay.

**The refusal.**

- An owner of an earlier build reads the bit as `Follows`, which counts only for a sender that has been refused. A transaction's batch has no such sender. An earlier node never sets the bit in a transaction, so it is never sent the new error.
- With one node of each build, each owning a lane, a proxy hung up in place of one answer in 15. All 30,740 events were read once. Of those, 135 had offset -1: an earlier node gives no protection.
- A blocked abort ends. With partitions that kept moving, `abort_transaction()` without `flush` took 60 s, the transaction's timeout, in 4 of 46 calls. Before the fix it did in 4 of 52. Each then succeeded, and so did the next commit. That is too few to compare the rates.
- The simulator never sets the mark.

**The stand-in.** The store of three nodes hung for 45 s. All 544 events were then acknowledged and read once, and no offset was reset. Before the fix, 20 were acknowledged.

- aiokafka's consumer has no backoff in such an outage. It sent 500 requests a second before the fix, and sends 850 now. Its producer went from 500 to 20.
- kafka-python 3.0 names its software. Release 2.0.2 passes for aiokafka only on its first connection, which is the only one that it greets on.

**The changes to tests.** `TestLibrdkafkaCanInferNoAck` has lost an excuse, and `TestEveryAnswerToAnAppendClaimsOnlyWhatIsKnown` has gained a row. Both are as strict. `aiokafka-gap` and `forgotten-member` each excuse one symptom.
