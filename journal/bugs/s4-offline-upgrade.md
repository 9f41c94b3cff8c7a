# S4: an upgrade with no node running left a secured cluster open

**How it showed.** All nodes of a secured cluster at write version 1 were stopped, and `driftlog upgrade` succeeded. A node without flags then started, and a stranger read events and set the administrator's password.

**The cause.** The raise records the security of the live nodes. With none it recorded none, though from then on the operator relies on the record.

**The fix.** The raise from version 1 is refused while no node runs. The bucket cannot say instead: a cluster of certificates may have no user and no ACL.

**The test.** "the first raise is refused while no node runs" (a test since deleted).

**The cost.** That one raise needs a running node, in an open cluster too.
