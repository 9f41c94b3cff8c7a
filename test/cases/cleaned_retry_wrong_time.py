"""In a compacted topic with LogAppendTime, the retry of a batch that has been cleaned away is acknowledged with the time of another, later batch.
That happens if the next event that survives is compressed harder than a node does it (here gzip at level 9), or is very large.

Promise: "A retry is acknowledged with its original's time, or with none if all the original's events have been deleted" (docs/topic-settings.md).
Cause: internal/kafka/api/00_produce_rewrite.go, appendTimeIn, takes a batch with no gaps for the one that holds the offset. But a pass may cover
a gap with an empty batch (Gatherer.skipTo), which reads leave out, so the first batch of the read begins after the original.
CONTROL=1 sends the later event uncompressed. The retry then gets no time, which is right."""

import gzip
import json
import os
import random
import struct
import sys
import time

from dl import WORK, Conn, Node, S, batch, crc32c, fetch, until

control = os.environ.get("CONTROL")
n = Node("file://" + os.path.join(WORK, "bucket"))
n.cli(
    "topic",
    "create",
    "t",
    "--partitions",
    "1",
    "--config",
    "cleanup.policy=compact",
    "--config",
    "message.timestamp.type=LogAppendTime",
    "--config",
    "max.compaction.lag.ms=1000",
)
c = Conn(n.port)
(pid,) = struct.unpack_from(">q", c.insist(22, 1, S(None) + struct.pack(">i", 0), 4), 6)


def produce(b):
    return struct.unpack_from(">qq", c.insist(0, 7, S(None) + struct.pack(">hii", -1, 10000, 1) + S("t") + struct.pack(">iii", 1, 0, len(b)) + b, 15), 17)


def gzipped(b):
    b = struct.pack(">h", 1) + b[23:61] + gzip.compress(b[61:], 9)
    return struct.pack(">qiibI", 0, len(b) + 9, -1, 2, crc32c(b)) + b


random.seed(1)
document = json.dumps(
    [{"account": random.randrange(1000), "state": random.choice(["open", "held", "closed"]), "cents": random.randrange(10**5)} for _ in range(600)]
)
original = batch(["first value"], pid, 0, 0, key="k")
first = produce(original)
time.sleep(3)
later = batch([document], key="k")
second = produce(later if control else gzipped(later))
until(lambda: not any(b"first value" in b[4] for b in fetch(c, "t", 0)[2]), 60, "the first value was not cleaned")
retry = produce(original)
print("offset and time of the original:", first, " of the later event:", second, " of the retry:", retry)
if retry[0] != first[0]:
    print("WRONG: the retry got another offset")
    sys.exit(1)
if retry[1] not in (first[1], -1):
    print(f"WRONG: the retry was told that its event was appended {retry[1] - first[1]} ms later than it was")
    sys.exit(1)
