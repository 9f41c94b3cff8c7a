# Joining the two trees

After 5b3c11be there were two lines of work. Commit 7c342519 had doors, one queue for overload, copies of puts, `recover`, `import`, undelete, quotas, the audit log, OAuth and two more clouds, and CI had refused it three times.
Commit 5d572859 had 398 commits of fixes, and none of that. Users needed both.

## How

| option | |
|---|---|
| Port the features onto the fixes, one at a time | Not tried. Only the older tree's last state was kept, so there were no commits to port, and its features share the ledger of memory and the budget of puts. |
| Replay the 398 fixes onto the older tree | Not tried. Each conflict would be met many times, and none of the commits between would build. |
| **Revert c8f59703, which had set the work aside** | Chosen. It conflicted in 162 files and 294 places. |

The conflicts were divided by feature and resolved side by side, with the common base shown. The compiler reports one package at a time, which would have made the rest a queue.
So we type-checked all packages at once with `go/packages`, which goes on past errors in imports and takes two seconds. The tree built a quarter of an hour after the revert.

Where both sides had a check, the stricter was to stay. One looser check slipped in with no conflict: the fault rig restarted a librdkafka scanner that dialled only dead addresses. It has [since been taken out](bugs/stays-at-old-addresses.md#librdkafka).
The test of Quix Streams is that of 5d572859, and `abort-of-a-commit` and `refused-commit-lands` did not come back.
In `chain/pace.go` a pulse comes before narrowing, since watchers count on the pulse.

**The conflicts were the easy part.** The worst faults were in files that merged cleanly, where a feature had never met a later fix: `recover` dated markers that no longer have a timestamp, and held markers knew a client by an address that is a door's.
[The list of bugs](bugs/README.md) has each. Independent tests of the result found more, in [transactions and commits](reviews/transactions-and-commits-after-the-join.md) and in [the features](reviews/features-after-the-join.md).

## What the first whole run of CI found

It was of bd24b882, on 28 cores. All four fault runs passed, as did the suites of clients and applications.

| target | cause |
|---|---|
| `race` | A race in the rig of a new test of `archive`. It did not show again, with the cure or without, so the cure rests on the detector's report. |
| `race-e2e` | Two doors could not open, since ports 29500 and 30500 were taken. No file of the project names those, and they were in the ranges of other clusters that we ran beside CI. |
| `sim` | [A check of floods](bugs/idle-after-a-flood.md) that was wrong, at seed 44. |
| `mutants` | One mutant of transactions no longer compiled. |

The next run, of e7899b5f on 32 cores, passed all 22 targets in 48 minutes. In it `race-virtual` took 11 of the 15 minutes after which Go calls the package hung, since it now has the tests of both trees. That became 22; no test's own limit changed.

Before the first, `chaos-doors` had failed once on four cores that it shared with a compiler: nodes took 4 s to start, and clients timed out. It passed on those cores with less beside it, and on eight of its own.

## Outside tests of the result

All 17 black-box cases that had shown faults of the two trees pass. Of 44 older ones, on transactions, dead members and order without idempotence, 37 passed and one was void. One failure is `timed-out-and-fenced`, and five are `late-batch`.

**One of those five passes on 5d572859,** twice in two runs, and failed three times in three on the joined tree. Its producers have no idempotence, and each node sees them at another address, which is a listed case of `late-batch`.
On 5d572859 none of the 36 was ever sent to a second node, so nothing could be reordered. On the joined tree 16 or 17 were, and each had its late batch stored behind a later one.
So a small new cluster meets that bug sooner than it did. The likely cause is that it now begins with half its lanes, and so with crews. That was not confirmed.

## What it measured

An outside rig ran 2,000 stock franz-go producers, 30,000 events of 1 KB a second and twelve groups, on a store of 30 to 150 ms and an AMD EPYC virtual machine of 32 cores.
Each table is three runs of bd24b882 in turn with three of 5d572859, on a machine of its own. Every one of those runs kept every promise. A run with * is void, since the rig itself was late on a busy host.

Four nodes and no failures, over 20 s:

| | ack p50, ms | ack p99, ms | events a core-second, in the nodes |
|---|---|---|---|
| 5d572859 | 138*, 129, 130 | 191*, 175, 175 | 10,100*, 12,400, 12,200 |
| joined, directly | 97, 94, 95 | 175, 170, 168 | 11,600, 12,200, 12,000 |
| joined, through doors | 101, 97, 95 | 181, 168, 170 | 11,100, 11,600, 11,700 |

Six nodes, of which one is killed, one frozen, one stopped and one cut off. The p99 is over all 80 s.

| | ack p99, ms | longest ack, s | events a core-second |
|---|---|---|---|
| 5d572859 | 957*, 617, 712 | 13*, 21, 21 | 8,400*, 9,600, 10,200 |
| joined, directly | 671, 602, 681 | 21, 11, 21 | 10,200, 10,100, 10,400 |

| | ack p99, ms | longest gap between acks, s | events a core-second |
|---|---|---|---|
| 5d572859 | 906*, 648, 712 | 1.4*, 1.5, 1.4 | 9,400*, 10,100, 9,900 |
| joined, through doors | 321, 361, 376 | 1.1, 1.2, 1.3 | 10,800, 11,400, 10,900 |

So direct clients keep what 5d572859 gave them, which 7c342519 lacked, and doors halve the p99 again. The doors took 3.1 to 3.3 cores more, which is more than the nodes took.
The longest single ack was not kept from the runs through doors.

The project's own loads ran as `make bench WORKLOAD=... SET=duration=20s`, with e7899b5f and 5d572859 in turn. In the runs with *, the machine's processors waited over 360 s in all for the host's; in the others, 11 s at most.

| workload | | ack p50, ms | ack p99, ms | events a core-second |
|---|---|---|---|---|
| `swarm` | 5d572859 | 379*, 139*, 135 | 1,452*, 184*, 179 | 16,200*, 17,500*, 19,600 |
| | joined | 131*, 111, 127 | 802*, 207, 384 | 16,700*, 20,600, 18,400 |
| `fan-out` | 5d572859 | 178*, 182*, 174 | 253*, 349*, 235 | 24,400*, 23,900*, 26,500 |
| | joined | 178*, 172, 172 | 306*, 334, 264 | 25,100*, 28,900, 28,200 |
| `kestrel-rate` | 5d572859 | 5,157*, 183*, 182 | appends failed*, 410*, 287 | 56,900*, 98,500*, 94,900 |
| | joined | 199*, 182, 181 | 352*, 280, 286 | 86,400*, 96,600, 93,300 |

Only one run of 5d572859 had a quiet host, so this is weak. It agrees with 7c342519's figures, though: **the p99 of `swarm` and `fan-out` is worse than on 5d572859.** The cause has not been traced.

Six runs of the quiet load on a store of 3 to 9 ms were all void, on a busy host.

**Not measured on the joined tree:** a flood, a store that throttles, a fast store, and the outside rig's eight workloads of faults.
