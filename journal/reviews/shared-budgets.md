# An independent review of the fixes to shared budgets

It covers [H23](../bugs/h23-one-client-holds-all-memory.md), [H10's slow reader](../bugs/h10-slow-reader.md), [M4](../bugs/m4-fetch-sessions.md), [H14](../bugs/h14-frequent-deletions.md) and [H15](../bugs/h15-no-packs.md).

**Changes to tests.** No existing test, checker or fixture was changed. The expected failures `slow-upload` and `index-roots` each excuse one measurement, and their tests' other checks still fail them.

**Found, shown by a test, and fixed.**

- The parts of a share were too small. On a node of 128 MiB one slow request of 1 MB stopped another, and with 256 MiB one of two slow readers was cut off. See H23.
- A batch without idempotence could be stored past a refused one of its connection, in three ways that full memory or large requests bring about. See [L10](../bugs/l10-past-a-refusal.md).

**Read, and nothing found.**

- Deadlock. Every transfer takes its part, the share and then the memory, in that order. A Fetch that waits for its turn holds none of them, and a slow reader's wait is timed.
- `--memory`. Only one request and one copy can exceed their charge, and not both at once, since they wait for the same part.
- H15's error. A parked append is in no segment, so "not stored" is true of that attempt. A retry of a committed batch is answered before it is parked, and what follows a refused batch is refused too.
  The fault rig's "no packs" excuses no late ack, whether the append waits or is refused.
- H14. A round packs the oldest segments first, so it ends the condition that called for it.

**Read, not tested, and left.**

- A request behind a wide Fetch that awaits its turn no longer ends a long poll before that. Nor is the client's hanging up noticed until then.
- The sign that packs fail lasts until a round of packs ends. So the first round after the trouble refuses appends if it is slow and the tail is full.
- Batches with `acks=0` are lost after 10 s of decompressing, which includes waits for a turn and for the processor.
