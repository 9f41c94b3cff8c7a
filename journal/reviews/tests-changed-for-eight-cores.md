# A second reading of the tests that changed for a CI of eight cores

A reader who wrote none of them read the changes from 38cc39c4 to 17aad754, but for those to Sarama's driver. All runs were at idle priority on four crowded cores.

| change | verdict |
|---|---|
| Java's members seek back in the test of churn | **Looser in one point:** the client's own exception no longer fails that test. Stricter in another: no event may be skipped. It also loosened other tests, which is mended. |
| The test of huge pages has its own process | As strict. |
| A failed fault run says what led up to it | It changes no verdict. |
| `.ci/run` is split | No test is eased, but **CI guards less.** |

## Java's members seek back

**The race is the client's.** `Overtaken.java`, unchanged, ran on one broker of Apache Kafka 4.4.0, which was restarted for a new leader epoch. Six consumers of six threw [the exception](../bugs/java-poll-overtaken.md) and read 15 of 16 events.
Maven Central has no kafka-clients later than 4.4.0. So the old test could fail a sound broker, and said "a live member was dropped" of a member that had left by itself.

**What it no longer catches.** A node that raised leader epochs needlessly would make the race likelier. That could fail the old test by chance, and is now only listed as an expected failure.
The bound, the faults, the load and the check that both members stay are unchanged.

**Mended: every test had the new driver.** Before, the exception ended the driver, and so failed any test that then waited. Afterwards it failed only those that read a driver's errors. `make chaos` does, but `driftlog-chaos stock` counts them as mere complaints.
The churn test also excused it under the classic protocol, which has no such race, and did not show it for the member that is killed.
Now the driver seeks back only if it is given `seek.back=true`, which only that test's Java members under KIP-848 are. Everywhere else it ends as before.

**Provoked.** A copy of `Overtaken.java` called the driver's own `poll` across a node's restart, and `wantNothingSkipped` judged the reports. Each row ran once.

| the driver | events, of 18 | result |
|---|--:|---|
| seeks back | 18 | It reports one error, and the check passes. |
| with `seekBack` taken out | 17 | "the group has read partition 0 up to 8, but only 8 of its events" |
| not asked to seek back | 8 | The exception ends it. |

Both partitions had bookmarks, so seeking to a commit was only read.

**Can the new check fail falsely?** Hardly. Offsets are dense here. franz-go commits only what an earlier poll returned, and Java's driver flushes before it polls again.
librdkafka, and perhaps Java under KIP-848, can commit from another thread an event that the driver has yet to print. The commit, which comes every 5 s, and the kill would both have to fall in that instant.

**Runs.** With one crew, all six cases ran to their end, and none skipped an event or lost a member. **Three missed the bound of 53.5 s,** with 56.1, 60.0 and 60.8 s: librdkafka's classic case and both of Java's.
Those three ran together, while their nodes were starved for seconds at a time and logged "this process was paused". A run with a lane each got no processor for two minutes, and was stopped. Neither says anything of the bound on an idle machine.
Java under KIP-848 then passed with a lane each, in 47.9 s. The driver compiles with 2.0.1, 2.8.2, 3.9.2 and 4.4.0, and each passes `TestGroupSharesATopicAndResumesFromItsCommits`. The paused shape was not run.

### A third reading

To close that one point, the test now fails if a partition gets over six new leader epochs for each failure. One run of all 18 cases passed, with two at most.
Another reader, who ran nothing, found the test stronger overall, and **still not as strict:** up to six epochs a failure, needless changes of leader at one epoch, and any number of these exceptions could pass.
As that reader proposed, a second exception in one case now fails it. So what passes now, and failed before, is one such exception in a case, from which the member recovers with no event skipped.
The reader also noted that nodes which are starved raise epochs rightly, so the new bound could fail a sound cluster on a very crowded machine.

## Huge pages

With `make` in place of `untouched`, the test fails three times of three, with 202 MB touched. Unchanged, it passes five times of five, with and without the race detector. The limit is the same.
That the 103 MB were other tests' page faults remains an inference.

## The lead-up

It writes only `LeadUp`, and adds text only to an error that is there already. Both promises that it looks up are in every report, a missing breach is checked for, and its one slice is bounded. This was read, and the package's tests pass.

## The split

All 25 earlier targets are in one of the two lists. `sim-short` is new, and has the first 3,000 of `sim`'s seeds. No seed or bound of a test has changed.
Go's timeout for a hung package grows where a target has fewer cores, by the Makefile's old formula.

CI no longer runs `chaos-fresh`, `race-units`, `race-e2e`, `mutants` or the simulator's seeds from 3,001 on, and nothing starts the large run. So it has no fault run with a random seed, and the race detector only in virtual time.
The manual says so. Its 75 and 20 minutes were not checked.
