# Unit tests that could fail by chance

We ran each test alone, again and again, and gave each about the same processor time. So a cheap test ran hundreds of times, and a dear one once or twice. The machine was crowded throughout.

| what | runs | |
|---|--:|---|
| About 2,500 unit tests | 1,130,000 | The tests of the simulator, the documents and the layers were left out. |
| Those of packages with sockets or bubbles, under the race detector | 330,000 | No race was reported. |
| The 195 tests in virtual time, with fresh seeds | 14,400 | The median test had 33 seeds, and 37 had fewer than ten. |
| 29 of the newer ones that had few, on a later commit | 574 | No failure. |
| 190 mutants, each against the unit test that should catch it | 8,351 | None got away, in 5 to 200 runs each. |
| The 25 fuzz tests, for 45 s each | 25 | No failure. `FuzzRestore` reported only three inputs, and we did not find out why. |

## What failed

| test | how often | cause | change |
|---|---|---|---|
| `TestACallIsCompressedOnlyIfThePeersBuildCanBe` | 124 of 1,000 on crowded cores | A write is counted as it returns, and the echo could be back before then. | It waits for both writers. 1,000 runs passed. |
| `TestAnExportRecordsAGapThoughTheExporterThatFinishesTheStepSawNone` | 0.3%, by arithmetic | It drew its steps' size, and 15 sizes of 5,000 hold two events. The story needs all three in one step. | Its step is large. 200 seeds passed. |
| The tests of `internal/door` | 3 starts in 3 runs, beside a silent listener | Found by reading. They draw ports from the range of the fault run's name for its doors, and asked for `/healthz` before they knew that the port was theirs. CI runs the two side by side. | They dial nothing until the door has its ports. |
| `TestAClusterThatMergedIsRecoveredAtAVersionThatEarlierBuildsRefuse` | only when repeated | A pooled encoder's channel belonged to the first run's bubble. | It merges outside the bubble. |
| `TestAStoreThatIsNotAtomicIsRefusedEveryTime` | 5 of about 670 cases, with twelve processes on four cores | See below. | Not mended. |

## A store that takes requests out of order

A node holds its racing puts until a later get has been answered, and 50 ms more. It infers that the store has then looked at them. The test's store let requests in through a mutex, at which that get could pass 40 waiting puts.
The puts were released unseen, and so did not overlap. With that store's queue kept in order, none of 360 cases failed.

**This is not closed.** A starved server can also start its handlers out of order. A harness that logged each request, on the same crowded cores, still saw 3 of about 2,400 proofs pass the unsafe store.
No wait of a client's is certain against such a store, so the comment that said "for certain" now has its condition, and `seldom-unsafe-store` names the case.
A second reader called the test with the ordered queue **looser**, since it hid a real gap in the proof. So that change was taken out again, and the test can still fail on starved cores.

## Timeouts and dates

In a rehearsal `internal/cluster` took 482 of its 900 s under the race detector. Next came `coordinator/group` with 356 s, `log/archive` with 340 and `kafka/api` with 321.
`race-virtual` took 29 of its 45 minutes, in the idle class.

A search for dates found no unit test that holds a fixed one against today's. The tree has no stored certificate.
