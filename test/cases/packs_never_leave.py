"""One node with default settings has 20 Mbit/s to the store, and a load of a tenth of that. A producer sends one backlog, which the link carries in
40 s, and in 80 s with its packs. The node never gets over it. Minutes later its link is still full of packs that it gives up and sends again, its unpacked bytes
still grow, acks take many seconds, and /readyz fails half of the time.
Promises 24 (it recovers by itself) and 91 (an overloaded node keeps its work).
Cause: laneio.Lane.packer makes a round of all that is unpacked, up to a third of the tail, and archive.Packer.Pack puts all its packs at once. Each is given up
after 15 s and 1 s a MB (store.Call.Spent), although it is moving. After a slow round packs shrink to 4 MiB, which leaves each 19 s and sends more side by side.
So once more is unpacked than the link carries in about 19 s, nearly all fail together. The next round is larger, and the flushes queue behind it.
CONTROL=1 has a backlog of 8 s, and passes. MBIT, BACKLOG (in seconds of the link) and SECS vary it. Needs tc, with htb."""

import time

from dl import setup_failed, until
from limits_rig import CONTROL, N, Writer, carried, env, finish, formed, narrow, say, store

M, B, SECS = env("MBIT", 20.0), 8 if CONTROL else env("BACKLOG", 40), env("SECS", 240)
store()
n = N(0, memory="2GiB")
formed([n])
n.cli("topic", "create", "payments", "--partitions", "16")
narrow(30, M, "match ip dst 127.0.1.1/32 match ip dport 9000 0xffff")  # from the node to the store
link = M * 1e6 / 8
w = Writer([n], "payments", 16, link / 10000 / 10, size=10000)


def look(label, secs=20):
    began, a, b, unready = time.time(), len(w.waits), carried(30), 0
    for _ in range(secs):
        time.sleep(1)
        unready += not n.ready()
    m, waits = n.metrics(), sorted(w.waits[a:]) or [secs]
    row = dict(
        link_percent=round((carried(30) - b) / link / (time.time() - began) * 100),
        median_ack_s=round(waits[len(waits) // 2], 1),
        unready_s=unready,
        unpacked_MB=int(m["unpacked_bytes"] / 1e6),
        packs=int(m["packs_total"]),
        failed_rounds=int(m['chore_failures_total{cause="store",chore="pack"}']),
    )
    say(label, row)
    return row


if look("steady:", 10)["median_ack_s"] > 2:
    setup_failed("the steady load is too much")
backlog = Writer([n], "payments", 16, link * B / 10000, size=10000, name="backlog")
until(lambda: backlog.sent >= link * B / 10000 * 0.95, 30, "no backlog")
backlog.rate = 0
rows = []
while len(rows) < SECS // 20:
    rows.append(look("after the backlog:"))
    if len(rows) > 1 and all(r["link_percent"] < 60 for r in rows[-2:]):
        say("it has recovered")
        finish(0)
last = rows[-3:]
if all(r["link_percent"] > 80 for r in last) and last[-1]["failed_rounds"] > rows[-4]["failed_rounds"] and last[-1]["unpacked_MB"] > link * 20 / 1e6:
    print(
        f"WRONG: {SECS} s after a backlog of {link * B / 1e6:.0f} MB the link is still full, {last[-1]['failed_rounds']} rounds of packs have failed, {last[-1]['unpacked_MB']} MB are unpacked,",
        f"the median ack takes {last[-1]['median_ack_s']} s, and /readyz failed in {sum(r['unready_s'] for r in last)} of the last 60 s. The link carried {carried(30) / 1e6:.0f} MB for {(len(w.acked) + len(backlog.acked)) / 100:.0f} MB of events.",
    )
    finish(1)
finish(0)
