# A node left the maps after a flood had ended

**The simulator's check was wrong, and was replaced.** No node changed.

**How it showed.** `TestOverloadOfEveryLinkMovesNoLane` failed at seed 44, once the join of two lines of work had dealt the seeds anew. A spare member had been given a partition, and left the maps 4.6 s after the flood.

**The cause.** The test ends all appends, and the nodes work off their clients' backlogs at different times. This one had no request for 3.5 s while its neighbours had some, which is when a node is meant to leave the maps.
It keeps its lane, and comes back with its next client. In the 600 floods of `make sim`, 99 other nodes did the same and passed, since the check looked at the maps only for a member that had been given partitions.

| attempt | |
|---|---|
| Have simulated nodes time their appends, as real ones do, so that one which keeps a client waiting counts no silence. | The node left 1.5 s later, and the seed failed at five times the capacity too. |
| Have a node that was strained ignore the clients of strained neighbours. | It left 1 s later, since strain comes and goes as a backlog ends. It would also delay finding a real cut under load. |
| Let no node leave the maps during the flood itself. | Two owners do, in seeds 14 and 99, which the old check allowed too. Each has had no request for 3.5 s. Why not was not traced. |

**The new check** covers every node: none may leave the maps unless it has had no client for 3.5 s. A spare member may not leave them during the flood at all.
It allows one thing that the old one did not: a member that was given partitions leaves the maps after the load has ended, and after 3.5 s with no client.
A second reader, who did not write it, has checked the change. 5d572859 did not fail the old check in under three minutes of further seeds on shared cores, a run that was cut short and not counted.
