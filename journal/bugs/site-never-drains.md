# site-never-drains

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** Sixty-four stock idempotent librdkafka producers share a link of 10 Mbit/s, with a queue of 0.5 s, to a node with --memory 256MiB. They use 60% of it.
The node is stopped for 45 s. They never get over that: the link stays full, nearly all that it carries is thrown away, and their backlog keeps growing.

**Promises** 24 (it recovers by itself), 91 (nothing is refused for load) and 111 (no connection in use is reset for memory).

**Cause:** transport.Conn's deadlines (deadlines.go, pressedStallTimeout). The backlog makes requests of up to 1 MB, and more of them than the node has room for, so one always waits.
Then each upload that moves under 32 KB in 0.4 s is dropped as "stalled". The node lets in so many at once that the link gives each less than that.
Their clients send them again, and so keep the queue. docs/limits.md states the 0.4 s, but the pauses that hogs.go has for when all links are slow do not cover it.
It takes more waiting requests than fit in a tenth of --memory, on a link of under 80 KB/s for each that does.

**Without the trigger.** CONTROL=1 gives the node 2 GiB, so that none waits, and passes. Needs tc, with htb.

**Test.** `make cases RUN=site-never-drains` runs `test/cases/site_never_drains.py`, and expects it to fail.
