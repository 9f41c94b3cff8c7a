# An independent review of the greeters in the store

It was of the object `greeters/ID`, in which a node [leaves word of the oldest franz-go](../bugs/l1-false-acks.md) for its next process.

## Found and fixed

- **Trouble with that one key counted against the node.** Its requests were in the class of flushes. With its puts throttled, and no other write under way, the store was reported silent for 28 s of 30.
  That is what fails `/readyz` and makes a node give up its lanes. They are now in the class of packs. The test is `TestGreetersThatCannotBeStoredDoNotMakeTheStoreSilent`.
- **A stranger could make a node write.** ApiVersions comes before a login, so anyone who could reach the port could cause a put a second, push real clients out of the object, and add names that outlast the process.
  A client is now kept only once it has logged in, on the connection where it greeted or a later one. The test is `TestAStrangerLeavesNoWordForTheNextProcess`.

## Read for, and not found

- A namesake gets silence only if its connection does not greet, its correlation ids begin at 0, and its idempotent batch has no leader epoch.
- Memory and each object are bounded. There is one object for a broker id at most, as in `brokers/`.
- No node lists the whole bucket, so the object cannot make an empty one look like a cluster. One from an earlier cluster is only a hint, and a damaged one is replaced.
- The IAM policy covers every key under the prefix. Neither a start nor a stop waits for the store on its account.

## Test changes

One label in `TestTheOldestFranzGoIsProtectedWhereNothingTellsWhatItIs` was reworded. Its input and assertion are the same, so it is as strict.
