# A backlog of sparse packs outlasted a simulated minute

**How it showed.** In CI, the simulator's compaction seed 346 ended with hints of sparse packs still in the bucket.

**The cause.** Late DeleteRecords left some seventy packs sparse, and one lane had to rewrite them all. The trace shows steady progress, of one pack in 1.6 s.
`Chores.Rewrite` did one pack a call, and left it to its host to call again. A node does that at once, so nodes were not slow. The simulator waits between any two rounds.
The new reasons to rewrite a pack were the first suspects, but none applies there: these packs had one topic, and tiny sections.

**The fix.** A call does up to eight, as a merge goes on by itself. The simulator is unchanged.
With the change switched on only at the end of that seed's faults, so that its schedule stays, the last hint goes after 46 s of the 60.

**The test.** `TestOneRewriteTakesSeveralSparsePacks`.
