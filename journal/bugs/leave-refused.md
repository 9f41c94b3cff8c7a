# A stopping node refused a member's leave (open)

**Found by** an independent test of the core.

**How it showed.** Of 30 static Java consumers that were closed just after their coordinator's SIGTERM, three stayed in their groups for 45 s. Each restart meanwhile died of UnreleasedInstanceIdException.

**The cause.** A stopping node is no deputy, so once its shard had closed it answered NOT_COORDINATOR. Java never repeats a leave, and its `close` succeeds.

**An attempt failed.** A node repeated a leave for up to a second, and passed it on even while stopping. Two of 30 still stayed, and in virtual time every leave was still refused.
That was not traced. The node seems to exit before the new owner has answered. Having the stop wait for such leaves is left to try.

**The test.** `TestAStoppingCoordinatorRefusesNoLeave` is expected to fail.
