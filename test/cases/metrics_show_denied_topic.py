"""/metrics gives a user the name and the traffic of a topic on which an ACL denies that user everything.
Promise: docs/security.md, "Who may do what": /metrics "has the name and lag of each group and topic, unless an ACL denies that user Describe
on it", and "a client cannot learn whether something that it may not describe exists" (test/promises.md 67 and 68).
Cause: internal/node/http.go, serveHTTP, puts only the lag registry through monitor.WithoutDenied. The node's own registry has
driftlog_topic_produced_bytes_total{topic}, driftlog_topic_consumed_bytes_total{topic} and driftlog_producer_held_back_seconds{topic}, and is not filtered.
CONTROL=1 makes the same topic and denial, but sends it no events, and passes."""

import os
import sys

from dl import WORK, setup_failed, until
from guards_secured import Secured, as_user, set_user

store, hidden = "file://" + os.path.join(WORK, "bucket"), "takeover-of-acme"
for u in "admin", "scraper":
    set_user(store, u)
n = Secured(store)
n.admin("topic", "create", hidden, "payments")
n.admin("acl", "allow", "scraper", "--cluster", "--operation", "describe")
n.admin("acl", "deny", "scraper", "--topic", hidden, "--operation", "all")
for t in ["payments"] + [hidden] * (not os.environ.get("CONTROL")):
    n.admin("produce", t, input="a\nb\nc\n")
    n.admin("consume", t, "--group", "ledger", "-n", "1")
page = until(lambda: (p := n.get("/metrics", "scraper")[1]) and 'lag_events{group="ledger",topic="payments"}' in p and p, 20, "/metrics has no lag")
if hidden in n.get("/api/overview", "scraper")[1] + n.cli("topic", "list", *as_user("scraper")):
    setup_failed("the denial is not in force")
print('the console and "topic list" hide', hidden, "from scraper")
if shown := [l for l in page.splitlines() if hidden in l]:
    print("WRONG: /metrics shows scraper a topic that it is denied:", *shown, sep="\n  ")
    sys.exit(1)
print("and so does /metrics")
