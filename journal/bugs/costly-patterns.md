# Many patterns held up a shard's other groups

**Who found it.** An independent test saw 264 members with patterns over 10,000 topics hold other groups' joins for 11 s. [An earlier entry](../wrong-answers.md) had bounded one pattern, and noted the rest.

**The cause.** A group forgot what all its patterns had matched whenever a topic was made, or a member with a pattern of its own left. It then matched each against every topic again, under the shard's lock.

**The fix.** It forgets only patterns that no member has, and takes the others through the new topics alone. `TestAPatternIsMatchedOnceAgainstEachTopic` failed before. The run with 264 members was not repeated.

**A new coordinator** still matched every pattern in one turn. These were considered:

- A budget of steps for each second would slow a client that keeps bringing new patterns, but not a takeover.
- Charging steps as bytes of the shard's room would bound a takeover. But some hundreds of ordinary patterns would then fill a shard.
- A new coordinator could match a few at each tick, and put off the group's next epoch until it has them all. That refuses nobody, but a join or a leave would wait.

**The second fix.** Work on the whole group matches two patterns in a turn, and a member's heartbeat matches its own. Until then a pattern stands for the topics of its member's target, so nobody loses a topic.
If targets were set meanwhile, they are set again once all are matched, which costs one more epoch. Each new pattern still costs one match.

`TestANewCoordinatorMatchesOnlyAFewPatternsInOneTurn` saw 200 in a turn before. `TestMembersWhosePatternsANewCoordinatorHasYetToMatchKeepTheirPartitionsAndThenShareALeavers` guards the rest.
