# `recover` and `verify` refused sound buckets, and `verify` miscounted

**Found by** independent tests of backup and recovery, and of the commands' reports.

| how it showed | cause | fix | test |
|---|---|---|---|
| Both commands blamed the credentials if a listing began with an empty page, as S3's does among delete markers. | Their first look at the bucket took a short page for a failure. No other caller does. | It is an answer. | `TestAListingThatBeginsWithAnEmptyPageReachesTheBucket` |
| `recover` refused a copy with 3,000 heartbeats, however old. | The bound was on the listing. A node there might not have listed its own heartbeat either, and would then have deleted none. | The listing keeps the newest 3,000. | `TestTheHeartbeatsOfAllNodesThatEverRanHideNoLivingNode` |
| `verify` failed a recovered cluster for a claim on producer ids that the lag had taken. | The old cluster's claims share a folder with the new one's. | Those below the recovery's first block are passed over. | `TestVerifyCountsNoSkippedOffsetAndMissesNoClaimOfTheOldCluster` |
| `verify` counted a billion events in each recovered partition. | It counted offsets. | It leaves out those that spacers cover. Compaction's gaps still count, so the jump does again once it is in a base. | the same |
| `verify --copy` failed the copy of a cluster that had been stopped in order. | A node that stops leaves markers due, and any such marker was a doubt. | It is none if each lane ends with a stopping owner's receipt, and no heartbeat is a running node's. | `TestVerifyDoubtsNoTransactionOfAClusterThatWasStopped` |

**A wrong guess.** The last fix first asked for no heartbeat at all, and its test failed one run in four: a leaving node's last beat can land after its delete. That beat says that the node is leaving.
A cluster whose last node crashed within two minutes of the stop, or whose receipt a slow store did not take, still fails `--copy`.

**Cost.** A listing of heartbeats takes more requests while there are over 3,000.
