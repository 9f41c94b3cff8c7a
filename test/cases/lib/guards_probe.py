"""One small append and one fetch at a time, timed."""

import threading
import time

from dl import batch, fetch


class Probe:
    def __init__(s, connect, topic):
        s.appends, s.fetches, s.on = [], [], True
        a, f, b = connect(), connect(), batch(["x"])
        a.produce(topic, b)
        a.c.settimeout(120)
        fetch(f, topic, 0)
        f.c.settimeout(120)
        s.threads = [
            threading.Thread(target=s.loop, args=x, daemon=True)
            for x in ((s.appends, lambda: a.produce(topic, b)), (s.fetches, lambda: fetch(f, topic, 0, size=100)))
        ]
        for t in s.threads:
            t.start()

    def loop(s, times, ask):
        while s.on:
            began = time.time()
            ask()
            times.append(time.time() - began)
            time.sleep(0.05)

    def stop(s):
        s.on = False
        for t in s.threads:
            t.join()
        print(f"{len(s.appends)} appends took up to {max(s.appends):.1f} s, and {len(s.fetches)} fetches of a stored event up to {max(s.fetches):.1f} s")
