# `verify` failed a sound cluster beside another

**How it showed.** One cluster had a bucket's root, and another the prefix `cluster-b`. `verify` called the second one's objects damage in the first.

**The cause.** It finds the key `cluster` by a listing, which has every key that begins so.

**The fix.** It keeps only that key. **The test** is `TestVerifyLeavesANeighboursPrefixAlone`. It costs nothing.
