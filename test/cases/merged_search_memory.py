"""In a topic that merges (compression.type=zstd), a node goes far past --memory when it looks for a producer's earlier batches,
if the events compress well (here they are padded records, about 400 to 1). No fault is needed.

A chunk of a pack is 256 KiB as stored, which may be 100 MB as sent. An old retry, or the first batch of a producer's new epoch, has the node
take the whole chunk apart into one buffer that is charged to nothing, and up to 16 such comparisons and 2 searches run at once.

By default eight stock librdkafka producers write for 20 s. Later each has one event refused as too large, and so begins a new epoch, as it
also does after a timeout. HOW=retry has one scripted producer send one old batch again, to two partitions.

Promise: "Resident memory stays under --memory" (docs/guarantees.md, Nodes; promise 36).
Cause: internal/batch/rows.go, asSent (SentBy), called for a whole chunk by sieve.show in internal/log/producers/search.go.
The turns in internal/log/laneio/recaller.go (maxSearches, maxComparisons) bound memory only if a chunk stays as large as it is stored.
CONTROL=1 sends the same events, but leaves out the refused event or the retry, and passes."""

import gzip
import os
import struct
import sys
import time

from dl import WORK, Conn, Node, S, crc32c, files, setup_failed, until, var

control, how = os.environ.get("CONTROL"), os.environ.get("HOW", "librdkafka")
LIMIT, SIZE = 256, 15000
PARTS = 2 if how == "retry" else 8
bucket = os.path.join(WORK, "bucket")
n = Node("file://" + bucket, "--memory", f"{LIMIT}MiB")
stamps = [] if how == "retry" else ["--config", "message.timestamp.type=LogAppendTime"]  # or else the new event must be dated no later than the chunk's last
n.cli("topic", "create", "t", "--partitions", str(PARTS), "--config", "compression.type=zstd", "--config", "max.message.bytes=100000", *stamps)


def peak():
    return int([l for l in open(f"/proc/{n.p.pid}/status") if l.startswith("VmHWM")][0].split()[1]) >> 10


def value(i):
    return (b'{"reading":%d}' % i).ljust(SIZE)


def await_pack():
    until(lambda: any(k.startswith("packs") for k in files(bucket)), 60, "nothing was packed")
    time.sleep(2)
    if peak() > LIMIT:
        setup_failed("the load alone took the node past its limit")
    return peak()


if how == "retry":
    c = Conn(n.port)
    (pid,) = struct.unpack_from(">q", c.insist(22, 1, S(None) + struct.pack(">i", 0), 4), 6)
    now = int(time.time() * 1000)

    def request(seq):
        r = b"\0\0\0" + var(-1) + var(SIZE) + value(seq) + b"\0"
        b = struct.pack(">hiqqqhii", 1, 0, now, now, pid, 0, seq, 1) + gzip.compress(var(len(r)) + r, 1, mtime=0)
        b = struct.pack(">qiibI", 0, len(b) + 9, -1, 2, crc32c(b)) + b
        return (
            S(None) + struct.pack(">hii", -1, 10000, 1) + S("t") + struct.pack(">i", PARTS) + b"".join(struct.pack(">ii", p, len(b)) + b for p in range(PARTS))
        )

    sent = [request(i) for i in range(7000)]
    c.insist(0, 7, sent[0], 15)
    for i in range(1, len(sent), 100):
        for b in sent[i : i + 100]:
            c.send(0, 7, b)
        for b in sent[i : i + 100]:
            if c.recv()[15:17] != b"\0\0":
                setup_failed("an append failed")
    before = await_pack()
    if not control:
        print("the retry of offset 100 got", struct.unpack_from(">q", c.insist(0, 7, sent[100], 15), 17)[0])
else:
    from confluent_kafka import Producer

    ps = [
        Producer(
            {
                "bootstrap.servers": n.addr,
                "enable.idempotence": True,
                "batch.size": 16384,
                "compression.type": "lz4",
                "queue.buffering.max.messages": 100,
                "log_level": 0,
            }
        )
        for _ in range(PARTS)
    ]
    failed = []
    count = 0

    def send(i, v):
        ps[i].produce("t", v, partition=i, on_delivery=lambda e, m: e and failed.append(e.name()))

    def flush():
        if any([p.flush(40) for p in ps]):
            setup_failed("events are not acknowledged")

    end = time.time() + 20
    while time.time() < end:
        for i, p in enumerate(ps):
            p.poll(0)
            for _ in range(90 - len(p)):
                send(i, value(count))
                count += 1
        time.sleep(0.02)
    flush()
    if failed:
        setup_failed(f"appends failed: {failed[:3]}")
    print(f"{count} events of {SIZE} bytes are stored")
    before = await_pack()
    if count * SIZE < 200e6:
        setup_failed("this machine is too slow to fill the chunks")
    if not control:
        for i in range(PARTS):
            send(i, os.urandom(200000))
        flush()
    for i in range(PARTS):
        send(i, b"next")
    flush()
    print("failed events:", failed)
print(f"peak resident memory: {before} MiB before, {peak()} MiB after, with --memory {LIMIT}MiB")
if peak() > LIMIT:
    print(f"WRONG: the node reached {peak()} MiB with --memory {LIMIT}MiB")
    sys.exit(1)
