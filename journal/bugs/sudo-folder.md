# After root had run a command on a restored folder, its nodes never started

**Found by** an independent test of restores.

**How it showed.** A `file://` bucket was restored object by object, and root ran `doctor` on it. Nodes then got "permission denied" for `~drafts`.

**Cause.** The command made that folder as root's. It is also the folder from which the bucket's owner is learnt.

**Fix.** A new `~drafts` goes to the owner of `catalog/`, at no cost.

**Test.** `TestTheDraftsOfARestoredBucketBelongToItsOwner`.
