# What stock clients assume

Clients and tools take four things for granted that we refused: topics that appear on first use, `LogAppendTime`, a topic's
`compression.type`, and answers about reassignments. The first three need write version 2, because release 0.1 would take such a catalog for damaged.

## First use

Kafka answers Metadata at once with an error, and creates the topic afterwards. Here that takes several round trips to the store, and Sarama
by default gives up after 750 ms. So a request waits up to 2 s, and is answered with the topic. For a storm, a node makes one attempt for each name, for 256 names
at most, and lets 256 requests wait. The others get LEADER_NOT_AVAILABLE as soon as the catalog has been read, which they share.
In `TestAStormOfFirstUsesCostsOneCatalogSlot`, 1,200 requests at three nodes make one slot.

The two settings are in the catalog and not in flags, so that nodes cannot disagree. The plan reads them, so no topic lands after the slot that turns creation off.
First use stops at 90% of the cluster's partitions, which leaves room to act if a client makes up names.

## The time of an append

| who stamps | |
|---|---|
| the node that takes the batch | Simple, but times would go backwards in a partition whenever two nodes forward to it, by up to the 3 s that a batch is held. |
| **the owner** | Times rise with offsets. The first node only sets the attribute, and the owner sets the time in its one copy. |

Kafka gives a retry its original's time, which it keeps in the producer's entry. That would be 40 more bytes in each of ours, in every topic. So the node that
answers reads the original back from the log, for 1 s at most.

A batch was known from its namesakes by its greatest timestamp, which stamping replaces. Now the first timestamp counts too, and alone if either is stamped.
A stamped batch's own times say nothing of where it is, so a search for an old retry goes by sequences alone. That is cheap for a producer that the
partition knows. After a spill is lost, an unknown producer costs a read of the whole partition, which we prefer to storing a retry twice.

## Recompressing

The node that takes a batch does it, so a crew shares the work. Records stream from one codec to the other in a turn of the kind that validation takes.
The header stays, so retries are known as before. The copy counts as memory for requests: 64 batches of zeros that each inflate to 1 MB
are stored in part by a node with 8 MiB for those, and the rest get a retriable error.

## Refusing transactions

We sent TRANSACTIONAL_ID_AUTHORIZATION_FAILED, because every client gives up on it. It also sent users to look at their ACLs. With UNSUPPORTED_VERSION:

| client | what its user sees |
|---|---|
| Java 2.8 to 4.4 | "unexpected error: transactions are not supported" |
| Java 2.0, KafkaJS, franz-go, Sarama | "The version of API is not supported"; Sarama after its retries |
| `kafka-python`, `aiokafka` | `UnsupportedVersionError` |

By its source, librdkafka retries every code of Kafka's but those for ACLs, fencing and the transaction's timeout. It does give up on one of its own, -165, and takes that from a
reply like any other. So it is sent that, and says "Required feature not supported by broker".
