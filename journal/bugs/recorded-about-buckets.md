# Four recorded leads about buckets that need no change

**Found by** reading the journal and the documents of 5b3c11be.

| lead | finding |
|---|---|
| Commands that write do not check `unsafe/store`. | Fixed since: they all go through `bucketFlags.reach`, which cmd/driftlog/environment_test.go tests. |
| The file store's listing fails if a file goes meanwhile. | Fixed since: it begins again. `TestAListingOutlastsDeletions`. |
| For up to 3 s after its bucket is emptied, a node acknowledges events that are lost. | Those segments are stored. What is gone is the chain before them, which the operator deleted. `TestWhatIsAcknowledgedInAnEmptiedBucketIsThereOnceTheRestIsBack`. A get before each ack would only move the loss to a bucket that is emptied just after it. |
| Beside 7108f58, that build's bugs remain. | They are in its own nodes, and end when those are replaced. A write version that shut it out could only be raised once they had gone. This was not run. |
