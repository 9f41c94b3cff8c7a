# What was suspected, and not shown

Independent reviews left these suspicions. Each is now proved or dismissed, but for the last two.

| suspicion | verdict |
|---|---|
| A stray key under `checkpoints/` stops every takeover. | True, and [fixed](stray-keys.md). |
| A late retry under LogAppendTime hangs. | True, and [fixed](h13-endless-searches.md). |
| A Produce of over 32,768 entries is retried for ever. | True: see [its page](wide-produce.md). |
| Pipelined changes of ACLs reorder. | Every change is now [a barrier](l8-order-on-a-connection.md). |
| The cluster's settings are judged by a stale policy. | The node now reads the catalog, and judges again ([33_alter_configs.go](../../internal/kafka/api/33_alter_configs.go)). |
| Lanes merge without regard to their groups' bytes. | See [groups' memory](m2-groups-memory.md). |
| A woken node of 0.1 deletes parts that version 2 needs. | True, and [fixed](parts-after-the-raise.md). |
| A hung `file://` mount uses up a node's threads. | True by reading, and [fixed](hung-mount.md). |
| KafkaJS stopped with "Failed to find group coordinator". | The client's. By its source it asks each broker once, and gives up for good if all those requests fail. A node with no owner names itself, so that takes a connection that breaks or times out at every node in turn. |
| Java 4.4 died with "There are no in-flight requests", when old addresses led to nodes with other ids. | Not reproduced. From write version 2 a node no longer tells a client to start afresh for a wrong node id, so that trigger is gone. |
| The bench once reported 228 blocks that did not match. | Not proved, since its records are gone. [The likely cause](../crews-measured.md) was in the bench, and no run that drained has shown it. |
