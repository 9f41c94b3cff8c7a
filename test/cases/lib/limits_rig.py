"""The local store, nodes and stock librdkafka clients."""

import atexit
import collections
import json
import os
import re
import signal
import struct
import subprocess
import sys
import threading
import time
import urllib.request

from confluent_kafka import Consumer, Producer
from confluent_kafka import TopicPartition as TP

from dl import BIN, ENV, WORK, Conn, Node, S, batch, procs, setup_failed, spawn, until

os.environ["PATH"] += ":/usr/sbin:/sbin"


def sh(c):
    r = subprocess.run(c, shell=True, capture_output=True, text=True)
    if r.returncode:
        setup_failed(f"{c}: {r.stderr}")
    return r.stdout


sh("ip link set lo up mtu 9000")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
T0 = time.time()
CONTROL = os.environ.get("CONTROL")


def env(k, d):
    return type(d)(os.environ[k]) if k in os.environ else d


def say(*a):
    print(f"[{time.time() - T0:3.0f} s]", *a, flush=True)


opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def http(port, path, method="GET", body=None, timeout=5):
    try:
        return (
            opener.open(urllib.request.Request(f"http://127.0.0.1:{port}{path}", method=method, data=body and json.dumps(body).encode()), timeout=timeout)
            .read()
            .decode()
            or " "
        )
    except OSError:
        return None


def store(*flags):
    p = spawn("store", "--in-memory", "--listen", "0.0.0.0:9000", *flags, env={"GOMAXPROCS": "2"})
    until(lambda: http(9000, "/_admin/stats"), 60, "no store")
    return p


def faults(f=None, client=None):
    if not http(9000, "/_admin/faults" + (f"?client={client}" if client else ""), "PUT" if f else "DELETE", f):
        setup_failed("no faults")


def tally():
    c = collections.Counter()
    for t in json.loads(http(9000, "/_admin/stats", timeout=30))["tallies"] or []:
        c["503" if t["outcome"] == "throttled" else t["kind"]] += t["requests"]
        c["MBout"] += t["bytes_out"] / 1e6
        c["MBin"] += t["bytes_in"] / 1e6
    return c


def listing(prefix):
    after = ""
    while True:
        x = http(9000, f"/driftlog?list-type=2&prefix=log/{prefix}&start-after={urllib.parse.quote(after)}", timeout=30)
        if not x:
            continue
        page = list(zip(re.findall("<Key>(.*?)</Key>", x), map(int, re.findall("<Size>(.*?)</Size>", x))))
        yield from page
        if len(page) < 1000:
            return
        after = page[-1][0]


def delay(n):
    "Puts a relay before the peer port of each of n nodes. Returns what sets the round trip."
    f = os.path.join(WORK, "rtt")
    procs.append(
        subprocess.Popen(
            [sys.executable, os.path.join(os.path.dirname(os.path.abspath(__file__)), "limits_delay.py"), f, *[f"{13000 + i}:{11000 + i}" for i in range(n)]],
            stderr=subprocess.DEVNULL,
        )
    )
    return lambda s: open(f, "w").write(str(s))


shaped = set()


def narrow(name, mbit, *matches, queue_ms=50):
    "Packets that match share a link of so many Mbit/s, with a short queue."
    if not shaped:
        sh("tc qdisc add dev lo root handle 1: htb")
    sh(f"tc class replace dev lo parent 1: classid 1:{name} htb rate {mbit}mbit burst 64k cburst 64k quantum 20000")
    sh(f"tc qdisc replace dev lo parent 1:{name} bfifo limit {max(100000, int(mbit * 125 * queue_ms))}")
    if name not in shaped:
        for m in matches:
            sh(f"tc filter add dev lo parent 1: protocol ip prio 1 u32 {m} flowid 1:{name}")
    shaped.add(name)


