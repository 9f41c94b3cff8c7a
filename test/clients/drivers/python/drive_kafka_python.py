"""Drives kafka-python."""

import sys

from kafka import ConsumerRebalanceListener, KafkaConsumer, KafkaProducer

from contract import as_keywords, end_transaction, parse_event, report, report_partitions, run, watch_input

POLL_MS = 100


class AssignmentReporter(ConsumerRebalanceListener):
    def on_partitions_assigned(self, assigned):
        report_partitions("assigned", assigned)

    def on_partitions_revoked(self, revoked):
        report_partitions("revoked", revoked)


def send(producer, topic, key, value):
    future = producer.send(topic, value, key)
    future.add_callback(lambda ack: report("ack", key=key, partition=ack.partition, offset=ack.offset))
    future.add_errback(lambda error: report("error", key=key, error=repr(error)))


def produce(brokers, topic, settings):
    producer = KafkaProducer(bootstrap_servers=brokers.split(","), **as_keywords({"enable.idempotence": "true", **settings}))
    if "transactional.id" in settings:
        producer.init_transactions()
        producer.begin_transaction()
    for key, value in map(parse_event, sys.stdin.buffer):
        if "transactional.id" in settings and key == b"end":
            end_transaction(producer, value)
        else:
            send(producer, topic, key, value)
    producer.flush()
    producer.close()


def consume(brokers, topic, settings):
    consumer = KafkaConsumer(bootstrap_servers=brokers.split(","), auto_offset_reset="earliest", **as_keywords(settings))
    consumer.subscribe([topic], listener=AssignmentReporter())
    input_open = watch_input()
    while input_open.is_alive():
        for events in consumer.poll(POLL_MS).values():
            for event in events:
                report("event", key=event.key, value=event.value, partition=event.partition, offset=event.offset)
    consumer.close()


run(produce, consume)
