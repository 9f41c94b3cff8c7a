# An independent review of the new epoch after librdkafka's abort

It tried to break [that fix](../bugs/gap-after-an-abort.md), and found no defect.

**From librdkafka's source,** which is the same here in 2.0.0 and 2.15.0:
- The application gets no error. The abort is fatal only if a successor has the id, or a right has been revoked.
- A commit's answer is never changed.
- A repeated InitProducerId, after a lost answer or a takeover, fences nobody. Nor does the change of id after the last epoch, which was not run.
- Late batches are refused both before and after the new epoch.

**What was run.** `TestALoopCopiesExactlyOnce` for 2.16.1 and 2.0.2 had exact counts. The client tests that abort passed for both, and the new one passed 8 runs of 8.

**One more cost.** An abort now makes two requests of its coordinator, so a frozen one has two chances to hold it up. In one run the second waited out the client's 60 s.

**The changed tests** are as strict.
