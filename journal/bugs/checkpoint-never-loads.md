# checkpoint-never-loads

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** A node whose link to the store could carry a lane's checkpoint in about 20 s never loads it, so the lane's partitions stay without an owner
for as long as the link stays as it is. The same link carries the load well before the node is restarted, with SIGTERM.

**Promises** 24 and 48 (it recovers by itself, also after all nodes are replaced), and 57.

**Cause:** fold.State.loadParts gets all parts at once, and chain.loadOrOther gives each get 15 s whatever its size and however well its bytes flow
(store.Call.Spent). It then drops what it has, and does the same with the other checkpoint. The third try is ended by the 60 s of
lanes.Follower.step. Meanwhile a waiting consumer has the replica load the same parts again every 15 s (replica.liveDriver.Look). Nothing is kept between tries.

**Without the trigger.** CONTROL=1 has a link of 100 Mbit/s, and passes. MBIT, PRODUCERS and READER=0 vary it. Needs tc, with htb.

**Test.** `make cases RUN=checkpoint-never-loads` runs `test/cases/checkpoint_never_loads.py`, and expects it to fail.
