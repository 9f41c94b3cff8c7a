"""The set-up that the manual recommends: a store, three nodes with TLS, SCRAM and ACLs, and two doors behind one name. And Kafka's own programs."""

import json
import os
import random
import socket
import subprocess
import threading
import time
import urllib.request

from dl import BIN, ENV, WORK, port, procs, run, setup_failed, until

LIB = os.path.dirname(os.path.abspath(__file__))


def W(*a):
    return os.path.join(WORK, *a)


def listening(p, host="127.0.0.1"):
    with socket.socket() as c:
        return c.connect_ex((host, p)) == 0


def sh(*a):
    subprocess.run(a, check=True, capture_output=True, cwd=WORK)


def make_ca(name):
    sh(
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-nodes",
        "-keyout",
        name + ".key",
        "-out",
        name + ".pem",
        "-subj",
        "/CN=" + name,
        "-days",
        "30",
    )


def make_cert(name, ca):
    sh(
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-nodes",
        "-keyout",
        name + ".key",
        "-out",
        name + ".pem",
        "-subj",
        "/CN=" + name,
        "-days",
        "30",
        "-CA",
        ca + ".pem",
        "-CAkey",
        ca + ".key",
        "-addext",
        "basicConstraints=CA:FALSE",
        "-addext",
        "subjectAltName=DNS:door.test,IP:127.0.0.1",
    )


def start(name, *a, **k):
    out = open(W(name + ".log"), "a")
    p = subprocess.Popen(a, env=ENV, stdout=out, stderr=out, **k)
    procs.append(p)
    return p


def http(url, method="GET", body=None, timeout=30):
    try:
        r = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            urllib.request.Request(url, None if body is None else json.dumps(body).encode(), {"Content-Type": "application/json"}, method=method),
            timeout=timeout,
        )
        return r.status, r.read().decode()
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode()
    except OSError as e:
        return 0, str(e)


class Cluster:
    def __init__(s, nodes=3, doors=2, latency="30ms..150ms", flags=()):
        make_ca("ca")
        make_ca("ca2")
        make_cert("node", "ca")
        open(W("trust.pem"), "w").write(open(W("ca.pem")).read() + open(W("ca2.pem")).read())
        s.flags, p = flags, port()
        s.store_p = start("store", BIN, "store", "--listen", f"127.0.0.1:{p}", "--in-memory", "--latency", latency)
        until(lambda: listening(p), 20, "the store did not start")
        s.store = ("--store", "s3://driftlog/log", "--s3-endpoint", f"http://127.0.0.1:{p}")
        run("user", "set", "admin", "--password-stdin", *s.store, input="admin-password-1\n")
        s.nodes = {}
        s.ports = {}
        s.doors = {}
        for i in range(nodes):
            s.node(i, wait=False)
        for i in range(nodes):
            s.ready(i)
        s.base = random.randrange(40, 110) * 256
        s.addr = f"door.test:{s.base}"
        s.direct = ",".join(f"127.0.0.1:{s.ports[i][0]}" for i in range(nodes))
        open(W("hosts"), "w").write("".join(f"127.0.0.{11 + i} door.test\n" for i in range(doors)) + f"127.0.0.1 localhost {socket.gethostname()}\n")
        for i in range(doors):
            s.door(i)

    def node(s, i, wait=True):
        k, d, h = s.ports.setdefault(i, (port(), port(), port()))
        s.nodes[i] = start(
            f"node{i}",
            BIN,
            "node",
            *s.store,
            "--listen",
            f"127.0.0.1:{k}",
            "--door-listen",
            f"127.0.0.1:{d}",
            "--http",
            f"127.0.0.1:{h}",
            "--memory",
            "512MiB",
            "--tls-cert",
            W("node.pem"),
            "--tls-key",
            W("node.key"),
            "--sasl",
            "scram-sha-512",
            "--super-users",
            "admin",
            *s.flags,
        )
        if wait:
            s.ready(i)

    def ready(s, i):
        until(lambda: http(f"http://127.0.0.1:{s.ports[i][2]}/readyz", timeout=2)[0] == 200, 60, "a node did not start")

    def door(s, i):
        h = port()
        s.doors[i] = start(
            f"door{i}",
            BIN,
            "door",
            "--listen",
            f"127.0.0.{11 + i}:{s.base}",
            "--advertise",
            s.addr,
            "--nodes",
            ",".join(f"127.0.0.1:{p[1]}" for p in s.ports.values()),
            "--http",
            f"127.0.0.1:{h}",
        )
        until(lambda: http(f"http://127.0.0.1:{h}/readyz", timeout=2)[0] == 200, 30, "a door did not start")

    def live(s):
        return ",".join(f"127.0.0.1:{s.ports[i][0]}" for i, p in s.nodes.items() if p.poll() is None)

    def cli(s, *a, user="admin", password="admin-password-1", **k):
        return run(*a, "-b", s.live(), "--tls-ca", W("trust.pem"), "--user", user, "--password", password, **k)

    def user(s, name, password=None):
        s.cli("user", "set", name, "--password-stdin", input=(password or name + "-password-1") + "\n")

    def java(s, user="admin", password=None, direct=False):
        return {
            "bootstrap.servers": s.direct if direct else s.addr,
            "security.protocol": "SASL_SSL",
            "sasl.mechanism": "SCRAM-SHA-512",
            "ssl.truststore.type": "PEM",
            "ssl.truststore.location": W("trust.pem"),
            "sasl.jaas.config": f'org.apache.kafka.common.security.scram.ScramLoginModule required username="{user}" password="{password or user + "-password-1"}";',
        }

    def rd(s, user="admin", password=None):
        return {
            "bootstrap.servers": s.live(),
            "security.protocol": "SASL_SSL",
            "sasl.mechanism": "SCRAM-SHA-512",
            "ssl.ca.location": W("trust.pem"),
            "sasl.username": user,
            "sasl.password": password or user + "-password-1",
            "log_level": 0,
        }


