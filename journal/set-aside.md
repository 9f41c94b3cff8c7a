# The work that was set aside

After 5b3c11be came three submissions of features and speed work. CI refused each, for other tests that failed by chance. We then turned to correctness alone, and kept only their fixes.

**Commit 7c342519 has that whole tree, and c8f59703 set it aside. It has since been brought back,** and this entry is the account that was kept meanwhile. Only the tree was recovered, so the commits that these entries name, such as 43e70ee83 and f73ea2f23, do not exist here.
Its entries are back among the others. They call that tree release 0.2, though 0.2.0 was made later, from another.

## What it holds

| | entries |
|---|---|
| Doors, which get stock clients past a frozen node | [doors](doors.md), [the relay](door-relay.md), [measured](doors-measured.md), [reviewed](doors-reviewed.md), [at full size](doors-at-full-size.md), [Kestrel's load](kestrel-through-doors.md) |
| Overload and memory | [one queue](one-queue.md), [the throttle](throttle-by-backlog.md), [wide lanes](wide-lanes.md), [a throttling store](throttling-store.md), [replays](replays-under-a-throttle.md), [after an outage](memory-after-an-outage.md), [cold lanes](one-cold-reader.md) |
| Speed and size | [the hot path](hot-path.md), [fewer wakings](fewer-wakings.md), [copies of puts](copies-of-puts.md), [sizing](one-sizing-rule.md), [lookouts](lookouts.md), [a review](reviews/copies-and-the-one-queue.md) |
| Features, some in a format 3 that was never released | [recover](recover.md) and [its review](reviews/recover.md), [import](import.md), [undelete](undelete.md), [quotas](quotas.md), [OAuth](oauth.md), [the audit log](audit.md), [other clouds](clouds.md) |
| A release 0.2.0, and a shorter manual | [release](release.md), [its figures](earlier-figures/first-candidate.md), [its changes](changes-in-0.2.md), [its check](reviews/check-of-0.2.md), [figures cut from the manual](earlier-figures) |
| The rest | Additions to older entries, which are now back in those entries |

## What it measured

Medians of three, with an outside rig at a twentieth of the design load:

| | that tree | 7108f58 |
|---|--:|--:|
| ack p99 while nodes fail | 0.46 s through doors, 19 s directly | 19 s |
| quiet ack p50 / p99, ms | 94 / 168 | 129 / 173 |
| events a core-second, without the doors' 3.3 cores | 12,400 | 13,700 |

The p99 of `swarm` got worse, from about 178 ms to 230-340, and that of `fan-out` from about 220 to 239-315. A run at the full design load lost nothing, and missed its targets of time.

## Its fixes that were taken

Each one's test failed on 5b3c11be's code before the fix was ported. [The list of bugs](bugs/README.md) also has those that came with other fixes.

| bug | |
|---|---|
| [deleted-events-at-a-replica](bugs/deleted-events-at-a-replica.md) | a wrong answer |
| [many-cold-readers](bugs/many-cold-readers.md), [slow-to-leave-the-maps](bugs/slow-to-leave-the-maps.md), [storeless-alias](bugs/storeless-alias.md), [lane-for-a-slow-newcomer](bugs/lane-for-a-slow-newcomer.md), [stopped-while-taking](bugs/stopped-while-taking.md) | stalls, most of which had failed a fault run or a seed |
| [behind-a-heartbeat](bugs/behind-a-heartbeat.md), [held-for-an-owner](bugs/held-for-an-owner.md) | narrowed, and still open |
| [memory-after-an-outage](bugs/memory-after-an-outage.md), [starved-replays](bugs/starved-replays.md), [expiry-backlog](bugs/expiry-backlog.md) | memory and old data |
| [wide-cold-start](bugs/wide-cold-start.md), [index-roots](bugs/m3-index-roots.md#encoded-roots) | the memory of wide lanes; the second is only narrowed |

## Its fixes that were not taken

| | why |
|---|---|
| Accepting an abort after the coordinator's pause | It widened a wrong answer: the abort of a committed transaction. |
| Three excuses in the test of Quix Streams | They eased the test. |
| Room for replicas, for `index-roots`; narrowed lanes, for a throttling store; one queue, for `overload` | They rest on the new ledger of memory and the new budget of puts. They are the first thing to try for those bugs. |

## Its bugs

It has those of 5b3c11be that are not named above, and these of its own. All but the last three have files in its test/known/bugs.

- A recovery can make a consumer skip events (`outlives-a-recovery`), or miss an old pack (`recovered-without-a-pack`).
- An abort of a committed transaction is accepted after a freeze too (`abort-of-a-commit`).
- Four stalls behind doors, and `busy-partitions`.
- [A commit that makes way can land after the next](bugs/refused-commit-lands.md).
- A door that is past its limit of connections can fail appends.
- Small new clusters begin with half their lanes, and probably meet `late-batch` sooner.