class N(Node):
    "Node i reaches the store at 127.0.1.i+1, so that its link can be told from the others'."

    def __init__(s, i, *flags, memory="512MiB", relayed=False):
        s.i, s.port, s.addr, s.log = i, 10000 + i, f"127.0.0.1:{10000 + i}", os.path.join(WORK, f"node{i}.log")
        s.args = [
            "node",
            "--store",
            "s3://driftlog/log",
            "--s3-endpoint",
            f"http://127.0.1.{i + 1}:9000",
            "--listen",
            s.addr,
            "--http",
            f"127.0.0.1:{12000 + i}",
            "--memory",
            memory,
            "--pprof",
            "--peer-listen",
            f"127.0.0.1:{11000 + i}",
            *["--peer-advertise", f"127.0.0.1:{13000 + i}"] * relayed,
            *flags,
        ]
        s.start()

    def start(s):
        s.p = subprocess.Popen(
            [BIN, *s.args], env={**ENV, "AWS_ACCESS_KEY_ID": f"node-{s.i}", "GOMAXPROCS": "2"}, stdout=subprocess.DEVNULL, stderr=open(s.log, "a")
        )
        procs.append(s.p)

    def ready(s):
        return bool(http(12000 + s.i, "/readyz"))

    def metrics(s):
        c = collections.Counter()
        for l in (http(12000 + s.i, "/metrics") or "").splitlines():
            if l[0] != "#" and "_bucket" not in l:
                k, v = l.rsplit(" ", 1)
                k = k.replace("driftlog_", "")
                c[k] += float(v)
                if "{" in k:
                    c[k.split("{")[0]] += float(v)
        return c

    def peak(s):
        try:
            return int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{s.p.pid}/status").read())[1]) >> 10
        except (OSError, TypeError):
            return 0

    def logged(s, text):
        return open(s.log).read().count(text)


def formed(nodes):
    until(lambda: all(n.ready() and n.metrics()["members"] == len(nodes) for n in nodes), 90, "the cluster did not form")


def addrs(nodes):
    return ",".join(n.addr for n in nodes)


class Writer:
    "A stock idempotent librdkafka producer with a steady rate."

    def __init__(s, nodes, topic, parts, rate, size=100, name="w", **config):
        s.p = Producer({"bootstrap.servers": addrs(nodes), "enable.idempotence": True, "client.id": name, "log_level": 0, **config})
        s.acked, s.failed, s.sent, s.rate, s.on, s.waits = {}, [], 0, rate, True, []

        def done(e, m):
            if e:
                s.failed.append(e)
            else:
                s.acked[m.partition(), m.offset()] = m.value()[:24]
                s.waits.append(m.latency())

        def loop():
            due, t = 0, time.time()
            while s.on:
                now = time.time()
                due += (now - t) * s.rate
                t = now
                while due >= 1:
                    try:
                        s.p.produce(topic, f"{name}-{s.sent}".ljust(24).encode() + os.urandom(size), partition=s.sent % parts, on_delivery=done)
                        s.sent += 1
                        due -= 1
                    except BufferError:
                        due = 0
                s.p.poll(0)
                time.sleep(0.01)

        threading.Thread(target=loop, daemon=True).start()


class Reader:
    "A stock librdkafka consumer, in a group if one is named."

    def __init__(s, nodes, topic, parts, group=None, name="r", start=-2, **config):
        s.c = Consumer(
            {
                "bootstrap.servers": addrs(nodes),
                "group.id": group or "none",
                "enable.auto.commit": bool(group),
                "auto.offset.reset": "earliest",
                "client.id": name,
                "log_level": 0,
                **config,
            }
        )
        s.c.subscribe([topic]) if group else s.c.assign([TP(topic, p, start) for p in range(parts)])
        s.got, s.errors, s.on, s.wrong = {}, [], True, []

        def loop():
            while s.on:
                for m in s.c.consume(500, 0.2):
                    if m.error():
                        s.errors.append(m.error())
                    elif s.got.setdefault((m.partition(), m.offset()), m.value()[:24]) != m.value()[:24]:
                        s.wrong.append((m.partition(), m.offset()))

        threading.Thread(target=loop, daemon=True).start()


