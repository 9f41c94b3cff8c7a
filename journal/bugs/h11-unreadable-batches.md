# H11: batches that only Go could decompress were acknowledged

**How it showed.** A batch of two LZ4 frames, or with an empty LZ4 block, was stored, and Java's consumer then stopped at its offset for good. librdkafka skipped the second member of a gzip batch without a word.

**Cause.** A batch was valid if Go's decoders could read it, and they take more than the others do.

**Fix.** [portable.go](../../internal/batch/portable.go) has what else a new batch must keep to: one gzip member; one LZ4 frame with no empty block, whose blocks end as the C decoder needs;
and a snappy header with a version that Java takes. Anything else gets INVALID_RECORD. Stored batches are read as before, so a log that has such a batch does not turn into a damaged one.

**Tests.** `TestFramingThatOnlyGoCouldReadIsRefused`, and `TestWhateverAnLZ4EncoderWritesIsAccepted` against refusing too much.

**Cost.** One more pass over the tokens of an LZ4 batch, which was not measured. Kafka takes gzip in two members, and Driftlog no longer does.
