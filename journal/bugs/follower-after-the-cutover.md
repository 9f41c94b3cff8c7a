# A follower deleted commits and events after the cutover

**Who found it.** An independent test of `import`, [before it was released](../reviews/features-after-the-join.md).

**How it showed.** A script made the cutover and then deleted the group in the source. In four runs of four the group had no commits in the target, and both commands exited with 0.
A follower that stalled after its survey also copied a later trim of the source, which emptied the live topic.

**The cause.** A follower learns of the cutover from its survey, every 3 s, and copies commits on a timer of its own. That did little harm until it began to [follow deletions](import-misses-deletions.md).

**The cure.** After it has read the source, and before it trims or changes commits, a run asks the target whether the topic is still locked. If so, what it read is from before the cutover. It was the first attempt.

**The test.** `TestAFollowerThatHasNotNoticedTheCutoverDoesNotFollowTheTidyingOfTheSource`.

## A cutover that nobody made

A follower whose only topic was deleted in the source exited with 0 and said that the topics were open to producers, while its copy was locked. It took "no locked topic is left" for a cutover.
It now fails, as a new run would. The test is `TestAFollowerWhoseLastTopicHasGoneFromTheSourceClaimsNoCutover`.
