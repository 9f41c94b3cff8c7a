# `consume -o @TIME` failed on a healthy node

**Who found it.** An independent test of the operator's tools. It had 48 cold partitions with an event of 15 MB each, on a node of 256 MiB. `consume -p 0 -o @1` failed after 30 s with NOT_LEADER_FOR_PARTITION.

**The cause.** The command sought in all partitions, whatever `-p` said. The node answered as many as it had time for. franz-go then repeated the whole request, so the node began with the same ones each time.

**A wrong guess.** The report suspected that the node advances all seeks together, and so finishes none. It finishes them in order.

**The fix.** `consume`, `group seek` and `topic trim` ask only for the partitions that were named and have no answer yet. They share that loop with the count of a partition's last events.

**The test.** `TestASeekByTimeAsksAgainOnlyForWhatANodeHadNoTimeFor`.
