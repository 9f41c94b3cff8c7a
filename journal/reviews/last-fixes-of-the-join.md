# A second reading of three late fixes, and of leads behind doors

By reading only, and by someone who had not written them. No fault was found that loses or repeats an event.

| what | verdict |
|---|---|
| 6f14b66e, a non-member's retry of a commit | Sound, at the cost that [its test's report](transactions-and-commits-after-the-join.md) gives. The 2 s count up to the retry's arrival, so its wait for the audit log adds to the time in which it can be given up and replaced. A close that is seen still refuses it. |
| cc918472, an import's follower after the cutover | Sound: a topic that is still locked after the source was read shows that the reading is from before the cutover. A topic for which the target gives no settings counts as locked. |
| 15125ff1, heartbeats from before a recovery | Sound, since the epochs of recoveries only rise. A build without the tag would be passed over in a recovered cluster, and no release that can recover lacks it. |
| `log/order/door.go` | It does what [its entry](../bugs/late-batch-behind-doors.md) says. |

**Left as they are.**

- A follower can still write commits that it read before the cutover just after the cutover has written newer ones. That takes a group that was still committing in the source, and its events are read again.
- `several` is never unset while the owner remembers the client, and is handed on in a legacy. One producer can set it too, if an old connection's batch is taken after a newer connection to the same broker has been in use. That name then has only the older rules.
