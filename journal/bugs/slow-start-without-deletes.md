# A member took 14 s to join again after all nodes were replaced

**How it showed.** `make chaos-fresh` failed with seed 275936127. A franz-go member gave up its session while no node was running, which the checker allows. It must then have its partitions again within 10 s, and took 14.1 s.

| at | |
|--:|---|
| 244 s | The store begins to refuse checkpoints, and from 272 s deletes too. |
| 298.6 s | The owner of most lanes freezes, for 20 s. |
| 304.1 s | All other nodes are killed. Five new ones start at 307.7 s. |
| 308.6 s | The member gives up. |
| 312.3 s | The new nodes serve, after 4.6 s. Later in that run, a start took 1.5 s. |
| to 322 s | They and the rig fill all eight cores. One of them is killed at 316.2 s. |
| 322.7 s | The member has its partitions. |

**Two causes.**

1. The proof of the store ends by deleting its objects, and retried that for 3 s while every delete failed. It has done so since before 7108f58. It now goes on half a second after the first failure. `TestDeletesThatFailKeepNoNodeFromStarting` fails without that.
2. No lane had a checkpoint from the last 68 s, so the new nodes had that much to read back. That is `cold-lane`, which is open. We infer that it is what filled the cores, and have no profile.

The first fix takes 2.5 s off this story, which is not enough by itself. Takeovers now come before replicas, and [one node reads each cold lane](../one-cold-reader.md).
That took 10 s off the same story on eight cores, and showed the inference to be right. The checker's 10 s are unchanged.
