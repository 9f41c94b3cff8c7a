# Each catalog slot is stored twice

**The problem.** A node took the first absent slot for the catalog's end: see [the bug](bugs/lost-catalog-slot.md). A slot in the middle has a later one to speak for it.
The last has nothing. If `driftlog user delete --store` wrote it while no node ran, no lane or peer has heard of it either, and the bucket without it is exactly the bucket of a moment before.
No reader can tell those apart, so something more has to be written.

| option | a change | a look for the end | what it misses |
|---|---|---|---|
| List past the end at a start | 1 put | 1 get | The last slot. A running node that was paused past the lost slot, and then wins it. |
| Believe peers and lanes | 1 put | 1 get | A slot of which none has heard. A new node serves before its lanes are read. |
| List before each change and at each look | a listing, then 1 put | a listing, at 12 times a get's price | The last slot. |
| A small receipt after each slot | a get, then 2 puts | 2 gets | It refuses, and without a backup nothing can be put back. A writer that is paused between its get and its put still forks the chain. |
| **A whole copy, claimed after the slot** | 2 puts in a row | 2 gets side by side | Slots of earlier builds, and the loss of both objects. |

Only the last was built, with the first two for what it misses. The other rows are by reasoning, and the counts are of requests.

**The copy is claimed, and readers prefer it.** That is what saves the get before each change. A writer that is behind may win a key whose object was lost. It then loses the copy,
puts the first winner's bytes back, and plans again. A reader that comes between sees the copy, and not the usurper. The first design only fell back on the copy, and had that race.

**The format stays 2.** Earlier builds never look under `catalog-copies/`. A slot without a copy counts as before, and a node that meets one at its start writes a checkpoint, which then stands in for the copy.

**What is left.** Each case needs a last slot of which neither a copy nor a checkpoint remains.
- If no peer or lane had heard of it, its loss cannot be seen.
- If only a lane had, a new node goes by the short catalog until that lane is read. It changes nothing meanwhile, for up to 10 s. A command with `--store` reads no lanes, and would take the slot. `driftlog verify` names it.
- A slot that is lost in the one round trip before its copy lands was never acknowledged, but another node may have read it.

A copy that is missing is not made again, and `verify` mentions only that of the last slot: a writer that dies between its two puts leaves the same.
