# An independent review of the fixes for L6 to L8 and L12 to L14

**Found, and fixed.** The barrier makes a change wait for earlier requests, and a change is bound to the catalog only when its turn comes. So its timeout is all that
protects against a client that gives up and keeps the connection. That wait was counted only for the next request in line, and only if it stated a timeout.
A DeleteTopics behind two requests, and a setting, an ACL, DeleteGroups or OffsetDelete behind one, could be made any time later. See [L7](../bugs/l7-late-changes.md).

**Still so.** A queue of requests that each take under a second is not counted. To count it would refuse a tool that merely keeps its connection busy.
A DeleteTopics or DeleteRecords behind a poll that is longer than its timeout gets an error and has to be sent again, where Kafka would carry it out.

**Read, and nothing found.**

- Deadlock at the barrier. Nothing that it waits for needs a later request: polls and appends have deadlines, and a JoinGroup ends with its rebalance. A stop wakes the reader.
- Late deletions through a member, which pins the end and then checks its permit, and through a deputy, whose request lives for a second.
- L12's refusal. It is of commits alone, clients retry it, and it ends with the next read of the catalog. A build that does not know `ByName` ignores it.

**Run.** The earlier review's tests of transactions, with franz-go and librdkafka through kills and freezes, and its tests of order on a connection.

**Changes to tests.**

| the change | verdict |
|---|---|
| `ByName` in the list of fields that cross the hop | As strict: the list is still compared whole. |
| `Bind` in the fake backend, and two fields in the groups' rig | As strict: they do nothing unless a test sets them. |
| The earlier review's test of L13, with the first member's automatic commits off | As strict: the same fault, timing and assertions, and it fails on the old code. It only keeps events for the second member to read. In both forms, only the classic protocol was seen to fail. |
