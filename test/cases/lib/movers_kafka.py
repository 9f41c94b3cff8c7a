"""A real Apache Kafka, from the jars in $KAFKA_LIBS, and what else the import's cases share."""

import os
import socket
import subprocess
import time

from confluent_kafka import Consumer
from confluent_kafka import TopicPartition as TP

from dl import BIN, ENV, WORK, port, procs, run, setup_failed, spawn, until


def listening(p):
    with socket.socket() as c:
        return c.connect_ex(("127.0.0.1", p)) == 0


class Kafka:
    "One process. The first of a cluster is its controller too; others name it with `of`."

    def __init__(s, id=1, of=None, broker=True, **more):
        if not os.environ.get("KAFKA_LIBS"):
            setup_failed("set KAFKA_LIBS to the folder of Kafka's jars")
        s.id, s.port = id, port()
        s.addr = f"127.0.0.1:{s.port}"
        s.dir = os.path.join(WORK, f"kafka{id}")
        s.controller = of.controller if of else port()
        s.voter = of.voter if of else id
        listeners = [f"PLAINTEXT://{s.addr}"] * broker + [f"CONTROLLER://127.0.0.1:{s.controller}"] * (not of)
        config = {
            "process.roles": ",".join(["broker"] * broker + ["controller"] * (not of)),
            "node.id": id,
            "controller.quorum.voters": f"{s.voter}@127.0.0.1:{s.controller}",
            "controller.listener.names": "CONTROLLER",
            "listeners": ",".join(listeners),
            "listener.security.protocol.map": "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT",
            "log.dirs": s.dir,
            "offsets.topic.replication.factor": 1,
            "offsets.topic.num.partitions": 2,
            "transaction.state.log.replication.factor": 1,
            "transaction.state.log.min.isr": 1,
            "transaction.state.log.num.partitions": 2,
            "group.initial.rebalance.delay.ms": 0,
            "log.cleaner.dedupe.buffer.size": 8 << 20,
            **{k.replace("_", "."): v for k, v in more.items()},
        }
        s.file = s.dir + ".properties"
        open(s.file, "w").write("".join(f"{k}={v}\n" for k, v in config.items()))
        s.wanted = s.port if broker else s.controller
        if s.java("kafka.tools.StorageTool", "format", "-t", "MkU3OEVBNTcwNTJENDM2Qg", "-c", s.file).wait():
            setup_failed("Kafka could not format its folder")
        s.start()

    def java(s, *a):
        log = open(s.dir + ".log", "a")
        p = subprocess.Popen(
            ["java", "-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", os.environ["KAFKA_LIBS"] + "/*", *a], stdout=log, stderr=log
        )
        procs.append(p)
        return p

    def start(s):
        s.p = s.java("kafka.Kafka", s.file)

    def ready(s):
        until(lambda: listening(s.wanted), 90, "Kafka did not start")
        return s

    def cli(s, *a, **k):
        return run(*a, "-b", s.addr, **k)

    def kill(s):
        s.p.kill()
        s.p.wait()


def store(latency="30ms..150ms", *flags):
    "Starts the local store, and returns the arguments for a Node."
    p = port()
    spawn("store", "--listen", f"127.0.0.1:{p}", "--in-memory", "--latency", latency, *flags)
    until(lambda: listening(p), 20, "the store did not start")
    return "s3://driftlog/log", "--s3-endpoint", f"http://127.0.0.1:{p}"


def read(addr, topic, partitions=1):
    "What a stock read_committed consumer sees: {(partition,offset):(key,value,headers,timestamp)}."
    c = Consumer(
        {
            "bootstrap.servers": addr,
            "group.id": "reader",
            "enable.auto.commit": False,
            "enable.partition.eof": True,
            "log_level": 0,
            "fetch.wait.max.ms": 50,
            "isolation.level": "read_committed",
        }
    )
    c.assign([TP(topic, p, -2) for p in range(partitions)])
    got, ended, end = {}, set(), time.time() + 60
    while len(ended) < partitions:
        if time.time() > end:
            setup_failed(f"{topic} at {addr} could not be read to its end")
        if (m := c.poll(0.2)) is None:
            continue
        if not m.error():
            got[m.partition(), m.offset()] = (m.key(), m.value(), m.headers(), m.timestamp())
        elif m.error().name() == "_PARTITION_EOF":
            ended.add(m.partition())
    c.close()
    return got


def background(name, *a):
    "Starts a command, with its output in the file p.said."
    said = os.path.join(WORK, name)
    out = open(said, "a")
    p = subprocess.Popen([BIN, *a], env=ENV, stdout=out, stderr=out)
    p.said = said
    procs.append(p)
    return p
