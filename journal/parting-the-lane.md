# Parting the lane, and running its decisions in the simulator

**The problem.** A review found six things in `internal/log/lane`, which by then had 6,946 lines without its tests, and an `Owner` with
23 fields. The protocol was small, but nobody could find its edges. The simulator had its own copy of the lane's step, without the
budget, and its own confirm-then-answer. It never ran a lookup, a seek, DeleteRecords or a relay.

## What is where

| package | lines | |
|---|--:|---|
| `chain` | 1,341 | the protocol. It reaches only `store` and `format` |
| `producers` | 675 | tables, verdicts, spills and the search |
| `fold` | 1,171 | the state, checkpoints and mirrors |
| `chores` | 1,168 | |
| `budget` | 107 | |
| `lane` | 1,677 | what goes into a segment, the step, reads and lookups |
| `tail` | 276 | not pure |
| `laneio` | 1,307 | not pure: locks, timers and goroutines |

- **`chain` calls its content, and does not hold it.** `Content` has five methods, `Fold` and `Loader` two each. A type parameter for
  the fold would have saved three type assertions in `fold`, and put itself into every signature of the package that is meant to be read first.
- **The shell left, and the name stayed with the pure part.** `kafka` names `lane.Append`, `lane.Read` and the errors everywhere.
  So with `store`, whose S3 client and driver are now `storeio`.
- **An outcome's waiter is an interface**, which an `*Append` and a function both satisfy without an allocation.
- **Most story tests stayed in `lane`.** Each takes a lane through owners, chores and checkpoints. `chain` has one of its own, whose content is a list of words.

`test/layers` reads the source of every package that a pure one reaches. It excuses four files by name: `format` draws nonces, which pure
code may not ask for; the producers' index has a random seed; `batch` decompresses; and `archive` still has the cold reader, with
its timers, beside the index. `chain` reaches only the first. `cluster`, `group` and `catalog` have cores and shells in one
package, and are not checked.

## That nothing changed

The traces of seeds 1 to 300 had the same hashes before and after the move, without their first line. With it all 300 differed, which
looked bad for a minute: it prints the limits, and those had gained a pair of braces.

`go test ./internal/log/laneio -run '^$' -bench Append -benchtime 2000000x -cpu 1`, seven times each in turn, on a busy machine:

| | ns an append, median | range | bytes | allocations |
|---|--:|--:|--:|--:|
| before | 739 | 696 to 752 | 327 | 0 |
| after | 715 | 686 to 727 | 320 | 0 |

## The simulator

It now runs `lane.Stepper`, `LookUp`, `ConfirmOutOfRange`, `DeleteRecords`, `Owner.Read` and `Excerpt`, and the relay's `Copies`, `Supply`,
`Steering` and wire format. Every seed is therefore a new run. Its earlier checks remain, and it has new ones for seeks, ends of epochs,
ranges, and how late a relay may be.

- Half of the seeds have a budget, and it counts only urgent requests. Simulated chores are far busier than real ones, and would keep it in debt.
- A relay's poll used to list its partitions in map order, so that a full answer did not always leave out the same ones. It now begins
  somewhere else in a sorted list each time.
- A relay's lateness is judged against what its own owner had acknowledged, and not in seeds with bad clocks. A zombie can feed a relay
  until its next probe, and the bound is kept by the relay's clock.
- The code that had never been simulated broke no promise in the first 3,000 seeds. One of 600 with a raise failed, because the last node waited
  for a mirror that another simulated reader held. That same run passes with "sim: the last node reads from a cold mirror of its own".

The new runs also met two older defects:

- **A producer could wait for ever.** Its old retry was searched for in the log for 2 to 3 s, its spill was rewritten meanwhile, and the owner began again,
  with the search. A recall's answer now outlasts a rewrite of its spill.
- **A follower fell back on a zombie's checkpoint**, whose segments had been collected, and reported damage. It now falls back only on one of the newest two.

It still does not run `laneio.Mirrors.Read`, which decides by the age of a look whether a reader waits or is sent elsewhere, nor the chores' schedule.
