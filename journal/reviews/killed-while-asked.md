# An independent review of killed-while-asked

This reviews [the bug's diagnosis and its expected failure](../bugs/c-killed-while-asked.md). **The diagnosis holds. The excuse was too wide, and the test failed by chance. Both are mended.**

## The diagnosis

In franz-go 1.22.4 a refused OffsetFetch is neither retried nor makes the client forget its coordinator. The failed run has just that: one refusal, no lookup, and the session's end.
We killed real coordinators just as a member had written its OffsetFetch, in a rig of five nodes with no load.

| fault | trials | sessions lost | called `killed-while-asked` |
|---|--:|--:|--:|
| SIGKILL | 31 | 31 | 31 |
| SIGKILL, with the recommended dialer | 2 | 0 | |
| SIGTERM | 4 | 0 | |
| SIGSTOP | 1 | 0 | |

No recent change widened the moment. The code for groups, the catalog and OffsetFetch is as it was at c439419. The median OffsetFetch took 146 ms in the failed run, and 158 ms in an earlier build's run with TLS.

## The proof

It is sound. Between the reply to SyncGroup and the refusal, the member need not hear from any node, and a killed process can neither accept a dial nor send it elsewhere.
A quicker answer would only shorten the moment. The dialer does help, and the known issue now says so.

## The changes to tests

- **The checker was weaker as it came.** It asked only that some node had just been killed, and that its refusal had ended an OffsetFetch. So two faults of a node's would have passed.
  A coordinator could hold or refuse the question for seconds until it was killed. Or a running coordinator could send the member away, and its lookup be refused by another node that had just died. The proof covers neither.
  The rig now records where each SyncGroup and OffsetFetch goes. The dead node must have had the last of them, and must have had the question for under 0.75 s. The checker's test has those near misses.
  **So narrowed, it is as strict** but for the one listed symptom.
- **The new test failed 93 times in 200.** If OffsetFetch was a connection's first request, franz-go took the pipe's EOF for a missing password, and did not dial again.
  The scripted broker now resets its connections, as a killed node does. The test then showed the bug 4,200 times in 4,200 on busy cores, and passed 600 times under the race detector. Its assertions are unchanged.
- **The logger changes nothing.** franz-go looks at its level only to decide whether to prepare lines of the levels Info and Debug. If a later release rewords that line, the test and the fault run fail, and nothing more passes.

## What can still fail a run

These follow from the source, and were not seen. The lookup after a running coordinator's rightful refusal, as when the group has just moved, can meet a node that has just been killed.
And the rig's dialer hides some refusals, so the last can come late. In 25 kills the latest came after 0.39 s, against the 0.75 s that is allowed.
