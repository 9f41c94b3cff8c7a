"""A script for librdkafka, through confluent-kafka. The lines are in test/clients/README.md."""

import contextlib
import itertools
import json
import multiprocessing
import os
import queue
import signal
import sys
import threading
import time

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

import contract

POLL_SECONDS = 0.1
CALL_SECONDS = 60
SAMPLE_MS = 500
DRIVER = os.getpid()

# Each handle has a process, whose end cuts all its connections at once. Nothing else in librdkafka does but to destroy
# the client, which has corrupted the heap while a broker's thread was taking a fatal answer.
reporting, shared_output = threading.Lock(), multiprocessing.Lock()


def report(kind, **fields):
    with reporting, shared_output:
        contract.report(kind, **fields)


class Stranded(Exception):
    """A batch that was in flight as an abort began has had a retriable error, and will never be sent or purged."""


class Handle:
    def __init__(self, number):
        self.number = number
        self.lines = queue.SimpleQueue()
        self.producer_settings = {"enable.idempotence": True, "statistics.interval.ms": SAMPLE_MS, "stats_cb": self.watch}
        self.aborting_since, self.stalled = None, False
        self.consumer_settings = {
            "isolation.level": "read_committed",
            "enable.auto.commit": False,
            "auto.offset.reset": "error",
            "enable.partition.eof": True,
        }
        self.made_producer = self.made_consumer = None
        self.failures = []
        threading.Thread(target=self.run, daemon=True).start()

    @property
    def producer(self):
        if self.made_producer is None:
            self.made_producer = Producer(self.producer_settings)
        return self.made_producer

    @property
    def consumer(self):
        if self.made_consumer is None:
            self.made_consumer = Consumer(self.consumer_settings)
        return self.made_consumer

    def run(self):
        while True:
            call, *words = self.lines.get()
            if call in ("set", "send"):
                getattr(self, call)(*words)
            else:
                self.answer(getattr(self, call), words)

    def answer(self, call, words):
        try:
            report("done", handle=self.number, offset=call(*words) or 0)
        except KafkaException as exception:
            error = exception.args[0]
            timed_out = error.retriable() or error.code() in (KafkaError._TIMED_OUT, KafkaError._TIMED_OUT_QUEUE, KafkaError._TRANSPORT)
            report("done", handle=self.number, error=str(error), timed_out=timed_out)

    def set(self, name, value):
        if not name.startswith("consumer."):
            self.producer_settings[name.removeprefix("producer.")] = value
        if not name.startswith("producer."):
            self.consumer_settings[name.removeprefix("consumer.")] = value

    def send(self, topic, partition, name, timestamp, key, value=None):
        failures = self.failures  # this transaction's: an aborted one's reports may come during the next

        def delivered(error, message):
            if error:
                failures.append(error)
            else:
                report("ack", handle=self.number, name=name, offset=-1 if message.offset() is None else message.offset())

        try:
            self.producer.produce(topic, value, key, int(partition), on_delivery=delivered, timestamp=int(timestamp), headers={"name": name})
        except KafkaException as exception:
            failures.append(exception.args[0])

    def init(self):
        self.producer.init_transactions(CALL_SECONDS)

    def begin(self):
        self.failures = []
        self.producer.begin_transaction()

    def commit(self):
        self.producer.commit_transaction(CALL_SECONDS)

    def abort(self):
        """One call, unless watch finds it stalled by a fault of librdkafka's own (own_faults_test.go). Returns how often it was repeated."""
        for repeats in itertools.count():
            self.aborting_since, self.stalled = time.monotonic(), False
            try:
                self.producer.abort_transaction(CALL_SECONDS)
                return repeats
            except Stranded:
                print(f"handle {self.number} repeats its abort, which has stranded a batch", file=sys.stderr)
            finally:
                self.aborting_since = None

    def watch(self, text):
        """An abort purges every queue as it begins. So an event that is then left for two samples, with none in flight, was put back."""
        if self.aborting_since is None:
            return
        sample = json.loads(text)
        in_flight = sum(partition["msgs_inflight"] for topic in sample["topics"].values() for partition in topic["partitions"].values())
        before, self.stalled = self.stalled, sample["ts"] > self.aborting_since * 1e6 and sample["msg_cnt"] > 0 and in_flight == 0
        if before and self.stalled:
            self.aborting_since = None
            raise Stranded  # which ends the call

    def flush(self):
        while self.producer.flush(POLL_SECONDS):
            pass
        if self.failures:
            raise KafkaException(self.failures[0])

    def offer(self, topic, partition, offset):
        offsets = [TopicPartition(topic, int(partition), int(offset))]
        self.producer.send_offsets_to_transaction(offsets, self.consumer.consumer_group_metadata(), CALL_SECONDS)

    def committed(self, topic, partition):
        (answer,) = self.consumer.committed([TopicPartition(topic, int(partition))], CALL_SECONDS)
        if answer.error:
            raise KafkaException(answer.error)
        return max(answer.offset, -1)

    def read(self, topic, partition, offset):
        position = int(offset)
        end = self.stable_offset(TopicPartition(topic, int(partition)))
        self.consumer.assign([TopicPartition(topic, int(partition), position)])
        while position < end:
            event = self.consumer.poll(POLL_SECONDS)
            if event is None:
                continue
            if not event.error():
                self.report_event(event)
                position = event.offset() + 1
            elif event.error().code() == KafkaError._PARTITION_EOF:
                position = max(position, event.offset())
            else:
                raise KafkaException(event.error())
        self.consumer.unassign()
        return position

    def stable_offset(self, at):
        """librdkafka leaves it to the application to ask again, whatever the error."""
        while True:
            try:
                return self.consumer.get_watermark_offsets(at, CALL_SECONDS)[1]
            except KafkaException:
                self.consumer.poll(POLL_SECONDS)

    def report_event(self, event):
        headers = event.headers() or []
        name = headers[0][1] if [key for key, _ in headers] == ["name"] else ""
        report("event", handle=self.number, offset=event.offset(), name=name, timestamp=event.timestamp()[1], key=event.key(), value=event.value())


def serve(number, lines):
    """Is a handle's process, until its input is closed."""
    handle = Handle(number)
    for line in lines:
        handle.lines.put(line.rstrip("\n").split("\t"))
    while not reporting.acquire(timeout=POLL_SECONDS) and os.getppid() == DRIVER:  # so as to leave no line half written
        pass
    os._exit(0)


def reap(*_):
    """A handle that dies by itself ends the driver."""
    with contextlib.suppress(ChildProcessError):
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            if ended[1]:
                print(f"a handle's process has ended with {os.waitstatus_to_exitcode(ended[1])}", file=sys.stderr)
                os._exit(1)


def main():
    threading.excepthook = lambda failure: (sys.excepthook(*failure[:3]), os._exit(1))
    signal.signal(signal.SIGCHLD, reap)
    inputs = {}
    for line in sys.stdin:
        number, rest = line.split("\t", 1)
        if number not in inputs:
            reading, writing = os.pipe()
            inputs[number] = open(writing, "w", buffering=1)
            if os.fork() == 0:
                for each in inputs.values():
                    each.close()
                serve(int(number), open(reading))
            os.close(reading)
        if rest == "crash\n":
            inputs.pop(number).close()
        else:
            inputs[number].write(rest)
    os._exit(0)


main()
