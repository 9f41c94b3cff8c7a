# An independent review of stored joins and claims (H6, H26, H29, H3)

## Found and fixed

- **An earlier build of write version 2 could not load a shard** with an open join or claim: "cannot serve a shard ... bytes left over". See [H6](../bugs/h6-joins-never-meet.md#beside-earlier-builds).
  With real processes, this build was killed with a join waiting and a claim open. The earlier build then served both groups, and so did this one after it. Without the fix the earlier one served neither.
- **A late acknowledgement freed a partition that its member was taking.** See [H26](../bugs/h26-unseen-revocation.md#a-late-acknowledgement).

## Tried, and nothing found

- A stored join counts for no member that has left. One that comes back with other metadata starts a new round. Both now have tests.
- By reading: a member's metadata is stored before its join is, so the leader gets what that join said. A member that missed its generation commits nothing. Joins are stored only in a rebalance, so a takeover starts none in a stable group.
  Kafka Streams changes its metadata at every join, so a member of it that missed a generation costs one more round.
- By reading: H29's revocation reaches only librdkafka's cooperative members, and so neither Streams nor Connect. It keeps the partition from all others, and comes once for each change in the topics' size.
- By reading: the write for an acknowledgement waits 3.5 s at most, under librdkafka's 3.75 s. It comes once for each gain, and other members' routine heartbeats do not wait for it.

## Changes to tests

- `TestAMemberThatMissedAPartitionAndItsRevocationIsAskedWhatItOwns` at write version 1: **weaker, and mended.** Its successor at version 2 sends a complete heartbeat, which hides whether a client that sends only bare ones is ever helped.
  `TestAMemberThatMissedAPartitionAndItsRevocationIsToldOfBothAgainAfterATakeover` now asserts that, with the same time and the same final shares.
- `TestAMemberIsNotToldAgainOfAPartitionThatNoLongerExists`: as strict, with one more assertion.
- H3's trial with real librdkafka: as strict. Its scripted member claims its partitions before the client starts. The fault, the two steps and the assertions are the same.
- The new expected failures each name one symptom.
