# larger-fetches-time-out

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** A stock librdkafka consumer that is behind has 0.8 Mbit/s to a door, which stands beside the node as a load balancer would. It asks for 1 MiB a fetch, which takes 10 s.
The node sends it 8 MiB, which takes longer than its timeout of 60 s. It drops that, connects again, gets 1 MiB, and is sent 8 MiB again, for good. So it reads a seventh
of what its link carries, and falls ever further behind a topic that takes 40% of that link.

**Promises** 23 (a group catches up) and 24 (it recovers by itself).

**Cause:** the larger-fetches workaround (compat.Fetch.AllowForBacklogs) adds 7 MiB after any full reply. transport.portion is to guard against this, but it counts a reply as slow only if the node's own
write waits, and a relay's buffers take the first at once. A new connection starts small only within 5 s of a slow write (Conn.noteWrite), and the second write ends long before the client gives up.

**Without the trigger.** CONTROL=1 sets max.partition.fetch.bytes one byte higher, which turns the workaround off, and passes. READERS=n has so many share n times the link. Needs tc, with htb.

**Test.** `make cases RUN=larger-fetches-time-out` runs `test/cases/larger_fetches_time_out.py`, and expects it to fail.
