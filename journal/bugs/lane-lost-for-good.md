# One damaged object leaves a lane unavailable (open)

**Found by** reading the operator's manual.

**How it shows.** With the newest checkpoint damaged, every takeover is refused and names it, though the older one and the segments after that are sound. No answer is wrong.

**Cause.** A follower falls back on the older checkpoint only if the store will not serve the newest.

**Not tried yet.** Fall back on damage too. Rule 3 must then not count that checkpoint, or a follower that stops short of it would load the older one again for ever, and report nothing.
That would not help with a part that both checkpoints share. Nor can a lane go on past a lost segment, whose header alone said which offsets and sequences it took.

**Test.** `TestALaneWhoseNewestCheckpointIsDamagedIsTakenOverFromTheOlder`, which is expected to fail.
