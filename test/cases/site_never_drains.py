"""Sixty-four stock idempotent librdkafka producers share a link of 10 Mbit/s, with a queue of 0.5 s, to a node with --memory 256MiB. They use 60% of it.
The node is stopped for 45 s. They never get over that: the link stays full, nearly all that it carries is thrown away, and their backlog keeps growing.
Promises 24 (it recovers by itself), 91 (nothing is refused for load) and 111 (no connection in use is reset for memory).
Cause: transport.Conn's deadlines (deadlines.go, pressedStallTimeout). The backlog makes requests of up to 1 MB, and more of them than the node has room for, so one always waits.
Then each upload that moves under 32 KB in 0.4 s is dropped as "stalled". The node lets in so many at once that the link gives each less than that.
Their clients send them again, and so keep the queue. docs/limits.md states the 0.4 s, but the pauses that hogs.go has for when all links are slow do not cover it.
It takes more waiting requests than fit in a tenth of --memory, on a link of under 80 KB/s for each that does.
CONTROL=1 gives the node 2 GiB, so that none waits, and passes. Needs tc, with htb."""

import collections
import os
import time

from confluent_kafka import Producer

from dl import setup_failed
from limits_rig import CONTROL, N, carried, env, finish, formed, narrow, say, store

M, W, SHARE, SECS = env("MBIT", 10.0), env("PRODUCERS", 64), env("SHARE", 0.6), env("SECS", 200)
store()
n = N(0, memory="2GiB" if CONTROL else env("MEMORY", "256MiB"))
formed([n])
n.cli("topic", "create", "payments", "--partitions", "1")
narrow(11, M, "match ip dport 10000 0xffff", queue_ms=env("QUEUE_MS", 500))  # from the producers to the node
ps = [Producer({"bootstrap.servers": n.addr, "enable.idempotence": True, "log_level": 0, "client.id": f"till-{i}"}) for i in range(W)]
count, value, link = collections.Counter(), os.urandom(10000), M * 1e6 / 8


def done(e, m):
    count["failed" if e else "acked"] += 1


began = time.time()


def look(label, secs):
    t, acked, before = time.time(), count["acked"], carried(11)
    while time.time() < t + secs:
        while count["sent"] < (time.time() - began) * link * SHARE / len(value):
            ps[count["sent"] % W].produce("payments", value, on_delivery=done)
            count["sent"] += 1
        for p in ps:
            p.poll(0)
        time.sleep(0.05)
    row = dict(
        link_percent=round((carried(11) - before) / link / secs * 100),
        acked_percent_of_link=round((count["acked"] - acked) * len(value) / link / secs * 100),
        backlog_MB=(count["sent"] - count["acked"]) / 100,
        failed=count["failed"],
        stalled=int(n.metrics()['kafka_dropped_connections_total{reason="stalled"}']),
    )
    say(label, row)
    return row


if look("steady:", 15)["backlog_MB"] > 2:
    setup_failed("the steady load is too much")
n.stop()
away = look("away:", env("AWAY", 45))
n.start()
rows = []
while len(rows) < SECS // 20:
    rows.append(look("back:", 20))
    if rows[-1]["backlog_MB"] < 2:
        say("it has recovered")
        finish(0)
if rows[-1]["backlog_MB"] > rows[-4]["backlog_MB"] > away["backlog_MB"] and all(r["link_percent"] > 85 for r in rows[-3:]):
    print(
        f"WRONG: {SECS} s after the node came back the backlog has grown from {away['backlog_MB']:.0f} to {rows[-1]['backlog_MB']:.0f} MB. The link is full, but in the last minute only",
        f"{sum(r['acked_percent_of_link'] for r in rows[-3:]) // 3}% of it was acknowledged. The node has dropped {rows[-1]['stalled']} connections as stalled.",
    )
    finish(1)
finish(0)
