# H2: an assignment that was sent once

**How it showed.** Under KIP-848, after 4 s of slow store, librdkafka never read a partition that it had been given. The group was "Stable".

**Cause.** The coordinator took a member to be informed once it had made an answer. librdkafka had stopped waiting for that answer, and its next heartbeat does not say what it owns.

**Fix.** A member is informed only once it says that it owns just what it is assigned. Until then every answer has the assignment. Such an answer still waits for the store, since a zombie's could give back a partition that has moved on.

**Test.** `TestAnAssignmentIsRepeatedUntilItsMemberSaysThatItHasIt`.

**Cost.** Those heartbeats each wait for a round trip. The acknowledgement is not stored, which would change the format. So a member that sits through a takeover at a deputy, and sees no error, has such heartbeats until it next says what it owns.
