# An independent review of rewritten spills, and of three changes to tests

**[The fix for a rewritten spill](../bugs/c-rewritten-spill.md) held.** It hands the owner a recall that is marked as lost and has not been searched. That would get a wrong answer if the owner believed it.
It does not: `Recall.Holds` refuses a damaged spill's answer unless that spill is still the producer's, and a name that has left committed state never returns. Each further round needs another committed rewrite, so nothing spins.

We tried it in virtual time, with two retries, a copy of one, and another producer's next batch all waiting. The spill was rewritten once, rewritten twice, lost and then replaced by a partial one, or rewritten and its successor lost.
Each retry got its original offset, and nothing was stored twice. When the epoch ended meanwhile, all were told that the node is not the owner.

| change | verdict |
|---|---|
| `internal/cluster`'s long tests run side by side | As strict. No assertion changed. Each has its own network and clock, none writes a global, and none measures time or memory. |
| New tests of the rewritten spill, and of asking peers | Stricter. They passed 900 and 300 times with the race detector, with `-cpu 1,3,16`. |
| The fault run counts a death's 3 s up to the refusal | *Weaker*, and undone. |

That last change moved a limit and tightened nothing. A member could give up almost 6 s after a death, where 3 s had been allowed, and in a group where a member is made to die as well.
One written history had a member refused 2.95 s after a death, do nothing for 2.2 s, and then dial a node that had been frozen for 9 s, under that node's own id. It passed in both kinds of group, and fails again now.

The cause that the change named is real. So [such a session](../bugs/c-franz-go-refused-twice.md#can-the-stock-rig-do-the-same) can still fail a fault run by chance. It was seen once, among 16 lost sessions in an altered rig.
