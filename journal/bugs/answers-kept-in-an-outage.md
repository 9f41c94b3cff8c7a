# Answers that nobody waited for were kept through an outage

**Who found it.** An independent reading of [the journal](../wrong-answers.md), which had measured it: 100 clients that kept asking for 4,000 commits added 0.4 MiB a second while the store answered with 503.

**The cause.** An answer waits until the store has shown that its shard is still this node's. The lane's callback held it until then, while the request's charge ended with its timeout.

**The fix.** Whoever asked holds the answer, and the shard only says when it may be given. `TestAnAnswerThatWaitsForTheStoreIsKeptOnlyWhileItsClientWaits` failed before.

**What stays** is a few hundred bytes for each question, whatever its answer's size, until the store answers or the lane is given up.
