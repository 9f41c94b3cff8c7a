# A short cut fails librdkafka's queries for watermarks

**This bug is open, as `dropped-in-a-short-cut`, and no fix was tried.** Nothing is lost. It is a cost of [narrowing `named-while-cut`](named-while-cut.md).

**How it showed.** An independent test of that change cut clients off from one node for 2.5 s, six times, on a real network. Three librdkafka 2.17 clients that watched lag had five calls each fail with `_DESTROY_BROKER`, and then went on.
Commit ed801684 failed none: its calls waited for the cut to end.

**The cause.** A node whose clients' machines stop answering TCP is `deserted` within 1.5 s, and Metadata leaves it out. From release 2.10 librdkafka then destroys that broker, with the requests that wait there.
It sends fetches and commits again by itself, but passes the error of `query_watermark_offsets` on to the application.

| option | |
|---|---|
| Go on listing the node. | That is how it was. librdkafka then keeps it as its coordinator, and [commits took 27.5 s](cut-coordinator.md), or the group lost its sessions. |
| Leave it out only after some seconds. | Every commit of such a group would wait that long, and a longer cut would fail the same calls. |
| List it at an alias. | The client's connection to its coordinator does not follow an alias. |
| **List the bug.** | Chosen. A failed query can be made again. |

**The test** is `TestALibrdkafkaConsumerKeepsABrokerThroughAShortCutFromClients`. It shows the reply, and runs no librdkafka.