def props(name, d):
    open(W(name), "w").write("".join(f"{k}={v}\n" for k, v in d.items()))
    return W(name)


def jvm(heap="300m", level="WARN", cp=None):
    if not (apps := cp or os.environ.get("KAFKA_APPS")):
        setup_failed("set KAFKA_APPS to the folder of the jars of Kafka's tools")
    open(W(f"log4j-{level}.properties"), "w").write(
        f"rootLogger.level={level}\nrootLogger.appenderRef.e.ref=E\nappender.e.type=Console\nappender.e.name=E\nappender.e.target=SYSTEM_ERR\nappender.e.layout.type=PatternLayout\nappender.e.layout.pattern=%d{{HH:mm:ss.SSS}} %p %c{{1}} %m%n\n"
    )
    if not os.path.exists(W("hosts")):
        open(W("hosts"), "w").write(f"127.0.0.1 localhost {socket.gethostname()}\n")
    return [
        "java",
        "-Xmx" + heap,
        "-XX:TieredStopAtLevel=1",
        "-XX:+UseSerialGC",
        "-Djdk.net.hosts.file=" + W("hosts"),
        "-Dlog4j2.configurationFile=" + W(f"log4j-{level}.properties"),
        "-cp",
        apps + "/*:" + WORK,
    ]


TOOLS = {
    "topics": "TopicCommand",
    "consumer-groups": "consumer.group.ConsumerGroupCommand",
    "configs": "ConfigCommand",
    "acls": "AclCommand",
    "transactions": "TransactionsCommand",
    "get-offsets": "GetOffsetShell",
    "groups": "GroupsCommand",
    "streams-application-reset": "StreamsResetter",
    "delete-records": "DeleteRecordsCommand",
    "log-dirs": "LogDirsCommand",
    "features": "FeatureCommand",
}


def tool(name, config, *a, timeout=100):
    "Runs kafka-NAME.sh, and returns its exit code and what it printed."
    f = props(f"tool{threading.get_ident()}.properties", {k: v for k, v in config.items() if k != "bootstrap.servers"})
    r = subprocess.run(
        [*jvm(), "org.apache.kafka.tools." + TOOLS[name], "--bootstrap-server", config["bootstrap.servers"], "--command-config", f, *a],
        capture_output=True,
        text=True,
        timeout=timeout,
    )
    return r.returncode, r.stdout + r.stderr


class Kafka:
    "A real Apache Kafka, from the jars in $KAFKA_LIBS."

    def __init__(s, **more):
        if not os.environ.get("KAFKA_LIBS"):
            setup_failed("set KAFKA_LIBS to the folder of Kafka's jars")
        s.port, c = port(), port()
        s.addr = f"127.0.0.1:{s.port}"
        j = jvm("400m", cp=os.environ["KAFKA_LIBS"])
        f = props(
            "kafka.properties",
            {
                "process.roles": "broker,controller",
                "node.id": 1,
                "controller.quorum.voters": f"1@127.0.0.1:{c}",
                "controller.listener.names": "CONTROLLER",
                "listeners": f"PLAINTEXT://{s.addr},CONTROLLER://127.0.0.1:{c}",
                "listener.security.protocol.map": "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT",
                "log.dirs": W("kafka"),
                "offsets.topic.replication.factor": 1,
                "offsets.topic.num.partitions": 2,
                "transaction.state.log.replication.factor": 1,
                "transaction.state.log.min.isr": 1,
                "transaction.state.log.num.partitions": 2,
                "group.initial.rebalance.delay.ms": 0,
                "log.cleaner.dedupe.buffer.size": 8 << 20,
                **{k.replace("_", "."): v for k, v in more.items()},
            },
        )
        if start("kafka", *j, "kafka.tools.StorageTool", "format", "-t", "MkU3OEVBNTcwNTJENDM2Qg", "-c", f).wait():
            setup_failed("Kafka could not format its folder")
        s.p = start("kafka", *j, "kafka.Kafka", f)
        until(lambda: listening(s.port), 90, "Kafka did not start")

    def java(s):
        return {"bootstrap.servers": s.addr}

    def rd(s):
        return {"bootstrap.servers": s.addr, "log_level": 0}

    def cli(s, *a, **k):
        return run(*a, "-b", s.addr, **k)


def read(config, topic, secs=60):
    "What a stock read_committed consumer sees, as a list of (partition,offset,key,value)."
    from confluent_kafka import Consumer
    from confluent_kafka import TopicPartition as TP

    c = Consumer(
        {
            **config,
            "group.id": "reader",
            "enable.auto.commit": False,
            "enable.partition.eof": True,
            "fetch.wait.max.ms": 50,
            "isolation.level": "read_committed",
        }
    )
    n = len(c.list_topics(topic, 30).topics[topic].partitions)
    c.assign([TP(topic, p, -2) for p in range(n)])
    got, ended, end = [], set(), time.time() + secs
    while len(ended) < n:
        if time.time() > end:
            setup_failed(f"{topic} could not be read to its end")
        if (m := c.poll(0.2)) is None:
            continue
        if not m.error():
            got.append((m.partition(), m.offset(), m.key() and m.key().decode("latin1"), m.value() and m.value().decode("latin1")))
        elif m.error().name() == "_PARTITION_EOF":
            ended.add(m.partition())
    c.close()
    return got


def say(*a):
    print(time.strftime("%H:%M:%S"), *a, flush=True)
