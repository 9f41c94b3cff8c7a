# A command with `--store` ignored the catalog's share

**Found by** an independent test of the refusals of small nodes, on real processes.

**How it showed.** Nine runs of `acl allow --store` added 90,000 ACLs beside three nodes of 128 MiB, and all three [shut themselves out](catalog-on-a-smaller-node.md). Through a node the fifth run was refused.
And once `acl remove --store` had removed 96,000 long ACLs, a node of 128 MiB still refused to start, with nothing left to delete.

**The causes.** Only a node knew its share. And the winner of a slot that shrinks the catalog owes a checkpoint, which a command never wrote, so a new node read through all the ACLs.

**The fix.** A command that adds reads the heartbeats, and keeps to the share of the largest node. One that has shrunk a large catalog writes the checkpoint itself.
To have nodes write it would not have helped where none can start.

**The cost.** Such a command lists the heartbeats and gets each. If no node runs, or it cannot read them in 3.5 s, it has no bound, since it is also the way back in.

**The tests.** `TestACommandAddsNoMoreToABucketThanItsNodesWould` and `TestASmallNodeStartsOnceACommandHasRemovedEnoughFromTheBucket`.
