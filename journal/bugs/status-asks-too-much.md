# status-asks-too-much

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** Twelve groups are behind in 512 partitions, on a node with --memory 256MiB. "driftlog status" asks how far in a request that the node refuses
for its size. It retries that for half a minute, then prints "-" under BEHIND BY for every group, says nothing of why, and exits with 0.
Each further 10,000 lagging partitions add as much waiting. With 512 MiB it takes about 6,500 of them, and with 2 GiB a topic's name of 130 bytes.

**Promise.** docs/monitoring.md, "driftlog status  # each group's LAG and BEHIND BY". docs/limits.md gives such a node room for 300 of these groups.

**Cause:** cmd/driftlog/group_seconds.go, addSeconds, sends up to format.MaxLagCommits (10,000) commits as JSON in one DescribeCluster, and drops the error.
A node takes only 190 KB of such a request with 256 MiB (decodedCost in internal/kafka/api/apis.go).

**Without the trigger.** CONTROL=1 gives the node 2 GiB, and passes.

**Test.** `make cases RUN=status-asks-too-much` runs `test/cases/status_asks_too_much.py`, and expects it to fail.
