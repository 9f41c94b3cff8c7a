# L4: a stored batch's retry was refused after `compression.type` changed

The retry was recompressed, came out too large, and got MESSAGE_TOO_LARGE. This had been fixed already: a batch that its topic would refuse goes to the owner all the same, as a header and a digest
([how](../answers-to-appends.md#a-retry-that-the-topic-would-refuse)). It costs a round trip before that error. The test is `TestABatchThatTheSettingsForbidGetsTheOffsetOfItsOriginalOrNone`.
