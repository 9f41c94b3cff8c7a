# Three faults of buckets in folders

**Found by** independent tests of the operator's tools, and the third by a review of the code.

## Every user of the machine could read them

**How it showed.** Under the usual umask, a `file://` bucket and the directories of `store --dir` and `dev` showed anyone the events, the password hashes and the nodes' key.

**Cause.** Folders were made 0755 and files 0644.

**Fix.** A `file://` bucket makes them 0700 and 0600, and a node closes the folders that are there already. The local store closes `objects/`.
The first plan was to close the bucket's root, but that may hold other things, or be a volume that belongs to root. And with private files, a command under `sudo`
would have left a catalog slot that no node can read. So root gives what it writes to the bucket's owner.

**Tests.** `TestOtherUsersCanReadNeitherOldObjectsNorNew`, `TestWhatIsWrittenBelongsToTheBucketsOwner`, `TestOtherUsersCannotReadTheObjects`.

**Cost.** A backup, and every node and command, must run as the owner or as root.

## A copied folder looked unmounted

**How it showed.** `verify` said "the store's directory is gone" of a bucket that had been copied to a folder object by object.

**Cause.** The empty folder `~drafts` was the sign that the mount is there, and such a copy has none.

**Fix.** In a folder that is opened without it, `catalog/` is the sign. **Test:** `TestACopiedFolderIsABucketUntilItIsGone`. It costs nothing.

## A listing failed if a file went meanwhile

**Cause.** That was on purpose, since skipping the file could hide both an old checkpoint and its successor. But each such failure counted against the store, and ten gave a chore up.

**Fix.** The listing begins again, up to 64 times. **Test:** `TestAListingOutlastsDeletions`.
