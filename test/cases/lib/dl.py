"""Real processes and a tiny Kafka client for the cases. Standard library only."""

import atexit
import os
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time

BIN = os.path.abspath(sys.argv[1])
WORK = tempfile.mkdtemp(prefix="case-", dir=os.environ.get("CASE_DIR"))
procs = []
ENV = dict(os.environ, AWS_EC2_METADATA_DISABLED="true", AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID="any", AWS_SECRET_ACCESS_KEY="any")


@atexit.register
def _():
    for p in procs:
        p.kill()
        p.wait()
    if os.environ.get("KEEP"):
        print("kept", WORK)
    else:
        shutil.rmtree(WORK, ignore_errors=True)


def setup_failed(why):
    print("SETUP FAILED:", why)
    sys.exit(2)


def port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


def spawn(*a, env={}):
    p = subprocess.Popen([BIN, *a], env={**ENV, **env}, stdout=subprocess.DEVNULL, stderr=open(os.path.join(WORK, "log"), "a"))
    procs.append(p)
    return p


def until(f, secs, what):
    end = time.time() + secs
    while time.time() < end:
        if v := f():
            return v
        time.sleep(0.1)
    setup_failed(what)


def run(*a, input=None, check=True, timeout=60):
    r = subprocess.run([BIN, *a], env=ENV, input=input, capture_output=True, text=True, timeout=timeout)
    if check and r.returncode:
        setup_failed(f"{a}: {r.stderr}")
    return r.stdout if check else r


class Node:
    def __init__(s, store, *flags, env={}):
        s.port = port()
        s.addr = f"127.0.0.1:{s.port}"
        s.p = spawn("node", "--store", store, "--listen", s.addr, "--memory", "512MiB", *flags, env=env)

        def up():
            with socket.socket() as c:
                return c.connect_ex(("127.0.0.1", s.port)) == 0

        until(up, 30, "the node did not start")

    def cli(s, *a, **k):
        return run(*a, "-b", s.addr, **k)

    def kill(s):
        s.p.kill()
        s.p.wait()

    def stop(s):
        s.p.terminate()
        s.p.wait()


def files(d):
    return {os.path.relpath(os.path.join(r, f), d) for r, _, fs in os.walk(d) for f in fs if "~" not in r}


class Mirror:
    "Replicates a folder as docs/recovery.md advises: every object, with its date, and no delete."

    def __init__(s, src, dst):
        s.src, s.dst, s.on = src, dst, True
        s.t = threading.Thread(target=s.loop, daemon=True)
        s.t.start()

    def once(s):
        for k in files(s.src) - files(s.dst):
            if k.startswith(("members", "probe")):
                continue  # heartbeats would only make recover wait for 12 s
            os.makedirs(os.path.dirname(os.path.join(s.dst, k)), exist_ok=True)
            try:
                shutil.copy2(os.path.join(s.src, k), os.path.join(s.dst, k))
            except FileNotFoundError:
                pass

    def loop(s):
        while s.on:
            s.once()
            time.sleep(0.2)

    def stop(s):
        s.on = False
        s.t.join()
        s.once()


def holding(d, text, prefix=""):
    out = []
    for k in files(d):
        try:
            if k.startswith(prefix) and text.encode() in open(os.path.join(d, k), "rb").read():
                out.append(k)
        except FileNotFoundError:
            pass
    return sorted(out)


T = []
for i in range(256):
    for _ in range(8):
        i = i >> 1 ^ 0x82F63B78 * (i & 1)
    T.append(i)


def crc32c(b):
    c = 0xFFFFFFFF
    for x in b:
        c = T[(c ^ x) & 255] ^ c >> 8
    return c ^ 0xFFFFFFFF


def var(n):
    n = n << 1 ^ n >> 63
    o = b""
    while n > 127:
        o += bytes([n & 127 | 128])
        n >>= 7
    return o + bytes([n])


def S(s):
    return struct.pack(">h", -1) if s is None else struct.pack(">h", len(s)) + s.encode()


