# CI in half an hour

CI took 64 of its 90 minutes on 32 cores, with transactions still to come. It ran six stages one after another, to keep tests with deadlines away from
those that use every core. So the machine was mostly idle: the fault run needs about eight cores for a quarter of an hour, and the client tests mostly wait.

## Cores of its own for each target

| option | |
|---|---|
| More targets in each stage. | The simulator would starve the fault run, whose checker excuses 250 ms at most. |
| Busy targets at idle priority, on the cores of the others. | Not tried in CI. It wastes the fewest cores, but a starved fuzz test tries fewer inputs and says nothing, and every target's time would depend on its neighbours. |
| Fixed sets of cores, each with a list of targets. | A smaller machine needs a second plan, and a set stands idle once its list has ended. |
| **Each target names how many cores it needs, and starts when so many are free.** | Chosen. `taskset` holds it to them. On two cores the same rule runs one target at a time. |

The two fault runs and the client tests fill the machine first, and all the rest follows in about twelve minutes. The fault runs are the floor, so a target that is added
costs only its share of the second part. A second committed seed would cost some five minutes: twelve cores for a quarter of an hour, if the rest packed around it perfectly.

The targets still share the disk, to which the fault run's store syncs. While mutants were building, at a load of over 100, a 64 KiB write and sync took 1.2 ms at the median, 8 ms at p99 and 111 ms at most.

## Each target's time

"Alone" is one run of each, on 12 cores of a machine that others kept at a load of 10 to 240, so its lengths are rough and its core-seconds less so.
It is from before the tests that an independent review led to. The client tests ran 28 clusters at once there, and run 14 in CI, as they did before. Their longest, Sarama's, takes 380 s.
The last two columns are from a run of `.ci/run` on 32 cores, which took 22:42. Its simulator was stopped and run apart, so that length and the total are estimates.
`order` was added later, and its row is from a later run, in which it failed for three clients of 14 but ran to its end.

| target | core-seconds, alone | length, alone | cores in CI | start in CI | length in CI |
|---|--:|--:|--:|--:|--:|
| `chaos` | not measured | about 15:00 | 12 | 0:13 | 16:41 |
| `chaos-fresh` | not measured | about 15:00 | 8 | 0:13 | 17:01 |
| `chaos-all-features` | about 1,400 | about 4:40, on 8 cores | 8 | about 17:15 | not measured; by these times it adds about 1:40 to the whole |
| `test-clients` | 2,170 | 8:11 | 12 | 0:13 | 9:50 |
| `mutants` | 2,970 | 8:20 | 12 | 10:04 | 8:04 |
| `test-apps` | 1,820 | 8:35, on 6 cores, with its downloads | 12 | 16:52 | 6:33 |
| `race` | 1,690 | 4:45 | 12 | 16:54 | 4:47 |
| `sim` | 3,650 | 6:33 | 8 | 17:14 | about 8:30 |
| `test` | 890 | 3:43 | 12 | 18:09 | 3:33 |
| `order` | not measured | not measured | 4 | 16:56 | 6:58 |
| `fuzz` | 1,620 | 2:52 | 8 | 17:37 | 2:21 |
| `test-upgrade` | 340 | 2:43 | 8 | 19:58 | 2:44 |
| `test-deploy` | 370 | 1:01 | 4 | 21:41 | 0:16 |
| `test-versitygw` | 200 | 0:43 | 4 | 21:41 | 0:20 |
| `check` | 70 | 0:12 | 4 | 21:41 | 0:18 |
| `spec` | 95 | 0:29 | 4 | 21:42 | 0:48 |
| `test-console` | 60 | 1:36 | 4 | 21:42 | 0:46 |
| `test-zombies` | 75 | 0:41 | 4 | 21:42 | 0:40 |
| all | | | 32 | | about 28:00 |

`test-console` failed in that run, and its length is that of its patience: a lane that had come back to a woken node was listed as "owner lost", where
`TestALaneIsSeenToBeHandedBackInABrowser` wants "handed over". That has [since been fixed](bugs/c-hand-over-listed-as-lost.md). `test-deploy` includes downloading and building helm. CI now downloads such tools while the first targets run.

Two cores would need about three hours, by these sums. The limit on a whole package's tests grows as cores get fewer than twelve, since fewer tests then run at once. No test's own limit does.

## A check for every change

A verdict took half an hour, and `make test` took 264 s in a fresh clone. `test/e2e` set that length: alone, on eight cores of a busy machine, it took 288 s and about 990 core-seconds.
It and the ledger example, which also kills processes, now have `make test-e2e` and `make race-e2e`. In CI those keep the twelve cores that they shared with all other packages before.

