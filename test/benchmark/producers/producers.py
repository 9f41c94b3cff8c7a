"""Times many of librdkafka's producers. The arguments are described in ./run."""

import itertools
import math
import multiprocessing
import os
import random
import sys
import time

from confluent_kafka import Producer

KEYS, EVENT_BYTES, ZIPF_EXPONENT = 1_000_000, 1000, 0.99
WARMUP, WINDOW, DRAIN = 15, 20, 5
# Each producer is a thread a broker, and one interpreter must poll them all within a millisecond or so.
PRODUCERS_PER_PROCESS = 250


def load(settings, topic, count, rate):
    """Returns how long after it was due each event of the window was acknowledged."""
    producers = [Producer(settings) for _ in range(count)]
    for producer in producers:
        producer.list_topics(topic)
    weights = list(itertools.accumulate(rank**-ZIPF_EXPONENT for rank in range(1, KEYS + 1)))
    keys = itertools.cycle(random.choices(range(KEYS), cum_weights=weights, k=KEYS))
    value, latencies = os.urandom(EVENT_BYTES), []

    def send(due):
        def acknowledged(error, _):
            if not error and index is not None:
                latencies[index] = time.monotonic() - due

        index = None
        if due >= start + WARMUP:
            index = len(latencies)
            latencies.append(math.inf)
        try:
            random.choice(producers).produce(topic, value, str(next(keys)), on_delivery=acknowledged)
        except BufferError:
            pass  # it stays infinitely late

    due = start = time.monotonic()
    while (now := time.monotonic()) < start + WARMUP + WINDOW + DRAIN:
        while due < min(now, start + WARMUP + WINDOW):
            send(due)
            due += random.expovariate(rate)
        for producer in producers:
            producer.poll(0)
        time.sleep(0.001)
    return latencies


def main(brokers, topic, count, rate, *pairs):
    settings = {"bootstrap.servers": brokers, "enable.idempotence": True, **dict(pair.split("=") for pair in pairs)}
    processes = math.ceil(int(count) / PRODUCERS_PER_PROCESS)
    with multiprocessing.Pool(processes) as pool:
        shares = pool.starmap(load, [(settings, topic, int(count) // processes, float(rate) / processes)] * processes, chunksize=1)
    latencies = sorted(itertools.chain(*shares))
    p50, p99 = (1000 * latencies[len(latencies) * percent // 100] for percent in (50, 99))
    print(f"{len(latencies) // WINDOW} events/s, ack p50 {p50:.0f} ms, p99 {p99:.0f} ms, {latencies.count(math.inf)} failed or unanswered")


if __name__ == "__main__":
    main(*sys.argv[1:])
