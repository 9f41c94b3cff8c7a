# An independent review of what the other reviews changed

## Found and fixed

- **Older franz-go showed applications a high watermark of -1,** with no error. See [L14](../bugs/l14-member-behind.md).
- **A member that never named a partition kept it for good.** See [H26](../bugs/h26-unseen-revocation.md#a-late-acknowledgement).
- **All nodes gave the same room to classic groups whose leaders asked twice.** See [M2](../bugs/m2-groups-memory.md#groups-that-one-node-inherits-from-several).

## Read, and nothing found

- **NOT_LEADER_OR_FOLLOWER for librdkafka's retry of a stored batch.** In the source of 2.15, an event that is POSSIBLY_PERSISTED stays so. The batch keeps its epoch and its sequence, and the client's expected sequences move as they do after REQUEST_TIMED_OUT.
  The table of answers has that belief, but sends only sequence 0, which is never refused. `TestTheRetryOfAStoredBatchIsRefusedOnlyForThatAttempt` adds the case.
- **A high watermark of -1.** Java 2.0, 2.8 and 3.8 ignore negative offsets, and keep those that they had, as they do after an error. Its `endOffsets` comes from ListOffsets. librdkafka stores -1, as it does after an error, reports its lag as unknown, and signals no end.
  franz-go from 1.22.4 drops a partition that has no events. A fetch with no events waits 750 ms at least, so no client spins.
- The marks in a member's deadlines and the count in a part's date survive each round trip, and fit their numbers. `driftlog verify` caches no page that is damaged. A node forgets lateness in fewer cases than before, and in no others.

The user in the fence's key [changes what nodes tell each other](../bugs/l11-late-batches.md), which is now recorded.

## Changes to tests

| test | verdict |
|---|---|
| `TestLibrdkafkasRunUsesNoneOfItsRetries` | **Weaker, and mended.** With one code for everything it passed even if no run was refused. It now tells the refusals apart by their messages. |
| `offer` | Stricter: one code, where it allowed two. |
| `TestOnAStoreThatIsSlowForAllAMemberHasItsReadersWaitAndDoesNotLook` | Stricter: one more assertion. |
| the exact lists in `workaround_test.go` | As strict: a new row. This review added another. |
| the fake backend's `undecided`, the history rig's `rootBytes` | As strict: they do nothing unless a test sets them. |
| `doubt_test.go`, after the fix for logins was undone | As it was before that fix, with its expected failure. |
| `TestAQuietPartitionWhoseEndIsUndecidedDelaysNoEvent` | This review made its clients say 1.22.4, with the same assertions. Older franz-go has a test of its own. |
