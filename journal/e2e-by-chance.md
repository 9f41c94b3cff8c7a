# How the tests of real processes could fail by chance

We read every test in `test/e2e` for what holds only usually, and repeated them side by side, each run in a network of its own.

## One start in eight zeroed 450 MB

`TestTheDemoLosesNothingWhenANodeIsKilled` failed once in its first 13 runs, and then 15 times in 120 on busy cores: `driftlog dev` exited with 1 after Ctrl-C.
The test now shows what `dev` said. The killed node had been started again three seconds before, and [blamed its credentials](bugs/console-forwards-by-chance.md#a-second-cause-found-by-repeating-it) for the stop.

**A wrong guess** was that busy cores had slowed its start. But all 15 were at the same step, and none died of the signal, which a node does in its first moments.
They were in `adviseHugePages`, whose array was said never to be touched. Go zeroes all of a new array if any page of it has been used before, and whether one has is chance.

| starts with the default `--memory` | of | touched the array | resident | their time |
|---|--:|--:|--:|---|
| with `make` | 150 | 18 | 485 MiB | 0.5 s in the kernel, and up to 2.3 s in all on busy cores |
| with a `strings.Builder`, which does not zero | 300 | 0 | 34 MiB at most | 0.6 s at most, on the same cores |

With that and the exit status mended, the demo's test passed 120 times in 120. It now also waits for the killed node to be ready again.

## A broker id that looks like a port

`TestListingsThroughADoorHaveEverythingOnceAndNameNoNode` looked for a colon and a node's port in JSON that always has `"NodeID":1000000`. A node is given port 10000 about once in a thousand runs.
We found that by reading the JSON, and never saw it fail. The port must now be followed by something other than a digit.

## A successor that is not always ready

`TestAnOwnerThatNoLongerNamesItselfDoesNotSayThatThereIsNothingMore` wants an owner without the store to serve what it has. That [holds only while some peer is ready](bugs/deleted-events-at-a-replica.md#nodes-that-the-store-does-not-answer).
Its one peer is its successor, whose puts the test makes hang, and which may therefore call itself storeless until its next heartbeat lands. A fetch in those 60 to 160 ms is rightly refused.

The test now has a third node, with the same fault, which is not yet trying to take the lane. Side by side on busy cores, two nodes failed 6 times in 180 and three never in 144. With cores to spare, two passed 60 times in 60.

## A damaged lane that had committed its deletions

`TestUnusedNamesAreFreeWhileALaneIsDamagedForGood` deleted topics, killed the nodes, damaged a lane's newest checkpoint, and wanted a deleted name to be refused. It failed once in five runs, and in 6 of 10 with pauses of up to 12 s before the kill.
The product was right in both of the ways that we found:

| | the mend |
|---|---|
| The lane had committed the deletions, and new nodes could learn that from a dead node's last heartbeat. | The topics are deleted after the damage. |
| The lane had an older checkpoint, and was taken from that. | Every checkpoint is damaged. |

We first only removed the heartbeats, and then only moved the deletions. Each passed with short pauses, and always failed with one of 12 s. With both mends in the table, 30 of 30 passed, with pauses of up to 20 s.

## No faults

- `dev ended without saying "Stopped"` follows any failure that uses up a test's patience, since the end of its context kills `dev`. A test with 8 s of patience printed the same.
- While other work held the machine's load between 350 and 5,000, two of the crowds' tests got timeouts for answers, and 13 cases on `file://` buckets could not reach their store in time.
- With some 70 tests at once on eight cores, two takeovers were slow enough for producers to be nudged, and one test had not made its 800 TLS connections in 90 s.

## How far the hunt went

| tests | runs of each |
|---|--:|
| new since commit 5d572859, with no tag | 20, of which four had a store of 5 to 60 ms and the race detector |
| older, with no tag | 5 or 6 |
| the crowds and floods, which need most of the processor time | 1 or 2 |
| on emulators | 11 |
| on versitygw | 8 |
| upgrades | 7 |
| deployments | 1 |

Two of the four causes were in older tests and showed within five runs, on cores that were busier than CI's. So the older tests probably have more.
`TestVerifyPassesARunningClusterUntilAPackIsLost` has the least room: it took 52 to 75 s of its 90, which we take for the chores' fixed intervals. Its limit is unchanged.
