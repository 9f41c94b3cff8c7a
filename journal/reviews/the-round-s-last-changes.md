# An independent review of the round's last changes

Most of these are other reviews' own mends. **It found no harm and no failure by chance, and changed nothing.**

| change | its tests | why |
|---|---|---|
| [A test of deputies waits for the router's round](../bugs/c-a-race-in-a-test-of-deputies.md) | as strict | No virtual time passes in the wait, so the requests are still held when the shard opens. The assertions are the same. |
| [An idle Java producer's connection is half-closed](closing-idle-connections.md) | as strict | Two tests end their pipe at once, since a pipe has no half-close. Their bounds are the same, and a new test has the default wait. |
| kafka-python's stays open | as strict | The case that went tested a change that was undone. Its opposite is asserted, and `late-batch` says what is left. |
| [Idle checks stay out of the store's health](idle-checks.md) | only added | Only "not found" vouches, as of when the check was sent. Checks are bounded in number and time, and end with the lane. |
| [The scripted coordinator resets its connections](killed-while-asked.md) | as strict | The assertions are the same, and it showed the bug in every run. |
| `killed-while-asked` is narrowed | stricter | It only adds conditions to an excuse. |
| [Stand-ins pass over silent nodes](stand-ins.md) | only added | Read only. The last resort is the node itself, which every reply lists. The shared list of brokers is not changed. |

**The history's new entries** go to one function of the checker, whose result only that excuse reads. They are not among a member's tries, so they widen or spoil no other excuse.
The tap copies its entry before it sets the kind, and the recorder drops what comes after its end.

**Runs,** on crowded cores, each both plain and under the race detector: 2,000 of the deputies' test, of each of four tests of the close, and of the scripted coordinator's, and 1,000 of each of three tests of idle checks. None failed.
A tapped member ran 1,000 times against the scripted brokers under the race detector. It always recorded all three new kinds, with no race. This review made no fault run.
