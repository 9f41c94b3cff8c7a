# An independent review of the fixes for failures by chance, and of five late fixes

**Found, and fixed.**

- The expected failure `connect-source-fenced` asked what time it was only after the freeze. A source that a takeover had wrongly fenced at once would have kept the freeze going for its 70 s, and so been excused.
  Now the worker's log must have no fence 50 s into the freeze. The one that was seen came after 62 s.
- A request that was left unread for want of memory had, by the node's count, not waited. So a deletion could be made long after its timeout. That is older than the fix for M5, which leaves more requests unread. See [L7](../bugs/l7-late-changes.md).

**Still so.** For 10 s after a node has hung up on its last client, it is slow to notice a cut even from clients that have come since. And a node that has another served connection, however idle, does not allow for the pause.
Lookups that wait on one stuck lane can use up the memory for goroutines, so that other lookups of several lanes wait too, within their timeouts. None of these was shown by a test.

**Read, and nothing found.**

- Batches that are left out of replies, against franz-go 1.18.1's source: it keeps such a batch, and can fail it only after a reply that names it. A namesake from a later release also keeps it, or gets no such reply.
- The room for a wide Produce, which is never more than the room that it has waited for, beyond the old limit.
- The brake. A turn that is given back has checked no password, so the rate of guesses is as before. Its map grows only with the guesses of the last second or so.
- The hint from a node that wakes in doubt: the batch is refused in either order.
- The word for a hand-over that a woken node ends. Only the console shows it, and the browser's test is unchanged.
- A pressed node always reads some connections, and looks again on a timer.

**Changes to tests.**

| the change | verdict |
|---|---|
| The audit compares each event once | As strict: the same events at the same offsets, in a log that only grows. |
| `dead-member-under-pauses`, `commit-given-up`, `old-franz-go-rejoins`, `late-delivery` | As strict: the conditions are those of the excuses that there were, and now need a line in the list. |
| `connect-source-cannot-start` | As strict: one message, once, in one fault, and the exact audit follows. |
| `connect-source-fenced` | Weaker as it was written, and as strict with the mend above. |
| `connect-worker-delays-its-tasks` | As strict: two lines of the worker's own log in order, once, in one fault, and the audit follows. Like `connect-source-cannot-start`, it does not show that the node waited for was the frozen one. |
| `silent-seed` | As strict: it needs the whole signature, explains one assignment, and leaves the member's position to be judged. Fifteen near misses fail. |
| The gate's own tests, and a log that is read by lines | As strict: one named bug is the only exception to "promises of time alone". |
| Java's seed answers only once the member has seen its empty metadata | As strict: it fixes an order that the test had assumed, against a scripted broker, and asserts one thing more. |
| The transaction that a tool shows outlasts the test | As strict: only the tool can now end it. |
| The tests of the five late fixes | As strict: they only add cases. `wide-produce` is now excused only on a small node, and the brake's test no longer needs to avoid shared accounts. |
