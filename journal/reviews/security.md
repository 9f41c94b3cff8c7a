# An independent review of the fixes for S1 to S6, H1, H8, H9, H10 and H25

It read the changes, and wrote unit tests for what it suspected. S1, S4 and S5 were reviewed only for their changes to tests.

**Found and fixed.**

- [S6](../bugs/s6-guessing.md): guesses for many names braked users at other addresses, and logins that gave up waiting kept the brake on.
- [S2](../bugs/s2-stale-policy.md): a node that woke in doubt gave franz-go no hint.

**Found, and left as costs.**

- A guesser that shares a user's address, as behind a proxy, keeps that user from logging in. A brake that let the right password through would be none.
- A new slot takes two reads in a row, so reads of over 7 s can put a node in doubt for a while. A slot that cannot be decoded does so for good.
- An owner in doubt still takes what a deputy passes on. Its own ACLs decide only which topics a member of the consumer protocol is shown.

**Looked for, and not found.**

- A refusal in doubt that denies a stored batch. It comes before the batch reaches a lane, and so speaks for that attempt, as a woken node's does.
- A promise of the fault run that doubt breaks. Its probes append on connections of their own, and a node leaves doubt within the 3 s that it is given to be healthy.
- A stored denial that no longer matches. The former name and the host's text are always compared. Tag 9 is written only at write version 2, which release 0.1 does not read.
- A loop without an end in `shareRoom` or `makeRoom`, or a partition that a fetch session loses.

Three real nodes without authentication, under almost no load, ran once in each of these. The times are from the store's return to stock franz-go's ack.

| the store | nodes in doubt | the ack |
|---|---|---|
| takes 14 s a request, for 45 s | none | 5.3 s |
| takes 20 requests a second, for 40 s | none | came during the throttle |
| hangs or resets for 14 s | none | 5.1 and 5.2 s |
| hangs or resets for 23 s | all, and all came back | 1.2 and 1.8 s |

| a changed test | verdict |
|---|---|
| `BenchmarkAllows` passes an identity | as strict: it asserts nothing |
| the Kafka fake gains `InDoubt` | as strict: false unless set |
| the tests of H1, H8, H9, H10 and H25 | as strict: lines were only added, and the fake's `Steer` now fills in the end |
| `TestGuessesAreBrakedForOneUserAtOneAddress` no longer draws seeds until its pairs do not collide (by this review) | as strict: the same assertions, under any seed |
