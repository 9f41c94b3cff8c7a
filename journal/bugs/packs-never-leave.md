# packs-never-leave

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** One node with default settings has 20 Mbit/s to the store, and a load of a tenth of that. A producer sends one backlog, which the link carries in
40 s, and in 80 s with its packs. The node never gets over it. Minutes later its link is still full of packs that it gives up and sends again, its unpacked bytes
still grow, acks take many seconds, and /readyz fails half of the time.

**Promises** 24 (it recovers by itself) and 91 (an overloaded node keeps its work).

**Cause:** laneio.Lane.packer makes a round of all that is unpacked, up to a third of the tail, and archive.Packer.Pack puts all its packs at once. Each is given up
after 15 s and 1 s a MB (store.Call.Spent), although it is moving. After a slow round packs shrink to 4 MiB, which leaves each 19 s and sends more side by side.
So once more is unpacked than the link carries in about 19 s, nearly all fail together. The next round is larger, and the flushes queue behind it.

**Without the trigger.** CONTROL=1 has a backlog of 8 s, and passes. MBIT, BACKLOG (in seconds of the link) and SECS vary it. Needs tc, with htb.

**Test.** `make cases RUN=packs-never-leave` runs `test/cases/packs_never_leave.py`, and expects it to fail.
