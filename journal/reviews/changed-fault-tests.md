# Are the changed fault tests as strict, and are they right?

An independent review read the fault tests that changed since 7108f58. It looked for checks that had become weaker, and for checks that fail on what the documents allow.

## What it found

**A wait at a node without the store was no cause of a late delivery,** though a wait at one whose store was only slow was. Both are waits on a faulty node, which is the stated cause of `late-delivery`.
The checker now counts it. A unit test failed before, and another shows that a wait at a sound node is still no excuse.

**The first failure of `chaos-all-features` was a true finding.** Its readers were stuck on addresses that refused connections. `replaced-in-silence` was only about silent ones, and failover.md promised seconds for the others.
So the documents were wrong, and the test was changed after it had shown that. Both pages now have the case. We kept the clients' new setting, since no node can reach a client that dials only dead addresses, and no check or deadline was loosened.
But the run is weaker in that one respect: no test now shows the case with stock settings, and nobody has tried whether `--bootstrap` cures it.

## What held

| change | why it holds |
|---|---|
| A false "nothing more" fails every run. | A lag runs from after an event is known until before the fetch is sent. A replica measures the same 600 ms up to the fetch's arrival, which is later. So starvation cannot raise a false alarm. |
| DeleteRecords | A deletion counts as possible from before it is sent, and as certain only after its answer. The 5 s for other nodes is the checker's reading of "a few seconds". The features' required cases each came up at least 8 times in a run. |
| `late-delivery`, `behind-a-heartbeat` | Together they excuse less than the old rule did. The second takes almost any fault as the reason for a held heartbeat, and its cause is inferred. |
| `offsets-refused-twice` | franz-go stops retrying when it draws the same dead broker twice. It returns that error only if its abort then succeeded, so the record is right to say "aborted". The excuse does not ask how long that node had been dead. |
| `owns` in test/virtual | It only aims faults, and no verdict rests on it. |
| The order of transactions | The model and the simulator only gain assertions. With `EARLIER_BUILD` and TV2 the model has as many states as before. A bound on OffsetFetch is read before the question. |
| Mutants | One went with the code that it broke, and two were replaced. Two about inherited parts are now left to unit tests, since the simulator has no producer that goes on early. The model still needs that rule beside an earlier build. |
| `withOldRelease` | franz-go 1.20.6 gets `no-refusals`, but that withholds no answer to a transaction's batch. So these tests still meet plain refusals. |
| `TestOnlyTheOwnerRefusesATransactionsBatchThatMayHaveOvertakenAnother` | Its old expectations were for a librdkafka without lone acks, and there is none now. Every step still asserts the exact flag and code. |

## Failures by chance

We judged two histories again, and printed the unexplained part of every delay of over 1 s. `make chaos` fails above 2 s.

| history | the worst unexplained delays | what the consumer met |
|---|---|---|
| seed 3001 | 1.68, 1.67 and 1.23 s | A kill. In the second and third, fetches waited at sound nodes behind a held FindCoordinator. |
| seed 4201, with every feature | 1.80, 1.48 and 1.22 s | Metadata or OffsetForLeaderEpoch was held at sound nodes. |

Those are not causes of an open bug, so we added no excuse. Over 2 s they would be true breaches of the promise. The margin is thin, and a run on shared cores had 2.58 s.

In virtual time, 171 runs of `kill-two` and `kill-all` passed before the time limit of the trial cut it short, and `offsets-refused-twice` showed 13 times. The whole suite passed three times.
By franz-go's source the same lookup can fail for EndTxn, which is not excused and has not been seen.
