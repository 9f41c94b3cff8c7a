"""`consume --offset @TIME --until TIME`, and the console's search, give events from before the span, with no warning.
One till's clock was a month fast for one event. From then on, a search for any day's events also gives those of all the days between.
Promise 345: "Broken by a missed event, or one that does not match". docs/finding-events.md: "--offset @TIME and --until TIME give the span."
Cause: cmd/driftlog/consume_filter.go, passes, and internal/batch's Filter hold each event to the span's end only. Its start is just a seek.
CONTROL=1 leaves that one event out, and passes."""

import json
import os
import sys
import time
import urllib.request

from confluent_kafka import Producer

from dl import WORK, Node, port, setup_failed

http = f"127.0.0.1:{port()}"
n = Node("file://" + os.path.join(WORK, "bucket"), "--http", http)
n.cli("topic", "create", "cards")
DAY = 86400000
today = int(time.time() * 1000) // DAY * DAY
p = Producer({"bootstrap.servers": n.addr, "log_level": 0})
if not os.environ.get("CONTROL"):
    p.produce("cards", "a fast clock", "card-9", timestamp=today + 30 * DAY)
for ago in range(10, 0, -1):
    p.produce("cards", f"{ago} days ago", "card-1", timestamp=today - ago * DAY + 3600000)
if p.flush(30):
    setup_failed("the events were not stored")
r = n.cli("consume", "cards", "--key", "card-1", "--offset", f"@{today - 2 * DAY}", "--until", f"@{today - DAY}", check=False)
printed = r.stdout.splitlines()
page = json.load(urllib.request.urlopen(f"http://{http}/api/events?topic=cards&partition=0&key=card-1&time={today - 2 * DAY}&until={today - DAY}"))
print("asked for the day before yesterday; consume printed", printed, r.stderr, "and the console found", len(page["Events"]))
if printed != ["2 days ago"] or len(page["Events"]) != 1:
    print("WRONG: events from before the span were given")
    sys.exit(1)
