# A stopping node refused a member's leave

**Found by** an independent test of the core.

**How it showed.** Of 30 static Java consumers that were closed just after their coordinator's SIGTERM, three stayed in their groups for 45 s. Each restart meanwhile died of UnreleasedInstanceIdException.

**The cause.** A stopping node is no deputy, so once its shard had closed it answered NOT_COORDINATOR. Java never repeats a leave, and its `close` succeeds.

**An attempt failed.** A node repeated a leave for up to a second, and passed it on even while stopping. Two of 30 still stayed, and in virtual time every leave was still refused.
A likely reason: a stop ends the reading of each connection, and a deputy takes that for a client that has gone, and drops its requests.

**The fix.** A leave is repeated once if its shard closes with it in hand, at any change of owner. A stopping node holds it and passes it on, whatever has become of its connection. The stop already waits half a second for requests under way.

**The cost.** A stop can take that half second longer. A leave whose next owner is not ready by then still gets no answer, as at a node that dies.

**The test.** `TestAStoppingCoordinatorRefusesNoLeave` had 4 refusals of 40 before.
