# A capped franz-go 1.20.7 committed nothing, and reported success (narrowed)

**Found by** an independent test of transactions. With `MaxVersions` at Kafka 3.7 and no fault, events were acknowledged and the commit succeeded, but no `read_committed` reader got them: 12 producers of 12, in each of nine runs. Kafka 4.4 refuses the batch.

**Cause.** That release takes up KIP-890 from the feature `transaction.version` alone, so it sends no Add, though its Produce is of the older protocol. By its source it then takes the transaction for empty, and sends no EndTxn.
A coordinator takes a batch with no Add in an epoch that has had no outcome.

**Fix.** A franz-go whose ApiVersions is below v4 is not told of the feature, and so uses the older protocol. `TestAFranzGoThatIsCappedBelowOwnEpochsIsNotToldOfThem` fails without that, and the case that found it now commits in 12 of 12.

**What is left.** A cap at Kafka 3.9 has the greeting of 4.0, and a client with another software name is not recognised. Releases 1.19.0 and 1.19.1 do not read the feature, and a cap on Produce alone does not show in the greeting. An independent test of the fix showed all four.
To refuse every batch of the older protocol that had no Add, as Kafka does, would cover them. That changes the coordinator, and is left to try. `TestAFirstTransactionsBatchOfTheOldProtocolIsRefusedWithoutAnAdd` is expected to fail.
