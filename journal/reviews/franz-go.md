# An independent review of the fixes for N5 and N6

**Test changes.** The fault run's new excuse for `refused-at-an-alias` was *weaker*, and is gone. It asked only that some node had been killed within 17 s of another's freeze. A history does not show that the dead node was an alias,
so two dead nodes, one that is asked twice after a reshuffle, or a SIGTERM beside a kill would have passed too, and for a second promise. The checker is as it was. To excuse that bug, the rig must first record the aliases that its members are given.
The changes to `workaround_test.go` are as strict: they add the new row to exact comparisons.

**Found.** Deleting a topic under a transaction from before KIP-890 made franz-go's abort wait for ever. That is [fixed, with a remainder](../bugs/n6-freed-sequence.md).

**Not found.**

- A fenced epoch and a batch that is too large still end a doubted batch at once, with their own errors.
- By the code, the wait for members lies within the hand-over's 1.2 s, beside that for producers. So a stop still takes 1.7 s at most, and no client can lengthen it.
- By the code, the nudge after a silence only makes the client ask for Metadata, as it would after five minutes. It carries no hint.

**Not proved.** A connection remembers 256 unacknowledged streams. While that is full of others, a transaction's nudge is never paid, and its batch gets REQUEST_TIMED_OUT for up to 128 requests.
