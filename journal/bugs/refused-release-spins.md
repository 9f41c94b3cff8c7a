# A release that the lane refused was repeated without pause

One of about a thousand runs in [virtual time](../virtual-time.md) never ended. Its clock stood still, and its stacks showed one goroutine in `Node.move`, with every watcher of that node's view ready to run.

`move` paused after each failure but `ErrNotOwner`, which it took to mean that the ownership was about to end. It waited for the next view instead. But a release marks its lane as moving and then as not moving,
and so makes the next view itself. A lane that answers `ErrNotOwner` while its epoch goes on, as during a hand-over, kept the loop turning for as long as the view asked it to shed load.
That the error was this one follows by elimination: a success is logged, and any other failure sleeps. The run does not show why the lane refused.

In real time the loop ends when the refusal does, so no test of processes noticed. Until then it takes a core, and wakes all that watches the view twice a turn. No data was at risk.

| option | |
|---|---|
| Stop moving for good after `ErrNotOwner`. | That is right only if every such answer is final, which nothing enforces. |
| Do not mark the lane as moving until its cargo is frozen. | It removes this source of views, and leaves the loop for the next. |
| **Pause after every failure.** | Chosen. It deletes the special case. The pause ends with the ownership, so it delays no hand-over. |

In `TestAMoveThatTheLaneRefusesIsNotRepeatedAtOnce` the second attempt came after 2 µs without the fix.
