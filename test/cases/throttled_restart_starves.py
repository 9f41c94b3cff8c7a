"""One node is killed about 9 s after a checkpoint of its busy lane, and starts again on a store that allows 15 requests a second. That is twice what docs/sizing.md asks for each
quiet node, and the lane's slots take 25 s to read. The lane has no owner for 110 s to over 170 s: the store serves four to six times the gets that are needed, and refuses
twenty or more for each. It does end, by chance. The script waits for 90 s.
Promises 24 (it recovers by itself) and 414 (consumers read on without an owner).
Likely cause: the node also looks at its ownerless lane (replica.liveDriver.Look), even with no consumer. chain.Follower.readHeads starts the gets of all slots at once, and folds none unless all come.
The look is ended after 15 s, and the next starts from nothing. Those gets take most of what the store allows from the takeover.
CONTROL=1 allows 1,000 requests a second, and passes. LIMIT, SECS and READER=0 vary it."""

import re
import time

from dl import setup_failed, until
from limits_rig import CONTROL, N, Reader, Writer, env, faults, finish, formed, listing, say, store, tally, watch

LIMIT, SECS = 1000 if CONTROL else env("LIMIT", 15), env("SECS", 90)
store("--latency", "30ms..60ms")
n = N(0)
formed([n])
n.cli("topic", "create", "payments", "--partitions", "6")
w = Writer([n], "payments", 6, 100)
rs = [Reader([n], "payments", 6)] if env("READER", 1) else []
until(lambda: len(w.acked) > 300, 60, "no acks")


def newest():
    return 2**63 - 1 - int(re.search(r"/s(\d+)", next(listing("checkpoints/"))[0])[1])


was = newest()
until(lambda: newest() != was, 30, "no checkpoint")
time.sleep(8.5)
n.kill()
w.rate = 5
slots = max(int(m[1]) for k, _ in listing("segments/0") if (m := re.search(r"/s(\d+)", k))) + 1 - newest()
say(slots, "slots follow the checkpoint")
if slots < 300:
    setup_failed("too few slots")
time.sleep(1)
faults({"rate_limit": LIMIT})
before, gets, began = len(w.acked), tally(), time.time()
n.start()


def resumed():
    return len(w.acked) > before + 10


watch("restarted:", SECS, [n], [w], rs, done=resumed)
if resumed():
    say(f"acks resumed within {time.time() - began:.0f} s")
    finish(0)
spent = tally() - gets
print(
    f"WRONG: no ack in {SECS} s, although {slots} slots take {slots / LIMIT:.0f} s to read. The store served {spent['get']} gets, and refused {spent['503']} requests."
)
finish(1)
