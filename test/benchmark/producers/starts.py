"""Times how long a new group takes to read from every partition, with the drivers of test/clients. The arguments are described in ./run."""

import json
import os
import subprocess
import sys
import threading
import time

from confluent_kafka import Producer

LIBRARIES = ".cache/clients"


def driver(client):
    if client == "aiokafka":
        return [f"{LIBRARIES}/python/bin/python", f"{LIBRARIES}/python/drive_aiokafka.py"]
    return [f"{LIBRARIES}/go/driver", client]


def main(brokers, topic, members, client):
    producer = Producer({"bootstrap.servers": brokers})
    unread = set(producer.list_topics(topic).topics[topic].partitions)
    for partition in unread:
        producer.produce(topic, b"value", b"key", partition)
    producer.flush()

    done = threading.Event()

    def watch(member):
        for line in member.stdout:
            if (report := json.loads(line))["kind"] == "event":
                unread.discard(report["partition"])
                if not unread:
                    done.set()

    began, command = time.monotonic(), [*driver(client), "consume", brokers, topic, f"group.id=starts-{os.getpid()}"]
    group = [subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) for _ in range(int(members))]
    for member in group:
        threading.Thread(target=watch, args=(member,), daemon=True).start()
    done.wait(timeout=300)
    print(f"{time.monotonic() - began:.1f} s, {len(unread)} partitions unread")
    for member in group:
        member.kill()


main(*sys.argv[1:])
