"""What the Python drivers share of the contract in test/clients/README.md."""

import json
import logging
import os
import sys
import threading
import time

_output = threading.Lock()


def run(produce, consume):
    """Calls one of the two with the brokers, the topic and the settings on the command line."""
    logging.basicConfig(level=logging.INFO)
    mode, brokers, topic, *pairs = sys.argv[1:]
    settings = dict(pair.split("=", 1) for pair in pairs)
    return {"produce": produce, "consume": consume}[mode](brokers, topic, settings)


def as_keywords(settings):
    """Turns session.timeout.ms="6000" into session_timeout_ms=6000."""
    booleans = {"true": True, "false": False}
    return {name.replace(".", "_"): int(value) if value.isdigit() else booleans.get(value, value) for name, value in settings.items()}


def parse_event(line):
    key, value = line.rstrip(b"\n").split(b" ", 1)
    return key, value


def end_transaction(producer, how):
    producer.flush()
    if how == b"commit":
        producer.commit_transaction()
    else:
        producer.abort_transaction()
    producer.begin_transaction()


def watch_input():
    """Returns a thread that is alive until standard input is closed."""
    thread = threading.Thread(target=os.read, args=(sys.stdin.fileno(), 1), daemon=True)
    thread.start()
    return thread


def report(kind, **fields):
    line = json.dumps({"kind": kind, "unix_ms": time.time_ns() // 1_000_000, **fields}, default=bytes.decode)
    with _output:
        print(line, flush=True)


def report_partitions(kind, partitions):
    report(kind, partitions=[each.partition for each in partitions])
