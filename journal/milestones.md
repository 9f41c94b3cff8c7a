# Milestones

**The problem.** Nothing in a chain shows that its last objects were ever there. Three bugs came of that: [a lane that was half restored](bugs/lost-lane.md) was taken for whole,
[a lost last segment](bugs/l17-lost-segments.md) for one that never landed, and [a seal went under a lost key](bugs/sealed-loss.md).

**The choice.** An owner puts `milestones/LANE-~EPOCH-~SLOT` as its epoch begins, at most once a second while the lane moves, and when its node stops.
The newest counts as a node that has seen the lane that far. Every takeover but a hand-over lists it, and so do `verify` and a replica's first confirmation.

| option | why not |
|---|---|
| One object for each lane, overwritten (`opened/LANE`, as before) | A zombie, a late twin or a restore would put an older position over a newer one. A copy that lists first and reads later would always have it ahead of the segments. |
| Only at each checkpoint and at a stop | A quiet lane checkpoints seldom, and that is just where nothing else vouches for the last segment. |
| In the catalog | Every lane commits each of its slots. |
| Refuse until a restart, once a lane was seen lost | Not needed: the position says when all is back, so a slow restore needs no restart. |

These were reasoned about, and not built. Keys that count down have to be collected, which the owner does at every sixteenth.

**Wrong guesses.** At first each lane had a folder. The script that had shown the bug drops every key with `/00000/` in it, as a real filter might, and would have taken the milestones too.
The first version returned "overtaken" when a milestone showed a later epoch, and read no further. A follower with a stale role would have gone round for ever. It now catches up first.

**Cost.** A lane that moves makes up to one more put a second, out of its node's budget of 49, and a listing and a deletion every 16 s. That is $14 a month for a lane that
was not using its budget. An idle lane makes none. A takeover has a third listing beside its two, and a replica one in its life.

**What an independent test of the fix found.** The owner collected old milestones between its puts, so while deletes hung it put none for 15 s, and a lost segment's offset was given out again.
Collection now runs beside them: `TestMilestonesKeepUpWhileTheirDeletionHangs`.
