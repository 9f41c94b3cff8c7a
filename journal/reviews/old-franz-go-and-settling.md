# An independent review of old franz-go's traits, librdkafka's late retry, and the stored wait

## Found and fixed

- **An earlier build could take a revocation under KIP-848 for one with no deadline.** See [L13](../bugs/l13-revoked-while-asking.md#through-a-takeover).
- Three remainders had no test: a takeover at write version 1, one while a member is told again, and a late retry of sequence 0 under LogAppendTime. Each now has an expected failure.
- "No fix is left to try" was too strong in all three files. Each argument rules out a complete fix, and the files now say what could still narrow the bug.

## Tried, and nothing found

- Silence goes only to a connection that has not greeted, counts from 0, has the `client.id` `kgo`, and sends the leader epoch -1. By their sources, franz-go 1.21.7 and 1.22.4 greet on every connection,
  unless ApiVersions is taken out of their versions, and every release that we read sends a batch again that the reply leaves out.
- Sarama and KafkaJS send the leader epoch 0, and kafka-go and the fault rig's raw producers count from 1. None gets the extra REQUEST_TIMED_OUT.
- The random test of takeovers converged for 400 seeds under each protocol, with every member slow to settle.
- By reading: the wait's end is on the shard's own clock, which is stored with it, so no node's clock counts. Only a new gain moves it.
- Each new test fails without its fix.

## Changes to tests

- `TestTheOldestFranzGoIsProtectedUnderAnyClientIDAtANodeThatHasRestarted`, in place of the earlier expected failure: as strict. It excuses one exact pair of codes, and the earlier case is now a plain failure.
- `TestAMemberThatIsStillSettlingKeepsItsPartitionsThroughATakeover`: stricter. It is a plain failure, and checks when the wait ends.
- `TestAMemberKeepsItsPartitionsForAsLongAsItsAnswersTake` excuses one exact share.
