"""The console's search with an "until" misses an event inside its span, says "Found 0", and offers no "Search on".
One event in 50 is from a till whose clock is an hour fast. All go through one stock producer, which batches them. `consume` finds the event.
Promise 345: "consume and the console find each event with a key, a header or a time, within the limits that the page gives." The only such limit
in docs/finding-events.md is 1,000 events in a row that are past the span. Here no two in a row are.
Cause: internal/monitor/browse.go, BrowseHere, reports as a page's time the greatest timestamp of one batch, and internal/console/page/browser.js,
search, gives a partition up when that is late for two pages in a row. So two events with a wrong clock can end a search.
CONTROL=1 sets that clock right, and passes. Needs Node.js, to run the console's own script."""

import os
import shutil
import subprocess
import sys
import time

from confluent_kafka import Producer

from dl import WORK, Node, port, setup_failed

LIB = os.environ["PYTHONPATH"]
if not shutil.which("node"):
    setup_failed("Node.js is not installed")
http = f"127.0.0.1:{port()}"
n = Node("file://" + os.path.join(WORK, "bucket"), "--http", http)
n.cli("topic", "create", "cards")
now, fast = int(time.time() * 1000), 0 if os.environ.get("CONTROL") else 3600000
p = Producer({"bootstrap.servers": n.addr, "log_level": 0, "linger.ms": 50, "batch.size": 131072})
for i in range(30000):
    p.produce("cards", "x" * 1000, "card-4711" if i == 29000 else "another", timestamp=now - 60000 + i + fast * (i % 50 == 7))
if p.flush(60):
    setup_failed("the events were not stored")
until_ = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(now // 1000))
print("consume finds offset", n.cli("consume", "cards", "--key", "card-4711", "--until", until_, "-f", "%o").strip() or setup_failed("consume found nothing"))
r = subprocess.run(
    ["node", os.path.join(LIB, "movers_page.mjs"), f"http://{http}", WORK, "cards", "card-4711", until_], capture_output=True, text=True, timeout=120
)
if r.returncode or not r.stdout.startswith("Found"):
    setup_failed(r.stdout + r.stderr)
print("the console says:", r.stdout.strip())
if r.stdout.startswith("Found 0"):
    print("WRONG: the search has ended without the event")
    sys.exit(1)
