"""Twelve nodes, all with --memory 256MiB, each own a lane whose producers fit the node's room for them. All but one are killed. The survivor
takes over every lane at once, loads all their producers before any is spilled, and passes --memory by a fifth. In a container it would be killed,
and so would the first node of each later start. Nodes are of one size, and there are only 512 partitions, so this is none of the known bugs about memory.
Promises 36 (resident memory stays under --memory, with no condition) and 48 (all resumes with one node left).
Cause: admission.Shares.ProducerEntries bounds the entries that a node owns only afterwards, by spilling (node.yieldMemory, laneio.Lane.LimitProducers).
lanes.Follower asks for room for a lane's partitions and not for its producers, and fold.State.loadParts restores all of them.
CONTROL=1 has a tenth of the producers, and passes. COLD=1 kills all twelve, and starts one. NODES varies it."""

import threading
import time

from dl import setup_failed, until
from limits_rig import CONTROL, N, Writer, crowd, env, finish, formed, say, store

K, P = env("NODES", 12), 512
store()
nodes = [N(i, memory="256MiB") for i in range(K)]
formed(nodes)
nodes[0].cli("topic", "create", "payments", "--partitions", str(P))
w = Writer(nodes, "payments", P, 10)
ts = [threading.Thread(target=crowd, args=(n, "payments", P, 40 if CONTROL else 400), kwargs={"threads": 4}, daemon=True) for n in nodes]
for t in ts:
    t.start()
until(lambda: not any(t.is_alive() for t in ts), 180, "the producers took too long")
time.sleep(12)
ms = [n.metrics() for n in nodes]
lanes = sum(m["lanes_owned"] for m in ms)
say("lanes", int(lanes), "entries", [int(m["producer_entries"]) for m in ms], "peak MiB", [n.peak() for n in nodes])
if lanes < K - 1:
    setup_failed("too few lanes")
last = min(nodes, key=N.peak)
for n in nodes:
    if n is not last or env("COLD", 0):
        n.p.kill()
if env("COLD", 0):
    last.p.wait()
    last.start()
until(lambda: last.metrics()["lanes_owned"] >= lanes, 90, "the last node did not take all lanes")
time.sleep(15)
say("the last node has all lanes, and its peak is", peak := last.peak(), "MiB")
if peak > 256:
    print(f"WRONG: a node with --memory 256MiB had {peak} MiB resident")
    finish(1)
finish(0)
