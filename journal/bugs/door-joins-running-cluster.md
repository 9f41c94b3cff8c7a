# A door led its clients to another cluster

**Found by** an independent test of doors, with real processes.

**How it showed.** One of a door's `--nodes` addresses passed to a node of a staging cluster, as pods' addresses do, while the production cluster was paused for 5 s. The door gave its clients to staging, and stayed there.
Their events were acknowledged, and were not in production.

**Cause.** The door followed a cluster that was "made after its own had gone". It judged that by 2 s of silence, and by not having seen the two alive together. Neither shows that a cluster has gone.

| option | |
|---|---|
| Ask when the other cluster was made. | A test cluster that is made during the silence would still take the clients. It also compares two machines' clocks. |
| Follow a cluster that `recover` has made of this one. | A drill makes such a cluster too. And clients must be restarted after a recovery anyway. |
| **Never change.** | Chosen. It is what the manual said that a door does, and the rule and its duration are deleted. |

**Test.** `TestAnotherClusterGetsNoClientsHoweverLongOursIsSilent` replaces the test that pinned the old rule.

Two tests of recoveries had relied on the old rule, and CI found one. They now restart their doors, as the manual says, and assert what they did.

**Cost.** After a recovery, or when a bucket is emptied for a new cluster, doors must be restarted. A door logs that, and the steps of a recovery now say so.
