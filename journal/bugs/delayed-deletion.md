# A deletion that the network had held took later events

**Who found it.** An independent test of the core, with librdkafka's admin client and a relay.

**How it showed.** A DeleteRecords of everything timed out, and the operator did it again. Producers went on. The relay then delivered the first request, with its close a second later, and their events were gone.
A DeleteTopics did the same to a topic that had been made again.

**The cause.** A request's timeout ran from when it reached the node's machine. Only commits were judged by the age of their connection.

**The fix.** DeleteRecords of everything, DeleteTopics by name, DeleteGroups and OffsetDelete take whatever they find. One is in doubt if its connection is older than its timeout, or than 30 s. That is judged before any of it is done.

- Java and franz-go get a reset, and try again on a new connection. That is proof. DeleteTopics is left out, and waits as below: a test that deletes thousands by franz-go's `Broker.Request`, which does not retry, failed at the reset.
- Other clients would fail. Their request waits 1.5 s, and is dropped if its close has come by then. **That is no proof,** and only covers a close that follows in a later packet, or from a slow proxy.

## The first fix, which was taken out

It remembered when each topic's name, setting, user, ACL, quota, partition and group was last changed, and by which connection. A change from an older connection got a reset. That needs no time, and passed the scripts.
An independent test broke it within minutes, with no fault:

- An admin client that stays open failed whenever another had changed the same thing. librdkafka, kafka-python and aiokafka do not retry.
- One client was enough, since it has a connection to each node. I had taken a connection for a client.
- The doubt came item by item, so Java repeated a request that was half done, and was told that a topic which it had just deleted did not exist.

A held request and a kept connection's new one are the same bytes after the same history, so no memory can tell them apart.

| also considered | why not |
|---|---|
| Delete only what was there when the connection was opened | To connect, produce and then delete is plain use. It would report success and leave events. |
| Send the first byte of the answer, and see whether the client's kernel resets | It is proof without a proxy, but a door or any relay acknowledges the byte. Not built, and left to try. |
| Reset Java's and franz-go's changes of settings, users and ACLs by the same rule | It should work. There was no time to show that no plain use fails. Left to try. |

**The cost.** On a connection that has been kept open, such a deletion costs Java and franz-go a new connection, and fails if their retries are off. It costs other clients 1.5 s, at most once in each timeout.

**The tests** are in `test/virtual/delayed_deletions_test.go`. What is left is `delayed-deletion`.