def batch(values, pid=-1, epoch=-1, seq=-1, txn=False, key=None):
    rs = b""
    for i, v in enumerate(values):
        r = b"\0" + var(0) + var(i) + (var(-1) if key is None else var(len(key)) + key.encode()) + (var(-1) if v is None else var(len(v)) + v.encode()) + var(0)
        rs += var(len(r)) + r
    now = int(time.time() * 1000)
    b = struct.pack(">hiqqqhii", 16 * txn, len(values) - 1, now, now, pid, epoch, seq, len(values)) + rs
    return struct.pack(">qiibI", 0, len(b) + 9, -1, 2, crc32c(b)) + b


class Conn:
    def __init__(s, port, name="case"):
        s.port, s.name, s.c = port, name, None

    def send(s, key, v, body):
        s.c = s.c or socket.create_connection(("127.0.0.1", s.port), 30)
        b = struct.pack(">hhi", key, v, 1) + S(s.name) + body
        s.c.sendall(struct.pack(">i", len(b)) + b)

    def recv(s):
        def n(k):
            b = b""
            while len(b) < k:
                if not (x := s.c.recv(k - len(b))):
                    raise ConnectionError
                b += x
            return b

        return n(struct.unpack(">i", n(4))[0])[4:]

    def ask(s, key, v, body):
        s.send(key, v, body)
        return s.recv()

    def insist(s, key, v, body, at):
        for _ in range(200):
            try:
                r = s.ask(key, v, body)
                code = struct.unpack_from(">h", r, at)[0]
                if code == 0:
                    return r
            except OSError as e:
                s.c, code = None, e
            time.sleep(0.1)
        setup_failed(f"request {key}: {code}")

    def produce(s, topic, b, txn=None, p=0):
        r = s.insist(0, 7, S(txn) + struct.pack(">hii", -1, 10000, 1) + S(topic) + struct.pack(">iii", 1, p, len(b)) + b, 14 + len(topic))
        return struct.unpack_from(">q", r, 16 + len(topic))[0]


class Txn:
    def __init__(s, port, id, timeout=60000):
        s.c, s.id, s.seq = Conn(port), id, {}
        s.pid, s.ep = struct.unpack_from(">qh", s.c.insist(22, 1, S(id) + struct.pack(">i", timeout), 4), 6)
        s.head = S(id) + struct.pack(">qh", s.pid, s.ep)

    def send(s, topic, v, key=None):
        s.c.insist(24, 1, s.head + struct.pack(">i", 1) + S(topic) + struct.pack(">ii", 1, 0), 18 + len(topic))
        n = s.seq.get(topic, 0)
        s.seq[topic] = n + 1
        return s.c.produce(topic, batch([v], s.pid, s.ep, n, True, key), s.id)

    def offsets(s, group, topic, o):
        s.c.insist(25, 1, s.head + S(group), 4)
        s.c.insist(28, 1, S(s.id) + S(group) + struct.pack(">qhi", s.pid, s.ep, 1) + S(topic) + struct.pack(">iiq", 1, 0, o) + S(None), 18 + len(topic))

    def end(s, commit=True):
        s.c.insist(26, 1, s.head + bytes([commit]), 4)


def fetch(c, topic, offset, committed=True, size=1 << 20, wait=500):
    "Fetch v4. Returns the error code, the aborted transactions, and the batches as (first, last, attributes, producer, bytes)."
    r = c.ask(1, 4, struct.pack(">iiiibi", -1, wait, 1, size, committed, 1) + S(topic) + struct.pack(">iiqi", 1, 0, offset, size))
    at = 18 + len(topic)
    code, hw, lso, k = struct.unpack_from(">hqqi", r, at)
    at += 22
    aborted = [struct.unpack_from(">qq", r, at + 16 * i) for i in range(k)]
    at += 16 * max(k, 0) + 4
    bs = []
    while at + 61 <= len(r):
        first, n, _, _, _, attrs, delta, _, _, pid = struct.unpack_from(">qiibIhiqqq", r, at)
        bs.append((first, first + delta, attrs, pid, r[at + 61 : at + 12 + n]))
        at += 12 + n
    return code, aborted, bs
