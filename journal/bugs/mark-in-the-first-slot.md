# A new cluster's mark landed in its catalog's first slot

**Found by** an independent trial that started six nodes at once on an empty bucket, on starved cores. All six exited, with the same build that had made the bucket:

```
the cluster's write version is above this build's: object catalog/000000000000.5a3de47fbc504ef5: written in a newer format: upgrade this node (field 12)
```

No node could ever start there again. Nothing was lost, since nothing had been stored. We saw it once, and did not keep that bucket.

## The cause

Field 12 is the mark's own. A founder puts the mark at `catalog/000000000000`, and then has its driver add the mark to every key. With the mark added, that key is the catalog's first slot.
The driver chose between the two kinds of key anew for each attempt, on the attempt's own goroutine. So a twin of that put, which got a core only after the put had been decided, wrote the mark into the slot.

A starved node makes that likely: it finds the timer for a twin and the first attempt's answer ready together, sends the twin, and goes straight on. A node that loses the race for the mark can do the same with its own object.
Commit 5d572859 has the same code.

## The fix

A request now chooses once, when it begins. With a twin sent at once to a store in memory, the slot was spoilt in 500 of 500 foundings on one core, and in 436 on four. After the fix it was in none.
`TestNoAttemptToPutTheMarkGoesToAMarkedKey` has a retry stand for the late twin, and fails without the fix.

A bucket that shows this message from its first start has no events. Empty it, and start again.
