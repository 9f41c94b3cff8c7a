"""Drives librdkafka, through confluent-kafka."""

import sys
import threading
import time

from confluent_kafka import Consumer, Producer

from contract import end_transaction, parse_event, report, report_partitions, run, watch_input

POLL_SECONDS = 0.1


def report_delivery(error, message):
    if error:
        report("error", key=message.key(), error=str(error))
    else:
        offset = message.offset()
        report("ack", key=message.key(), partition=message.partition(), offset=-1 if offset is None else offset)


def report_commit(error, partitions):
    for each in partitions:
        if not error and not each.error and each.offset >= 0:
            report("commit", partition=each.partition, offset=each.offset)


def report_if_fatal(error):
    """librdkafka also tells of every lost connection, which it repairs by itself."""
    if error.fatal():
        report("error", error=str(error))


def send_input(producer, topic, transactional):
    for key, value in map(parse_event, sys.stdin.buffer):
        if transactional and key == b"end":
            end_transaction(producer, value)
            continue
        while True:
            try:
                producer.produce(topic, value, key, on_delivery=report_delivery)
                break
            except BufferError:
                time.sleep(POLL_SECONDS)


def produce(brokers, topic, settings):
    producer = Producer({"bootstrap.servers": brokers, "enable.idempotence": True, "error_cb": report_if_fatal, **settings})
    if "transactional.id" in settings:
        producer.init_transactions()
        producer.begin_transaction()
    sender = threading.Thread(target=send_input, args=(producer, topic, "transactional.id" in settings))
    sender.start()
    while sender.is_alive():
        producer.poll(POLL_SECONDS)
    producer.flush()


def consume(brokers, topic, settings):
    callbacks = {"on_commit": report_commit, "error_cb": report_if_fatal}
    consumer = Consumer({"bootstrap.servers": brokers, "auto.offset.reset": "earliest", **callbacks, **settings})
    consumer.subscribe(
        [topic],
        on_assign=lambda _, partitions: report_partitions("assigned", partitions),
        on_revoke=lambda _, partitions: report_partitions("revoked", partitions),
    )
    input_open = watch_input()
    while input_open.is_alive():
        event = consumer.poll(POLL_SECONDS)
        if event is None:
            continue
        if event.error():
            report("error", error=str(event.error()))
        else:
            report("event", key=event.key(), value=event.value(), partition=event.partition(), offset=event.offset())
    consumer.close()


run(produce, consume)
