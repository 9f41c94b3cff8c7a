# The simulator took the refusals behind a justified one for needless

**Found by** running `TestAPlannedChangeLeavesNoBatchInDoubt` on seeds 301 to 600, where CI runs the first 300. Seed 402 failed on e62eb0f3, and seed 372 on 815e716f.
Each change to simulated code draws new schedules, so that could have failed CI by chance.

**Cause,** in seed 372. Seed 402 was neither traced nor run again on its build. Two batches of one millisecond went through two nodes, and the later was refused for a straggler: that is part of the open bug `late-batch`, and the check allows it.
The batches behind it on that connection were then refused too, as the promise of order demands. The check judged each of those by itself.

**Fix.** The check judges the first such refusal of a connection. The product has not changed. An independent reading agreed that the old check was wrong.
