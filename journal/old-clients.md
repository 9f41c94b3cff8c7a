# Old releases of clients

## The problem

An independent review lost an acknowledged event with franz-go 1.18.1, 1.20.7 and 1.21.7. Our tests had only 1.22.4, which does not show it. Java had four releases, and the others one each.

## Which releases

| client | added | why that one |
|---|---|---|
| franz-go | 1.18.1 | The oldest in the review. 1.20.7 and 1.21.7 run only in the test below, since it is their reading of errors that differs. |
| librdkafka | 2.0.2 | Debian 12's, and the oldest `confluent-kafka` that is built for its Python. 1.9 would have to be compiled. |
| Sarama | 1.38.1 | The last under Shopify's name, where programs that never changed their imports have stayed. |

They run every test that all clients run, with the same drivers. We weighed a short list of tests for them, but each costs only about three minutes of one cluster,
and a dozen clusters run at once. The exception is Sarama on 512 partitions, which takes minutes a test, so the old one gets 24.

## What they showed

`TestAProducerThatGivesUpAndGoesOnGetsNoFalseAck` makes puts take 6 s for 12 s, under an application that waits about 5 s for each event. Before the fix, the three old
franz-go releases each had an event acknowledged at another's offset, and so had KafkaJS with one retry, which nobody had suspected. After it, none has.

Three faults are the clients' own, and no node is in a position to prevent them. [The compatibility page](../docs/compatibility.md#clients) lists them.

| client | what it does | in the tests |
|---|---|---|
| franz-go 1.18.1 | One refused connection to its coordinator ends its session, and it dials the same node until its next Metadata. It failed 4 of 6 runs in which the coordinator was killed. | That one error is excused, for that release. It must still read and commit everything. |
| Sarama 1.38.1 | With idempotence, a retry fails an assertion of its own, or never ends. It failed all 3 runs in which a node was killed. | It runs without idempotence. At first that was only there, but it failed the same way after a pause, one run in five. |
| `kafka-python` 3.0.12 | When a sent batch expires it drops its producer id, but stays in a state in which it never asks for another. | It keeps its stock two minutes, so it does not give up. |

**What is left.** Java 2.0.1 with `retries=1` leaves a gap in its sequences when it gives up, and relies on OUT_OF_ORDER_SEQUENCE_NUMBER to start afresh. A node called a gap
true only after the client had insisted on one batch for 5 s, which that producer never does, so its later events all failed. A gap now keeps its age when the client moves on to a later batch.
