# An independent review of the fixes to groups

It read the fixes of H2, H3, H4, H7, H24, H26, H27, H28 and M2, beside librdkafka's source.

## Found

**H26's fix gave a partition two readers, with no fault.** A member is given a partition while its application is busy, and is then asked for it back. After 15 s it was made to say what it owns. It left out the partition that it was about to take, which went to another member. [Fixed](../bugs/h26-unseen-revocation.md), and shown by `TestAPartitionThatABusyMemberIsAboutToTakeGoesToNoOther`.

## Not found, by reading

- H24: no reply leaves before its step's verdict. Verdicts keep the chain's order, none is left unheeded, and closing heeds them first. A lane that gives up a shard still waits for its machine.
- H7: a member with no record never has a running timer, whose record would keep the shard from loading. A group that is stored as joining with no member empties at its first tick.
- H4, M2: what is held is given back when a member leaves, a group empties or a shard closes.
- H3: the chaos runs have no librdkafka member under KIP-848. The dead member's bound in `test/clients` is 53.5 s, and the longer interval took about 49.4.

## Changed tests

| test | verdict |
|---|---|
| `TestAFullShardTakesOnlyCommitsThatDoNotGrowIt`, `TestANewTopicWaitsForRoomInAFullShard` | As strict. They fill the shard in two steps, and assert the same. |
| `TestTenantsShareOneBound` | As strict. If no commit fitted, the counter would have room and the test would fail. |
| `fakeBackend.Home` | As strict. It answers as before unless a test says otherwise. |
| `TestOneGroupsMembersLeaveRoomForANewGroup` | A new expected failure. It excuses one error of one commit. |
| `TestLibrdkafkaWaitsLongerForAHeartbeatThanThatWaitsForTheStore` | New with H3. Its margin of 1 s went when the interval became 3.75 s, which leaves 250 ms. It still fails without the fix. |

The review itself added a takeover to `TestAMemberThatMissedAPartitionAndItsRevocationIsAskedWhatItOwns`, since that is now when a member is asked. Its old case is in `TestAMemberThatMissedAPartitionAndItsRevocationIsToldOfBothAgain`, with the same final shares.
