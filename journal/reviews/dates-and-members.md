# An independent review of the fixes for late requests, late members and logins in doubt

**Found.**

- Resetting new connections at a node in doubt made good clients give up in a plain outage. It is [undone](../bugs/s2-stale-policy.md), and `old-password-in-doubt` is open again.
- A member's errors for quiet partitions made franz-go read events 5 s late on a slow store. That is [mended](../bugs/l14-member-behind.md).
- `driftlog upgrade --dry-run` could write an object. It [no longer does](../bugs/h21-proxy-clock.md).

**Not found.** Reading the dating of requests showed no fault with TLS, a full socket, an idle listener or an idle connection. It was not measured or run under load.

**Seen in that outage, on the earlier build too, and not traced.** A kafka-go consumer that had been running read nothing in the 25 s after it. An idempotent aiokafka producer ended with OutOfOrderSequenceNumber, and got no more acks.
Both have been traced since: [kafka-go](../bugs/forgotten-member.md), and [aiokafka](../bugs/aiokafka-sequence-gap.md).

**The changes to tests.**

| test | verdict |
|---|---|
| `TestANodeInDoubtStillLeadsClientsElsewhereAndTellsThemNothingMore` | Weaker. With its login before the doubt, it no longer showed that a client whose only address is that node finds the others. Restored. |
| `TestANodeInDoubtNamesNoTopicToAPasswordThatMayBeOld` | Stricter, but it went with the fix. |
| `TestADeletionDoesNotOutwaitItsTimeoutBehindManyBriefRequests`, `TestAMemberDoesNotDenyAnEventThatAnotherNodeServed600MillisecondsAgo` | Stricter: an expected failure became a failure. |
| `timed` in `waited_test.go` | As strict: its new field is zero in the old test. |
| `TestClientsAreKnownByTheirNamesAndVersions`, `TestAClientIsLoggedOnceAndCountedEachTime` | This review added the row `open-ends` to their exact lists. |
