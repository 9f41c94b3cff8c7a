# A consumer that outlived a recovery skipped new events

**Found by** the first review of `recover`, and listed as open from then on.

**How it showed.** A consumer had read to offset 100. The copy ended at 50, and the new cluster gave offsets 50 to 199 to new events. The consumer went on at 100, with no error.

**Cause.** One offset had two events, and a fetch need not say which cluster its offset is of.

| option | |
|---|---|
| New topic ids, and leader epochs 100,000 higher | Both are done. They stop or turn back a client that states either. One that is started at an offset from its own database states neither. |
| Refuse fetches past the cut until the operator allows them | A new consumer that reads on is in the same place, and so is an old one that comes back a day later. |
| A hole in the offsets | Every reader would have to learn of holes, and a consumer could not reach an end that no record has. |
| **A spacer, as `import` has, up to an offset that the old cluster cannot have reached** | Chosen. It needs nothing of the client, and nothing new of the format. |

The old cluster is taken to have given a partition up to a million offsets a second, for `--max-lag`, beyond the last that is known. The sum is rounded up to a billion. With `--max-lag 0` the end is known, and only a partition that is cut jumps.

**Cost.** Offsets are dense and each holds one event for ever, and after a loss only one of those can stay true. The jump is the one that shows. Lag by offsets is a billion until a group commits past it,
and a script that waits for an *event* at the last offset waits for the next one, as in a topic with transactions. Our own end-to-end audit did so. `--reuse-offsets` is for those who would rather move their consumers.

**What is left.** A topic that was lost with the catalog's end, and is made again, begins at 0, as any remade topic does.

**Tests.** `TestALaggingCopyBecomesANewClusterThatLateObjectsDoNotChange` reads from a lost offset. The simulator checks that no lost offset is past the new end. `TestNewEventsBeginPastEveryOffsetThatMayBeLost`, and `TestAClientThatOutlivesADisaster` with `-disaster`.