The next longest package was `internal/cluster`, at 96 s on six cores that it shared with the rest. Two of its tests had parallel cases but were not parallel themselves, so all others waited 46 s for them.
With that mended, and with the collector set as in the simulator, the package took 26 s alone on eight cores. The two changes were not timed apart, and some of the gain is the quieter cores.
Next come `kafka/api` at 49 s and `log/archive` at 32 s. They were left as they are: some of the first one's tests measure the process's heap, so they cannot run side by side.

`make quick` runs what needs no idle machine, with [clusters in virtual time](virtual-time.md) in place of processes. Its 1,000 seeds are a tenth of the simulator's.
It runs the mutants of the files that differ from the upstream branch. A change that only weakens a test is left to the full `make mutants`.

Splitting two targets into four costs `.ci/run` a little. A model of its scheduler, with estimated lengths that varied by a fifth, gave 31.6 minutes for the old list,
32.1 for the new one with the longest first, and 31.9 for the best order that a search found with the same cores, which is the one in use. The cores are nearly always taken, so no order gains much.

A real run with `chaos-all-features` too took 36:39. In it `make test` took 2:09 on four cores, `race` 8:32 on eight, and on twelve `test-e2e` 3:45, `race-e2e` 3:56, `sim` 10:25 and `mutants` 10:47.
The order was then searched again with those lengths.

## Mutants

Mutants ran one at a time, and each built and ran all the unit tests of seven packages, of which two take 20 s on one core. The verdict needs only one test that fails.
Now they run side by side, try the mutated package first and then the quickest, and stop at the first failure. The table in [testing.md](../docs/testing.md#can-the-tests-fail)
so names one test where it counted all. Seeds were not wasted: a run already ended at its first failure. Of 44 mutants' 3,800 seeds, three took 2,300, and those are the long ones.

A later run, of 49 mutants, took 4,720 core-seconds. Over half of that went on *take a batch that was meant for an earlier leader epoch*, which lived until seed 8117.
That seed failed without the mutant too, and was counted as a catch. Now a seed counts only if it passes on the code as it is. No other seed of the 10,000 caught that mutant, which seed 600 had caught at 145381b.
Later changes dealt the seeds anew, and 2462 caught it. So any change to a core could make `make mutants` fail by chance, for this mutant or for *take a confirmation that has failed*.
Two seeds in fifty now have a second run that is aimed at one of those two races. About one such run in 25 catches the first, and one in five the second.

## Committed seeds and fresh ones

CI used to draw one seed for the fault run, and hold it to every promise. So a change could be turned away for a rare miss of time that it had nothing to do with.
Now seed 3001 gates every promise, and a fresh seed beside it gates safety. 3001 once [found a defect](release-check.md#what-failed-with-crews), and kept every promise after the fix.
Each further committed seed would add its own chance of failing on timing, which no seed fixes.

**The simulator has no fresh range in CI.** It can tell safety from progress, and `make sim-fresh` does. But seeds 500,000 to 509,999, on the code of 145381b, had these failures:

| seed | |
|---|---|
| 501484 | A cluster of one node refused a batch for good, as out of order, by a rule that has [since been replaced](answers-to-appends.md#a-true-gap). |
| 501683, 506843 | A segment was not collected within a minute. |
| 502824 | Nor was a dead pack. |

At that rate a thousand fresh seeds would fail one run in ten on safety alone, and a hundred would add little, since most changes to the cores deal the committed 10,000 anew.
The four were not looked into further. Once fresh ranges pass as a rule, `sim-fresh` belongs in CI.

## The cluster's tests under the race detector

`internal/cluster` took up to 409 of its 600 s. About half of its 300 core-seconds went on tests that ran in a row, on cores that the other packages kept full. None of those took over 16 s on three cores.
The 16 longest now run side by side with the others that already did, and only on four cores or a third of them, so that they do not starve other packages' tests that have deadlines.

## A machine that was suspended

At 94d958a, `chaos` and `chaos-fresh` both broke "nothing expires early" within the same two seconds, and nothing else that fails them. Their logs show the wall clock stepping 8.4 s ahead of the
monotonic one just then. The checker times ages by the monotonic clock, so events that it took for 3.5 and 7.8 s old were past their 10 s.
The machine stood still again 75 s later, and nodes of several clusters noted a pause 70 s after that. Four tests of `race-e2e` failed, and each spanned one of those pauses. None of the three was run again.

## `make quick` is over its five minutes

On 32 cores, with no changed file and the tests' cache emptied, three runs of three had not ended after 330 s. Each had used about 5,200 core-seconds by then. The host was crowded in two of them. We did not find out what was still running.
