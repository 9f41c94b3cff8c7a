# An independent review: refused packs, a marooned majority, idle nodes and slow spells

## Found

- **A node whose own path to the store is slow by fits kept its work.** Each dip of its latency counted as the store's recovery, and wiped its arrears. [Fixed](../bugs/p2-needless-takeover.md).
- **A frozen node in an outage of over 45 s now costs stock producers up to 30 s more.** [The figures](../bugs/h18-marooned.md#a-majority-that-is-cut-off-together) are recorded as that fix's cost.
  No append failed, no client died, and the same consumers lost their partitions as before. KafkaJS was tried only as a producer.

## Not found

These are from reading.

- No client or peer can make a node call itself stuck. A failed get only starts a trial, and the node's own gets must fail in that. A bad offset makes none fail.
- The maps cannot empty, since a node is unvisited only while a neighbour is not. No lane moves for it. A client that may fetch can have an idle node leave them, until any client asks there.
- A stuck node is excused only for 3 s from when its neighbours can vouch, and only after its own latency was high, or its puts have begun to land again.

## The tests that were changed

| test | verdict |
|---|---|
| `TestAReaderIsSentAwayFromANodeThatAloneCannotGetOldEvents`, replaced by two of parts | **Weaker:** nothing showed that a reader gets away, and neither runs the lines that join the parts. It is back, in `test/e2e`, and fails if the node's verdict is not passed on. |
| `TestANodeThatHasLostTheStoreAndItsPeersListsThemAndHangsUp` | As strict. The changed case asserted the bug, against the test beside it. It still wants the old answer in the first 30 s, and the other cases have one more check. |
| The three expected failures that became plain ones | Stricter. Their timing and workload are the same. |
| The new expected failure for `cut-while-idle` | Narrow: one symptom, and the case that was fixed fails plainly. |
