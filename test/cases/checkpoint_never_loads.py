"""A node whose link to the store could carry a lane's checkpoint in about 20 s never loads it, so the lane's partitions stay without an owner
for as long as the link stays as it is. The same link carries the load well before the node is restarted, with SIGTERM.
Promises 24 and 48 (it recovers by itself, also after all nodes are replaced), and 57.
Cause: fold.State.loadParts gets all parts at once, and chain.loadOrOther gives each get 15 s whatever its size and however well its bytes flow
(store.Call.Spent). It then drops what it has, and does the same with the other checkpoint. The third try is ended by the 60 s of
lanes.Follower.step. Meanwhile a waiting consumer has the replica load the same parts again every 15 s (replica.liveDriver.Look). Nothing is kept between tries.
CONTROL=1 has a link of 100 Mbit/s, and passes. MBIT, PRODUCERS and READER=0 vary it. Needs tc, with htb."""

import re
import time

from dl import setup_failed, until
from limits_rig import CONTROL, N, Reader, Writer, crowd, env, finish, formed, listing, narrow, opener, say, sh, store, watch

P, M = 512, 100 if CONTROL else env("MBIT", 5.0)
store()
n = N(0, memory="2GiB")
formed([n])
n.cli("topic", "create", "payments", "--partitions", str(P))
crowd(n, "payments", P, env("PRODUCERS", 800), threads=32)
w = Writer([n], "payments", P, 10)
until(lambda: len(w.acked) > 150, 60, "no acks")
narrow(10, M, "match ip src 127.0.1.1/32 match ip sport 9000 0xffff")  # from the store to the node
rs = [Reader([n], "payments", P, start=-1)] if env("READER", 1) else []
before = len(w.acked)
watch(f"at {M} Mbit/s:", 10, [n], [w], rs)
if len(w.acked) < before + 50:
    setup_failed("the link does not carry the load")
n.stop()
keys = [k for k, _ in listing("checkpoint")]
began = time.time()
size = sum(len(opener.open("http://127.0.1.1:9000/driftlog/" + k).read()) for k in keys)
need = time.time() - began
say(f"all {len(keys)} objects of both checkpoints, {size / 1e6:.1f} MB, came over that link in {need:.0f} s")
before = len(w.acked)
n.start()
began = time.time()


def resumed():
    return len(w.acked) > before + 20


watch("restarted:", env("SECS", 150), [n], [w], rs, done=resumed)
if resumed():
    say(f"acks resumed within {time.time() - began:.0f} s")
    finish(0)
sent = int(re.search(r"Sent (\d+)", sh("tc -s class show dev lo classid 1:10"))[1])
waited = time.time() - began
narrow(10, 1000)
watch("on a wide link:", 30, [n], [w], rs, step=5, done=resumed)
print(
    f"WRONG: no ack in {waited:.0f} s after a restart, although the checkpoints take {need:.0f} s to read. The link carried {(sent - size) / 1e6:.0f} MB for their {size / 1e6:.1f} MB.",
    "Acks resumed once it was widened." * resumed(),
)
finish(1)
