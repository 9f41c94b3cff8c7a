"""Copies payments in a consume-transform-produce loop. It aborts every seventh transaction, and does that work again."""

import faulthandler
import itertools
import signal
import sys
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

faulthandler.register(signal.SIGQUIT)  # as a JVM does
brokers, name = sys.argv[1:3]
producer = Producer({"bootstrap.servers": brokers, "transactional.id": name})
consumer = Consumer({"bootstrap.servers": brokers, "group.id": "app", "enable.auto.commit": False, "auto.offset.reset": "earliest"})
payments = []
membership = None  # as it was when these payments' partitions were assigned


def assigned(*_):
    global membership
    membership = consumer.consumer_group_metadata()


def gather():
    payments.clear()
    until = 0
    while not payments or time.monotonic() < until:
        payment = consumer.poll(0.05)
        if payment is None:
            continue
        if payment.error():
            print(payment.error(), file=sys.stderr)
            continue
        if not payments:
            until = time.monotonic() + 0.1
        payments.append(payment)


def insist(call, *args):
    while True:
        try:
            return call(*args)
        except KafkaException as e:
            if not e.args[0].retriable():
                raise


insist(producer.init_transactions)
consumer.subscribe(["payments"], on_assign=assigned, on_revoke=lambda *_: payments.clear())
for transaction in itertools.count(1):
    gather()
    first = {p.partition(): p.offset() for p in reversed(payments)}
    last = {p.partition(): p.offset() for p in payments}
    producer.begin_transaction()
    try:
        for payment in payments:
            producer.produce("copies", key=payment.value().split()[1], value=payment.value())
        insist(producer.send_offsets_to_transaction, [TopicPartition("payments", p, at + 1) for p, at in last.items()], membership)
        if transaction % 7 != 0:
            insist(producer.commit_transaction)
            continue
    except KafkaException as e:
        print("must abort:", e, file=sys.stderr)
    # It raises if the error was fatal. Each call drops only the batches that await a retry just then, and waits for any others.
    insist(producer.abort_transaction, 1)
    for partition, at in first.items():
        consumer.seek(TopicPartition("payments", partition, at))
