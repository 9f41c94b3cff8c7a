# An independent review of the fixes for stranded clients

It covered H17, H18, H20 and N4, and the expected failures for H19, H29 and N3.

## Found

| where | what | what was done |
|---|---|---|
| [H18](../bugs/h18-marooned.md) | A node whose peers had died listed them, and hung up after Metadata, once the store had been silent for half a second, even to puts alone. That is when the last node must serve readers. The fault rig deals such episodes, and a client that then asks a frozen node waits for its own timeout. | It acts only when it is in doubt, and so refuses appends, fetches and commits anyway. |
| H18 | A majority that is cut off together still keeps its clients. | The expected failure `marooned-majority`. |
| [N4](../bugs/n4-transactions-first.md) | If the first slot landed between a request's two looks at the catalog, FindCoordinator crashed the node on a nil error, and ApiVersions could lack `transaction.version`. A raise of the write version could crash it in the same way. | The looks are in the other order, and the version is read once. |
| [H20](../bugs/h20-replaced-nodes.md) | The promise that everything resumes had been narrowed. | Its wording is back, and the rest is the expected failure `replaced-in-silence`. |

Not proved: with `--bootstrap`, Java's admin client asks one node twice, and may then list its transactions twice.

## Not found

These were read, and not tried. A hang-up after Metadata waits for the appends that have started, and starts no more, so it can cause no false ack. H17's hint names the node that the producer is at, so it moves nothing.
A cluster whose first slot was written by release 0.1 refuses transactions as before.

## Changes to tests

| test | verdict |
|---|---|
| The fake backend's `storeless` switch | As strict: it is off in every older test. |
| Java's expected workarounds gain `ListBootstrap` | As strict: the set is still compared whole. |
| `growth-in-rebalance` | It let any other state of the group pass. It now wants Stable. |
| `owner-without-packs`, `cut-while-idle`, `queued-dials` | Each excuses one symptom. |

The review also wrote the expected failures for what is left of [S2](../bugs/s2-stale-policy.md), [S6](../bugs/s6-guessing.md), [L7](../bugs/l7-late-changes.md) and [M2](../bugs/m2-groups-memory.md).
