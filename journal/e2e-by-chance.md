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

## No faults

- `dev ended without saying "Stopped"` follows any failure that uses up a test's patience, since the end of its context kills `dev`. A test with 8 s of patience printed the same.
- While other work held the machine's load between 350 and 5,000, two of the crowds' tests got timeouts for answers, and 13 cases on `file://` buckets could not reach their store in time.