def check(writers, reader):
    "What the reader has been given that is at odds with the acks."
    got = dict(reader.got)
    bad = [k for w in writers for k, v in list(w.acked.items()) if got.get(k, v) != v] + reader.wrong
    bad += [v for v, n in collections.Counter(got.values()).items() if n > 1]
    return bad


def watch(label, secs, nodes, writers=(), readers=(), step=10, done=lambda: False):
    end = time.time() + secs
    while time.time() < end - 1 and not done():
        t, a, r, s0 = time.time(), [len(w.acked) for w in writers], [len(x.got) for x in readers], tally()
        time.sleep(min(step, end - t))
        s1 = tally()
        d = time.time() - t
        say(
            label,
            "acks",
            [len(w.acked) - x for w, x in zip(writers, a)],
            "reads",
            [len(w.got) - x for w, x in zip(readers, r)],
            "ready",
            "".join("NY"[n.ready()] for n in nodes),
            "lanes",
            [int(n.metrics()["lanes_owned"]) for n in nodes],
            "peak MiB",
            [n.peak() for n in nodes],
            "store/s",
            {k: round((s1[k] - s0[k]) / d, 1) for k in sorted(s1) if (s1[k] - s0[k]) / d >= 0.05},
        )


def finish(code):
    sys.stdout.flush()
    atexit._run_exitfuncs()
    os._exit(code)


def crowd(node, topic, parts, producers, rounds=1, threads=16):
    "So many idempotent producers each append a small event to every partition, as checkout services with keyed events do."
    failed = []

    def some(n):
        c = Conn(node.port, "checkout")
        for _ in range(n):
            pid, epoch = struct.unpack_from(">qh", c.insist(22, 1, S(None) + struct.pack(">i", 60000), 4), 6)
            for seq in range(rounds):
                b = batch([f"{pid}-{seq}"], pid, epoch, seq)
                todo = range(parts)
                for _ in range(100):
                    try:
                        r = c.ask(
                            0,
                            7,
                            S(None)
                            + struct.pack(">hii", -1, 30000, 1)
                            + S(topic)
                            + struct.pack(">i", len(todo))
                            + b"".join(struct.pack(">ii", p, len(b)) + b for p in todo),
                        )
                    except OSError:
                        c.c = None
                        time.sleep(0.2)
                        continue
                    todo = [p for p, code, *_ in struct.iter_unpack(">ihqqq", r[10 + len(topic) : -4]) if code]
                    if not todo:
                        break
                    time.sleep(0.2)
                else:
                    failed.append(pid)

    ts = [threading.Thread(target=some, args=(producers // threads,)) for _ in range(threads)]
    for t in ts:
        t.start()
    for t in ts:
        t.join()
    if failed:
        setup_failed("the crowd could not append")


class Door:
    def __init__(s, nodes, port=14000):
        s.addr, s.log = "127.0.0.1:20000", os.path.join(WORK, "door.log")
        s.p = subprocess.Popen(
            [BIN, "door", "--listen", s.addr, "--nodes", ",".join(f"127.0.0.1:{port + n.i}" for n in nodes), "--http", "127.0.0.1:12999"],
            env={**ENV, "GOMAXPROCS": "2"},
            stderr=open(s.log, "a"),
        )
        procs.append(s.p)
        until(lambda: http(12999, "/readyz"), 60, "the door did not get ready")

    def resets(s):
        return {
            k: int(float(v))
            for k, v in re.findall(r'^driftlog_door_\w*(?:resets|cut|ended)\w*\{reason="(.*?)"\} (\S+)', http(12999, "/metrics") or "", re.M)
            if float(v)
        }


def carried(name):
    return int(re.search(r"Sent (\d+)", sh(f"tc -s class show dev lo classid 1:{name}"))[1])
