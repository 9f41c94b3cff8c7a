"""Drives aiokafka."""

import asyncio
import functools
import sys

from aiokafka import AIOKafkaConsumer, AIOKafkaProducer, ConsumerRebalanceListener

from contract import as_keywords, parse_event, report, report_partitions, run, watch_input

POLL_MS = 100


class AssignmentReporter(ConsumerRebalanceListener):
    def on_partitions_assigned(self, assigned):
        report_partitions("assigned", assigned)

    def on_partitions_revoked(self, revoked):
        report_partitions("revoked", revoked)


def report_delivery(key, future):
    if future.exception():
        report("error", key=key, error=repr(future.exception()))
    else:
        report("ack", key=key, partition=future.result().partition, offset=future.result().offset)


async def produce(brokers, topic, settings):
    async with AIOKafkaProducer(bootstrap_servers=brokers, **as_keywords({"enable.idempotence": "true", **settings})) as producer:
        if transactional := "transactional.id" in settings:
            await producer.begin_transaction()
        while line := await asyncio.to_thread(sys.stdin.buffer.readline):
            key, value = parse_event(line)
            if transactional and key == b"end":
                await producer.flush()
                await (producer.commit_transaction() if value == b"commit" else producer.abort_transaction())
                await producer.begin_transaction()
                continue
            delivery = await producer.send(topic, value, key)
            delivery.add_done_callback(functools.partial(report_delivery, key))
        await producer.flush()


async def consume(brokers, topic, settings):
    consumer = AIOKafkaConsumer(bootstrap_servers=brokers, auto_offset_reset="earliest", **as_keywords(settings))
    consumer.subscribe([topic], listener=AssignmentReporter())
    input_open = watch_input()
    async with consumer:
        while input_open.is_alive():
            for events in (await consumer.getmany(timeout_ms=POLL_MS)).values():
                for event in events:
                    report("event", key=event.key, value=event.value, partition=event.partition, offset=event.offset)


asyncio.run(run(produce, consume))
