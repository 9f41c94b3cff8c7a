"""Appends the bench's events with librdkafka. ../producers.go describes the arguments, the input and the output."""

import functools
import os
import select
import struct
import sys

from confluent_kafka import Producer

HEADER, ANSWER = struct.Struct(">IIII"), struct.Struct(">Iiq")
POLL_SECONDS = 0.001


def answer(ticket, error, event):
    offset = None if error else event.offset()
    sys.stdout.buffer.write(ANSWER.pack(ticket, -1, -1) if offset is None else ANSWER.pack(ticket, event.partition(), offset))


def main(topic, *pairs):
    settings, producers, unsent = dict(pair.split("=", 1) for pair in pairs), {}, b""

    def send(at):
        """Returns where the next event begins, or None if this one is not whole yet or the library has no room for it."""
        if len(unsent) < at + HEADER.size:
            return None
        ticket, id_bytes, key_bytes, value_bytes = HEADER.unpack_from(unsent, at)
        key = at + HEADER.size + id_bytes
        value, end = key + key_bytes, key + key_bytes + value_bytes
        if len(unsent) < end:
            return None
        if (client_id := unsent[key - id_bytes : key]) not in producers:
            producers[client_id] = Producer({**settings, "client.id": client_id.decode()})
        try:
            producers[client_id].produce(topic, unsent[value:end], unsent[key:value], on_delivery=functools.partial(answer, ticket))
        except BufferError:
            return None
        return end

    while True:
        if select.select([0] if len(unsent) < 4 << 20 else [], [], [], POLL_SECONDS)[0]:
            if not (more := os.read(0, 1 << 20)):
                return
            unsent += more
        at = 0
        while end := send(at):
            at = end
        unsent = unsent[at:]
        for producer in producers.values():
            producer.poll(0)
        sys.stdout.buffer.flush()


main(*sys.argv[1:])
