# A review of KafkaJS's one leader before the raise

An independent review of [that fix](../bugs/l9-kafkajs-one-leader.md#before-the-write-version-is-raised), which passes appends on and serves reads from the store at write version 1.

## Found, and mended

| what went wrong | now | test |
|---|---|---|
| Once a pipelined batch without idempotence was refused, its partition stayed barred on that connection. The node left it open, for the client to go to the owner. A client with one leader never does, so it was refused for good. | The connection ends, as after the raise. | "before the raise the one leader ends a connection on which a partition is barred" (a test since deleted) |
| An earlier build that reads version 2 counted as upgraded. As a one leader it stores its own part of a request and refuses the rest, so KafkaJS repeated that part with no fault. | A heartbeat says whether its build can be one. | "a build that reads the newest version is old if it serves only its own partitions before the raise" (a test since deleted) |
| The node that replaced the last old one named one leader at once. For 30 s the others refused to be that. | They serve as one at once, and name one after 30 s. | "just after the last old node has gone a node serves as the one leader and names the owners" (a test since deleted) |
| Java 2.1 to 2.3, Sarama and kafka-python are told of the owners, but their batches without idempotence were passed on, and so could be late. | From Produce v7 they are refused, as before the fix. | "before the raise no batch that could be late is passed on for a client that knows the owners" (a test since deleted) |
| Beside an old node, kafka-python 2.0 was refused a whole request for one partition that had left. | Only that partition is refused. | "before the raise a client that knows the owners is refused only the partition that has left" (a test since deleted) |

With one new node beside two of such an earlier build, and no fault, an idempotent KafkaJS 2.2.4 producer got OUT_OF_ORDER_SEQUENCE_NUMBER. Once that was mended no send failed, and 3,600 events were each stored once.
The fix's own trial then lost none of 14,172 events under SIGTERM, and none of 12,864 under SIGKILL. The latter stored 20 twice, all without idempotence. Each was one run.

A client with the versions of Kafka 2.0 asks for Metadata just as KafkaJS does, so it has one leader, and its batches must be passed on. Older versions of Produce do not rule that out.
Those clients can meet `late-batch` before the raise. That is the lesser harm: it takes a delay and no idempotence, and loses nothing.

## Not found

- Release 0.1 ends the TLS handshake of a service that it does not know, so it is sent no append or deletion. It does not read a heartbeat's `Build`.
- Only an owner acknowledges. A read from the store is held to the same age, and a lookup to the same confirmation, as for a lane with no owner.
- At write version 2 each new condition comes to the old one.

## Changes to tests

The expected failure kept its body and its one symptom, and its old name is now a plain test. The mutant quotes the new line. The fakes gained `Fit`. All are as strict.
The Kafka fake forwarded at any write version, which hid the first fault above. Two of the fix's own tests now send KafkaJS's batch where they name KafkaJS, with the same assertions.
The tests of the fix, and those above, fail when the line that each is about is undone.

## Whether a fix is left

Both proofs hold. No new code is on the path between old nodes, and the two histories of an unkeyed event are alike to every node.
For the minutes in which a client keeps its old map, a new id for the one leader might turn some losses into duplicates. It would not end either. It has since been [tried, and failed](../bugs/l9-kafkajs-one-leader.md#a-fresh-id-for-the-one-leader-was-tried-and-failed).

A second independent review read this one's changes to three tests, the fake backend and a mutant, and found each as strict. By their source, earlier builds skip the heartbeat's new hint.

## A third review, with real nodes

An independent review tried to break the five mends, and found no fault in them. It ran 48 producers of KafkaJS 2.2.4 against three nodes at write version 1, on a bucket that release 0.1 had made.
No send failed, and no event was lost or stored twice:

| each node in turn was | producers | acknowledged events |
|---|---|--:|
| killed and restarted | idempotent | 70,524 |
| frozen for 4 s | idempotent | 77,376 |
| stopped and restarted, in four runs, one with a zone for each node | without idempotence, and with up to four sends at once | about 107,000 a run |

By reading: a batch that is too short for a header is not looked into, and at write version 2 no new condition holds. A node that has just started takes the others for new until it has read their heartbeats,
so for about a round trip to the store it may name one leader beside an old node. That is within `kafkajs-before-upgrade`. The review ran no old node beside new ones, and no other client.
