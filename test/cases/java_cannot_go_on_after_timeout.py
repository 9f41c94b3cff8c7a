"""A stock Java 4.4 producer whose transaction has timed out, and which then commits, can neither abort nor go on. Nobody has taken its id,
yet it is told "there is a newer producer with the same transactionalId". An application that does as the manual says ends there.

Promise 411 (docs/transactions.md, "Timeouts": "a commit gets PRODUCER_FENCED. The producer may abort and go on, unless another has taken its id";
only kafka-python is excepted). Java takes PRODUCER_FENCED for fatal. Apache Kafka 4.4 ends such a producer too, with INVALID_TXN_STATE, but promises nothing else.
Cause: EndRequest.repeat (internal/coordinator/transaction/requests.go) gives a commit after a timeout PRODUCER_FENCED even under KIP-890,
where TRANSACTION_ABORTABLE exists. An abort in place of that commit is taken, and the producer goes on.

CONTROL=1 has it send one more event before it commits, so that it hears INVALID_PRODUCER_EPOCH first, and passes. Needs $KAFKA_LIBS."""

import os
import sys

from dl import Node, setup_failed, until
from user_rig import LIB, W, jvm, props, start

if not os.environ.get("KAFKA_LIBS"):
    setup_failed("set KAFKA_LIBS to the folder of Kafka's jars")
n = Node("file://" + W("bucket"))
n.cli("topic", "create", "payments")
p = start(
    "producer",
    *jvm(cp=os.environ["KAFKA_LIBS"]),
    os.path.join(LIB, "user_TimedOut.java"),
    props("client.properties", {"bootstrap.servers": n.addr}),
    "send" if os.environ.get("CONTROL") else "commit",
    "15000",
)
until(lambda: p.poll() is not None, 150, "the producer did not end")
said = [l.strip() for l in open(W("producer.log")) if l.startswith(("BEGUN", "REFUSED", "ABORTED", "ENDED", "WENT ON", "DEAD"))]
print(*said, sep="\n")
if not any(l.startswith("REFUSED") for l in said):
    setup_failed("the transaction did not time out")
if "WENT ON" not in said:
    print("WRONG: after a timeout the producer could not abort and go on")
    sys.exit(1)
