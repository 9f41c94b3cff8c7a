# A deletion that the network had held took later events

**Who found it.** An independent test of the core, with librdkafka's admin client and a relay.

**How it showed.** A DeleteRecords of everything timed out, and the operator did it again. Producers went on. The relay then delivered the first request, and their events were gone.
A DeleteTopics did the same to a topic that had been made again.

**The cause.** A request's timeout ran from when it reached the node's machine. Only commits were judged by the age of their connection.

**The fix.** A change is refused if another connection has made one to the same thing since its own was opened. The node resets the connection, as it does after a pause.

| request | what puts it in doubt | who remembers |
|---|---|---|
| DeleteTopics, and DeleteRecords of any offset | a deletion of a topic of that name | each node |
| settings, users, ACLs and quotas | a change to the same one | each node |
| DeleteRecords of everything | any DeleteRecords in that partition | its owner |
| DeleteGroups and OffsetDelete | either, in that group | its coordinator |

Java and franz-go try again after a reset. So their DeleteRecords of everything, DeleteGroups and OffsetDelete are also refused on any connection that is older than the request's timeout, or than 30 s if it states none.

| considered | why not |
|---|---|
| That last rule for all clients | It is the only whole cure. But librdkafka's, kafka-python's and kafka-go's admin clients do not retry, so every such deletion on a connection that they had kept would fail. |
| Doubt a deletion of anything that is newer than its connection | To connect, produce and then delete is plain use, with the same result. |
| Delete only what was there when the connection was opened | It would report success and leave events. |
| Send the first byte of the answer, and see whether the client's kernel resets | A proxy acknowledges it, and it costs a round trip that nothing else waits for. Not built. |

**The cost.** A tool that keeps a connection open is reset once if another has changed the same thing since. One that does not retry reports an error. A request for several things may have been done in part by then.

**The tests** are in `test/virtual/delayed_deletions_test.go`.

**What is left** is `delayed-deletion`: another client's deletion that nobody did again, or whose owner or coordinator has changed since. Each memory holds the last 8,192 things at least.
A change to the catalog is spared if its connection is under a second old, since its node may only just have heard of an earlier one.
