# exact-subjects-ignored

**Found by** an independent test with real processes.

**How it showed.** `driftlog upgrade --exact-subjects` exits 0 and changes nothing if the write version is the newest already, as after an earlier `upgrade --exact-subjects=false`.
It does not say that the flag was ignored, and a certificate whose subject has a super user's parts in another order still deletes a topic. Needs openssl, and the previous release in $OLD_BINARY.

**Promise.** its help, "from now on, grants and super users must name a certificate's subject in its own order" (130). subject-order is listed only "until its write version is raised".

**Cause:** upgradeFlags.raise (cmd/driftlog/upgrade.go) applies the flag only inside "u.WriteVersion < u.Newest", and flagsUnused does not count it.

**Fix.** The flag is acted on whether or not there is a version to raise.

**Test.** `TestNoRaiseLeavesSubjectsSharingRightsUnlessTheOperatorSaysSo`.

**Cost.** None.
