"""Relays TCP with a delay: limits_delay.py FILE FROM:TO ... FILE holds the round trip in seconds, and may be changed. Nothing is lost or reordered. TCP's own handshake is not delayed, which is kinder than a real link."""

import asyncio
import sys
import time

rtt = 0


async def watch():
    global rtt
    while True:
        try:
            rtt = float(open(sys.argv[1]).read())
        except (OSError, ValueError):
            pass
        await asyncio.sleep(0.1)


async def pipe(r, w):
    q = asyncio.Queue()

    async def out():
        while True:
            at, b = await q.get()
            if (d := at - time.monotonic()) > 0:
                await asyncio.sleep(d)
            if not b:
                return
            w.write(b)
            await w.drain()

    t = asyncio.create_task(out())
    while not t.done():
        try:
            b = await r.read(1 << 18)
        except OSError:
            b = b""
        q.put_nowait((time.monotonic() + rtt / 2, b))
        if not b:
            break
    try:
        await t
    except OSError:
        pass
    w.close()


def relay(to):
    async def f(r, w):
        try:
            r2, w2 = await asyncio.open_connection("127.0.0.1", to)
        except OSError:
            w.close()
            return
        await asyncio.gather(pipe(r, w2), pipe(r2, w))

    return f


async def main():
    for a in sys.argv[2:]:
        f, t = map(int, a.split(":"))
        await asyncio.start_server(relay(t), "127.0.0.1", f)
    await watch()


asyncio.run(main())
