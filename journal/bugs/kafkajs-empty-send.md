# KafkaJS was told that sends and commits succeeded, and nothing was stored

**How it showed.** In an independent test of clients, 36 transactional producers of KafkaJS 2.2.4 made sends that overlapped, while nodes were restarted in turn.
Some got into a state in which every `send()` resolved with no offsets, and every `commit()` resolved.

| confirmed events that were lost | before, in two runs | now, in one |
|---|---|---|
| SIGTERM | 122 of 3,400, and 316 of 3,690 | 0 of 10,770 |
| SIGKILL | 387 of 3,305, and 270 of 2,945 | 0 of 9,020 |

**The cause** is a race in the client, which closed connections and [one leader](l9-kafkajs-one-leader.md) make likelier. If its seed's connection closes while it awaits Metadata, another node's object becomes the seed, and is given the old seed's id.
Once that node leads, the client finds no partitions under that id, and sends it a Produce with no topics. The node answered with success.

**The fix.** A reply with no partitions has no place for an error, so a node closes the connection of what may be KafkaJS instead, and logs why. Other clients' empty requests are answered as before, since they stand for no events.
We did not try to heal the client. By its source, that would take leaving the broker out of one Metadata reply, or giving it a new rack, and [new racks have done harm before](l9-kafkajs-one-leader.md#a-fresh-id-for-the-one-leader-was-tried-and-failed).

**The test.** `TestAProduceWithNoBatchesIsNoSuccessForKafkaJS` fails without it.

**The cost.** Such a producer fails its sends, once their retries are used up, and the application must make a new one. Each run above had about 21 such failures, for any cause.
By the source, a send can also have an empty request beside a real one, which the client may then repeat. No event was stored twice in those runs. With `acks=0` the client hears of nothing.
