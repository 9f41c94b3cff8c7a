# CI in half an hour

That was on 32 cores. CI now has [eight](#eight-cores).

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
Now they run side by side, try the mutated package first and then the quickest, and stop at the first failure. The table in [testing.md](../test/mutants/README.md#can-the-tests-fail)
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

It happened again at 372be1713. The wall clock stepped 11 s, and both runs broke "nothing expires early" at that moment. It stepped 77 s two minutes later, inside `TestADeadMembersPartitionsAreReadAgainWhileItsCoordinatorKeepsChanging`, which goes by its clients' wall clocks.

## `make quick` is over its five minutes

On 32 cores, with no changed file and the tests' cache emptied, three runs of three had not ended after 330 s. Each had used about 5,200 core-seconds by then. The host was crowded in two of them. We did not find out what was still running.

### Where the time went

Nothing hung. `make race-units` alone took 320 s and 3,170 core-seconds, from an empty cache on a machine that others shared, and the other targets began only after it. A minute went on compiling.
Then five packages ran their tests one after another, while most cores stood idle.

| package, under the race detector | s | what was done |
|---|--:|---|
| `test/history` | 265 | Its eight longest tests, 149 s of that, run side by side. |
| `kafka/api` | 202 | Nothing: some tests measure the heap, and many have real timers. It is now the longest. |
| `test/sim` | 172 | Nothing. Each of its tests already uses every core. |
| `log/archive` | 165 | Its three longest, 90 s, run side by side. |
| `tools/bench` | 157 | Its three longest, 138 s, run side by side. |

The targets that have no deadlines now run beside the unit tests at the lowest priority, and the packages that all of them need are compiled once beforehand.
By these figures the whole should take about 270 s. That is an estimate: the machine was never free to time it.

### Mutants try their last catcher first

A mutant with no `caughtBy` built and ran up to ten packages' tests until one failed. It now first runs the one test that its row in [testing.md](../test/mutants/README.md#can-the-tests-fail) names, and searches as before if that passes.
Five mutants, chosen because their catchers come late in that search, took 154 core-seconds and 82 s before, and 81 and 11 s after, in one run each on a crowded machine. All of `make mutants` was not timed.

## Two stock clients that a rehearsal left stranded

Both connect to the nodes directly, and both are known issues reached by a way that the tests did not recognise.

- **Connect, exactly once.** Its coordinator froze. The worker sent FindCoordinator to the frozen node too, and found the new one after 24 s, when its 10 s session was over. It then waited 35 s on a status write there,
  joined as a new member, and held its tasks back for five minutes. The test knew that outcome only after a poll timeout. It now knows this way too.
- **A librdkafka scanner in `chaos-all-features`.** After all nodes were replaced it dialled the five dead addresses for 230 s, and never its seed. Its rebootstrap timer starts only with a Metadata request, which needs a living node.
  Why its count of brokers that are down did not send it back, we did not find. The other librdkafka clients of that run came back at once. No node can reach such a client.
  The rig now starts it anew after a minute, as an expected failure, and the new client must finish a scan. An independent review found our first version too wide, so the client must be a direct one, and its own log must show only refused dials. Listing `--bootstrap` as a broker for librdkafka too might be a real cure, and was not tried.

## Three tests that failed by chance

CI refused a commit whose rehearsal had passed, and the part of its output that was kept named two tests and no reason. Each was run again on crowded cores until it failed. `.ci/run` now repeats a failed test's own words at its end.

| test | failed | cause | change |
|---|---|---|---|
| `TestUpgradeLeavesAnOldNodeThatSleptThroughItNothingToServe` | 5 of 96 | It killed the nodes of release 0.1 while its producer's first request was on its way. That release closes such a connection in good order, which franz-go takes for a missing password. In such a run the old nodes had acknowledged nothing, so the test proved little. | The load has had an ack on each partition before any node fails. |
| `TestKcatProducesAndResumesAcrossANodesDeath` | 2 of 60 | librdkafka dials its first seed while it adds the others. That was the dead node, so "1/1 brokers are down", and kcat exits without having reached a node. | The dead node is still a seed, but the last. |
| `TestAGroupFollowsTheAuditLogThroughAKillAndNoClientChangesIt` | 6 of 888 | The known issue `refused-twice`: the test kills three nodes in a row, and its member is a direct one. | The member has the dialer that the manual recommends. 800 runs then passed. |

Since CI's own reasons were lost, these are the only causes that we found, and may not be those that it met.

All of `make test-clients` then ran once at a load of up to 380, to draw out other races. Two tests failed, both of starvation. A node counted itself unfit and hung up, so producers without idempotence sent 20 events twice.
A Sarama group, which starts its 512 partitions one by one, was still starting them after four minutes.

## Seed 7063

Changes to the cluster gave every seed a new schedule, and one missed the 10 s in which a node that clients cannot reach leaves the maps. That node had had one stray client, so it expected none.
A group asked for it once, 1.6 s after the cut, and then moved to another lane. The next client was sent there at 4.5 s, and was given 5.5 s to come, as if it were the first.
Two of those seconds now count from the first client that sought the node in vain. A node that is wrongly left out of the maps costs only a hop.

## Two late reads in `make chaos`

At faff5291d the fault run broke two promises of time, for direct clients. Both causes are inferred from its history, logs and code, and each fix has a test of its rule alone.

- **Three franz-go members got events 4.4 s late.** An owner had stuttered, so they read its partitions at an alias. That node lost the store 0.4 s after the owner woke, and refused them 700 times a second each.
  franz-go heeds a hint only if its leader epoch is new, and it had just asked for Metadata. Owners raised epochs when a node fell silent or left, and a storeless one does neither. For 14 s after such a raise they now do for that too. An owner that never saw the silence, as after a takeover, still does not.
- **A probe read after 2.26 s.** A node had just restarted, with 200 to 600 ms added to its store requests. It was handed a lane, into which the probe's partition then moved.
  An owner now waits up to 10 s to hand a lane, for the sake of balance, to a neighbour whose store latency is over twice its own and 300 ms more. With no such limit, an independent review found, one such node could keep a lane from splitting. Partitions can still move to a lane that such a node has already.

## A timeout under another name

`chaos-all-features` failed at d2891e7d7 on "applications see no errors". While a node was frozen, librdkafka's request for a commit timed out before it had been sent, which it calls `_TIMED_OUT_QUEUE`.
Its next request got an answer. The driver knew only `_TIMED_OUT` for a timeout, and now knows both.

## An abort that was taken for a reversal

`chaos-all-features` failed at af4be142b on "no fault aborts a transaction": librdkafka's abort got a fatal INVALID_TXN_STATE. The history has this, all at one node:

| time | |
|--:|---|
| 180.532 s | A commit is answered. |
| 180.536 s | The node freezes, for 1.03 s. |
| 180.542 s | The next transaction's AddPartitionsToTxn is sent. |
| 180.565 s | The application aborts. librdkafka 2.16 sends EndTxn without waiting for that answer. |
| 181.569 s | Both time out. Only EndTxn is sent again, on a new connection, and is refused. |

We infer from the code that the node kept the shard, and dropped the first request as one from before its pause. So it had seen nothing since the commit, and took the abort for an attempt to reverse that.
A successor would have accepted the abort, since it cannot know what its predecessor was sent. Now an owner that has been paused does the same. The fix has a test of its rule alone.

| option | |
|---|---|
| Accept every abort of librdkafka's. | It would cure all such failures. But some local errors make its commit abortable, and the application would then be told that a committed transaction had aborted. |
| **Accept it after a pause, as after a takeover.** | Chosen. It has that risk too, but only after a freeze, most of which end in a takeover anyway. A producer whose commit is still waiting at the coordinator is refused. An independent review showed that this leaves a gap: the freeze may fall between the answer and its write. |

A request that is lost on its way to an owner that is well still ends so: `abort-after-a-lost-add`.

## How near a passing fault run came

`make chaos` passed at af4be142b. We went through its history for the margins, and changed nothing.

| promise | the worst | limit |
|---|--:|--:|
| SIGTERM ends a node | **2.01 s,** and next 1.79 | 2 s, and up to 0.25 s of starvation |
| memory | 219 MiB | 256 |
| a probe reads its event | 1.35 s | 2 s |
| of the deliveries to live groups that took over a second, the part that no known cause explains | 0.99 s | 2 s |
| served again after a cut from clients | 3.7 s | 10 s |

That node logged "stopped" at its deadline of 1.7 s. Its exit was seen 0.3 s later, while all the nodes were short of processor. The worst delivery in all took 93 s: Java's, during the long freeze, and within `late-delivery`.

`make chaos-doors` passed too, since only safety decides it, but reported 1,657 late deliveries with no known cause. Every delivery of over 2 s fell in the ten seconds in which the two doors froze, for 1.2 and 3.0 s.
A frozen door stops its clients, and the checker does not count that as a cause.

## Deleted events at a replica

`chaos-all-features` failed at 03752959d on "no deleted event is served". A node that was out for being slow served an event 5.4 s after its deletion, in 13 ms, so without asking the store.
A replica of an ordinary topic served its events at any age, and only a read made it look. The [independent check](reviews/check-of-0.2.md) had met the same at new nodes, and our first fix covered only those.
That fix also kept an owner that had lost the store from serving what it has, which `race-e2e` caught in the same run.

Now a replica that is over 3 s old looks before it serves, and one that has never reached its lane's end or had an owner's state serves nothing. Three unit tests had pinned the old rule, and follow the new one.
If the store does not answer within a second it still serves what it has: `deleted-while-cut-off`.

## Untimed targets in the idle class

With both trees joined, CI took 48 to 52 minutes. Its targets held about 1,400 core-minutes, of which 420 went to those that have no deadline in real time: the simulator, mutants, virtual time, the models and the linters.
The timed ones leave most of their cores idle, and spent part of their time compiling. So we took up the option that [lost above](#cores-of-its-own-for-each-target), for the untimed targets only.

**Does a neighbour in the idle class delay a timed test?** Ten threads on ten cores each slept 1 ms and then did a fixed piece of work, 5,000 times. The simulator ran on the same cores or not at all, in turns.
Others kept the machine's other 22 cores busy. Times are µs, and each cell has the runs' range.

| the simulator (three runs each) | late by, p50 | p99 | most | the work, p50 | p99 | most |
|---|--:|--:|--:|--:|--:|--:|
| does not run | 87-95 | 175-894 | 3,535 | 422-433 | 676-708 | 4,177 |
| in the idle class | 70 | 121-854 | 7,924 | 358-361 | 623-692 | 5,610 |
| at `nice 19` | 113-166 | 3,123-3,758 | 33,509 | 440-461 | 1,669-2,454 | 34,401 |

The idle class costs nothing that we could see, and `nice` is no substitute. We infer that the median gains because a virtual processor that never halts need not wait for its host to wake it.
The host took away no more time with the idle load than without. This says nothing of a host that caps the whole machine, so `.ci/run` now logs stolen time and free memory.

| what could go wrong | what was done |
|---|---|
| Memory: a target that sees 32 cores starts 32 workers. | Each untimed target keeps about the workers that it had, by `GOMAXPROCS`, and together they have no more than the machine has cores. |
| The disk: mutants write to the build cache while a fault run's store syncs. | They start only when the simulator or `race-virtual` has ended, which is near the end of the long fault runs. |
| `go test` calls a slow package hung. | Its limit is three times as long for an untimed target. No test's own limit changed. |
| The rig of virtual time calls a starved process stuck. | It counts only processor time, or time in which nothing wants to run. |
| A starved fuzz test tries fewer inputs, and unit tests have real timers. | Both stay timed. |
| A starved unit test fails, and a mutant counts as caught. | Not closed, and not new: twelve mutants already built and ran on twelve cores, each with twelve threads. The test must now be seen to pass without the mutant. A timeout of `go test` is no catch. |
| `chrt` is refused, or the machine has under 16 cores. | Every target gets cores of its own, as before. |

`make ahead` compiles the tests, the old releases and the tools during the first fault runs. A model of the scheduler, with estimated lengths, gives 31 minutes for the timed targets on 32 cores, and 36 on 28.

### Mutants share one build

Each mutant was compiled with all that imports it. For one in `log/chain`, building the simulator took 59 core-seconds on a busy machine, and the seeds that catch most mutants take a few.
Now a mutant's function is added to its file under another name, and the real one calls it if a variable of the environment has that mutant's number. Each package's tests are then compiled once.
An edit outside a function's body, or in one with an unnamed argument, still gets a build of its own. The simulator runs four seeds at once and not twelve, since all that have begun are finished.

The extra call could change what a test of allocations sees. So a unit test now counts as a catch only if it passes in the same build with no mutant, as a seed already had to.

### A rehearsal on 28 cores

It took 40 minutes and 48,600 core-seconds, while others used the machine's four other cores. All five fault runs passed. Three targets failed: two on a metric that was missing, and one on [a test that a seed then repeated](seeded-runtime.md#what-it-found).

| target | cores | length | core-seconds | | target | threads | length | core-seconds |
|---|--:|--:|--:|---|---|--:|--:|--:|
| `chaos` | 12 | 17:09 | 3,574 | | `sim` | 12 | 28:59 | 10,836 |
| `chaos-fresh` | 8 | 18:10 | 3,649 | | `mutants` | 16 | 10:56 | 4,725 |
| `test-clients` | 12 | 13:44 | 3,752 | | `race-virtual` | 12 | 18:56 | 3,365 |
| `race-units` | 8 | 10:03 | 3,951 | | `ahead` | 8 | 15:43 | 3,295 |
| `test-apps` | 12 | 8:39 | 1,929 | | `test-virtual` | 8 | 6:29 | 901 |
| `order` | 4 | 7:26 | 321 | | `spec` | 4 | 3:01 | 648 |
| `race-e2e` | 12 | 5:45 | 1,550 | | `check` | 4 | 2:55 | 419 |
| `chaos-all-features` | 8 | 5:37 | 1,211 | | `test-zombies` | 4 | 2:04 | 126 |
| `test-e2e` | 12 | 5:03 | 1,222 | | | | | |

The model, with these lengths and a new order, gives 31 minutes on 32 cores. **That has not been measured.** The simulator gets about six cores' worth, so it is nearly as long.
One mutant, *take a batch that was meant for an earlier leader epoch*, lived until seed 2730 and took over a third of `mutants`. A mutant that outlives 100 seeds now gets all the threads.
The clusters of the timed targets use a quarter to a half of their cores. To give them fewer would be the next gain, and the first that could make them fail more often.

**The host.** It took 1.9% of the machine's time on average, alike on all cores, and up to 14% in ten seconds. At least 100 GiB stayed free. An hour earlier, with other work on the machine, it took 1 to 3% while fewer than 24 cores
were wanted, 5% at 24 to 28, and 13% above that. So on a crowded host the idle class may cost the timed targets something after all. If one is late, look at `.cache/ci/machine`, and lower the untimed targets' threads first.

## Eight cores

CI went from 32 cores to 8, with the same 90 minutes. That is 43,200 core-seconds, and the targets took about 48,000. Worse, each timed target now needs the whole machine, and in a row they take about 105 minutes.

**The question for a larger machine** was only whether the targets that leave CI still pass. One of 32 cores ran them.

| option | |
|---|---|
| Run two timed targets on the same eight cores. | Not tried. Each wants three or four on average, and [starved runs](fault-runs-by-chance.md#our-own-mistake) have broken promises before. |
| Shorten the fault runs, or run fewer clients. | That eases them. |
| Take out `chaos`, which had 12 cores. | It is also the target that fails most often. But it passed on eight, and used three on average, so it does not need a larger machine. It stays. |
| Take out `test-apps`, and keep `race-units`. | They take as long, and the first is a test of faults. |
| **Take out what fills its cores, and the second of the two long fault runs.** | Chosen: `mutants`, `race-units`, `race-e2e`, the simulator's seeds from 3,001 on, and `chaos-fresh`. |

`chaos-fresh` does run on eight cores, but only beside `chaos` does it fit in the time, and the two together had 20. It is the same run with a random seed and merged batches, and fewer promises decide it.
`chaos-all-features` still has merged batches in CI. **The cost** is that CI has no random seed, no mutants, and the race detector only in virtual time. Nothing starts `.ci/run large` by itself.

The first runs had the untimed targets, and other work at idle priority, beside every timed one. On 32 cores each target has passed, but not all in one run: see [below](#what-failed).

| target | length on 8 cores | core-seconds | | target, on 32 cores | length | core-seconds |
|---|--:|--:|---|---|--:|--:|
| `test-clients` | 17:24 | 3,949 | | `sim` | 16:31 | 8,361 |
| `chaos` | 16:37 | 2,965 | | `chaos-fresh` | 16:13 | 3,318 |
| `test-apps` | 8:43 | 2,042 | | `race-units` | 7:55 | 4,049 |
| `order`, and five small ones beside it | 7:33 | 1,380 | | `mutants` | 6:59 | 3,853 |
| `test-e2e` | 5:48 | 1,076 | | `race-e2e` | 5:22 | 1,892 |
| `chaos-all-features` | 5:18 | 913 | | | | |
| `chaos-doors` | 3:50 | 764 | | | | |
| `fuzz` | 2:30 | 550 | | | | |
| `test-upgrade` | 1:42 | 350 | | | | |

While `make ahead` compiled beside `chaos`, the store was once held back for 0.9 s, and the checker excuses 0.25. We infer that it waited for the disk. So `chaos` now comes last, when the untimed targets have ended.

A whole run with empty Go caches then passed in 69 minutes, at 50bb085252. The untimed targets had ended after 47, and `chaos` had 0.97 s to spare for a live group and 0.21 s for SIGTERM.
Of the 21 minutes left, `race-units` might take about ten, or `race-e2e` seven. Neither was tried on eight cores, and we kept the time as slack for a slower host.

### What failed

| where | what | |
|---|---|---|
| CI on 32 cores, `test-clients` | Sarama 1.38.1 reordered two events. | [Its own race](bugs/c-sarama-not-connected.md), which the driver now avoids. |
| CI on 32 cores, `chaos` | librdkafka's group got 46 events up to 2.33 s late, 414 s into the run. | **Not traced, and not mended.** See below. |
| CI on 32 cores, `chaos-fresh`, seed 788777291 | A franz-go member gave up after a refused dial, and its group rebalanced. | **Not traced.** It is like `refused-twice`, but was outside that bug's conditions. |
| 8 cores, `test-clients` | A Java member ended on `java-poll-overtaken`. | Kafka has that race too. [The test changed](reviews/tests-changed-for-eight-cores.md). |
| 32 cores, `race-e2e` and `race-units` | Every test that opens a door found a port taken. | That machine gave outgoing connections the ports 16384 to 32767, where the tests put doors. In a network namespace with Linux's usual range they passed. |
| 32 cores, `race-units`, twice | The test of huge pages counted 103 and 107 MB of page faults, of 96. | Alone it passed 20 times of 20. It now has a process of its own, and the target passed. |
| 32 cores, `chaos-fresh`, which passed | A node was ready while its large puts failed. | A new open bug, [ready-between-silences](bugs/ready-between-silences.md). |

**The late read.** Only the run's last lines were kept. In our run of that seed, a member was flooded from 407 to 412 s while its store was slow, and partitions moved into its lane just then.
librdkafka's fetches were held for 0.8 s, and six partitions were refused twice, half a second apart, before it found them at the flooded node. No event of theirs was late that time.
That chain is one guess. Others are [readers that fall into the packs](bugs/fallen-into-the-packs.md), and [a backoff](bugs/librdkafka-backs-off.md#after-a-kill) from a node that had come back at 406 s.
In all of our run only two stretches left over 0.9 s of a delivery unexplained, with 1.28 and 1.14 s. So there was nothing to replay, and we changed no rule on a guess.
A run that fails on a late read or a rebalance now ends with what that group met just before.

## The first fixes after b3a6dea9

`.ci/run TARGET...` runs only some targets. Open bugs that have only a script are in `make cases`, in the large run. Eleven of those scripts have run under that target: nine showed their bugs, and two that depend on timing did not.
The rest were reformatted from scripts that had shown theirs, and have only been linted since.

| run | verdict |
|---|---|
| Work in progress, beside nine other jobs | **Failed** `test-e2e`, `test-units` and `test-clients`, and passed eleven targets. It was stopped after 58 minutes, before `chaos` and six untimed targets had ended. |
| `check`, `test-virtual` and `test-units` at 97193032 | The first two **failed.** |
| ba98e73e | **Passed** all 21 targets, in 70.6 minutes. `chaos` had 0.86 s to spare for a probe, 0.47 s for a live group, and **0.19 s for SIGTERM,** which is no better than before. We did not trace that exit. |

| what failed | cause | mend |
|---|---|---|
| `TestTransactionsEndThoughSomeNodesCannotCallEachOther` | A fenced producer's refusal waited for a doom, across the cut. That is by reading, and a test in virtual time. | [In the product](bugs/lost-batch-commits.md). It then passed 15 of 15. Four more runs never started their nodes, at the lowest priority on a full machine. |
| `TestADeputyThatWakesPassesOnNoOldCommit` | It expected a second try on a doubted connection to be trusted, which was the bug. | It connects again. |
| `TestARecoveryRaisesADoorsLeaderEpochAndATopicCanStillBeMadeAgain` | A door no longer follows a new cluster. | It restarts the door. |
| A new test of clients, with KafkaJS | Its events were in snappy. | They are in gzip, and KafkaJS is left out. |
| Three tests of the documents | Generated pages and links were out of date. | Written again. |
| `TestASmallNodeLeavesWhenTheCatalogOutgrowsItAndComesBackWhenThatFits` | DeleteTopics on an old connection was reset. | In the product: it waits for a close. |
| `go vet` | `time.Since` in a deferred call. | The timer has a name. |

**The idle class ranks only within a session.** With Linux's autogroups, each shell's jobs get an equal share whatever their class, so `chrt --idle 0` in one shell does not yield to CI in another. Writing 19 to `/proc/self/autogroup` does.
