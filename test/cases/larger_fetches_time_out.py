"""A stock librdkafka consumer that is behind has 0.8 Mbit/s to a door, which stands beside the node as a load balancer would. It asks for 1 MiB a fetch, which takes 10 s.
The node sends it 8 MiB, which takes longer than its timeout of 60 s. It drops that, connects again, gets 1 MiB, and is sent 8 MiB again, for good. So it reads a seventh
of what its link carries, and falls ever further behind a topic that takes 40% of that link.
Promises 23 (a group catches up) and 24 (it recovers by itself).
Cause: the larger-fetches workaround (compat.Fetch.AllowForBacklogs) adds 7 MiB after any full reply. transport.portion is to guard against this, but it counts a reply as slow only if the node's own
write waits, and a relay's buffers take the first at once. A new connection starts small only within 5 s of a slow write (Conn.noteWrite), and the second write ends long before the client gives up.
CONTROL=1 sets max.partition.fetch.bytes one byte higher, which turns the workaround off, and passes. READERS=n has so many share n times the link. Needs tc, with htb."""

import time

from dl import until
from limits_rig import CONTROL, Door, N, Reader, Writer, carried, env, finish, formed, narrow, say, store

R = env("READERS", 1)
M, SECS = 0.8 * R, env("SECS", 220)
store()
n = N(0, "--door-listen", "127.0.0.1:14000", memory="2GiB")
formed([n])
n.cli("topic", "create", "payments", "--partitions", "1")
w = Writer([n], "payments", 1, 500, size=10000, **{"batch.size": 100000})
until(lambda: w.sent >= 1000, 60, "no backlog")
w.rate = 4
until(lambda: len(w.acked) >= 1000, 60, "no acks")
door = Door([n])
narrow(10, M, "match ip sport 19968 0xfe00", queue_ms=200)  # from the door to its clients
rs = [Reader([door], "payments", 1, name=f"ledger-{i}", **{"max.partition.fetch.bytes": (1 << 20) + 1} if CONTROL else {}) for i in range(R)]


def read():
    return sum(len(r.got) for r in rs) / 100


def behind():
    return len(w.acked) / 100 - read() / R


first = behind()
for _ in range(SECS // 20):
    time.sleep(20)
    say(f"the link has carried {carried(10) / 1e6:.1f} MB, {read():.1f} MB are read, and a reader is {behind():.1f} MB behind")
    if behind() < first / 3:
        say("it is catching up")
        finish(0)
if behind() > first and read() < carried(10) / 1e6 * 0.4:
    print(
        f"WRONG: in {SECS} s the link carried {carried(10) / 1e6:.0f} MB, of which {read():.1f} were read. A reader that was {first:.0f} MB behind is now {behind():.0f} MB behind."
    )
    finish(1)
finish(0)
