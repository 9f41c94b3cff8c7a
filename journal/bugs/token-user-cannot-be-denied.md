# token-user-cannot-be-denied

**Found by** an independent test with real processes.

**How it showed.** A provider's "sub" is base64 with padding, so it ends in "=". That user logs in by token and can be given rights, but "driftlog acl deny" refuses
to name it, through a node and with --store, and its message is about certificates. The user goes on reading by the grant that all users have.

**Promise.** docs/security.md, OAuth: "No token is revoked sooner. To shut a user out at once, use driftlog acl deny." Under Subjects it says that a user
whose name has "=" must exist first, but a user of tokens never exists in the cluster. The way round is to give that name a password.

**Cause:** internal/auth/identity.go, Policy.checkDenial, takes a name with "=" only if it has a SCRAM credential or is a certificate's subject, even in
a cluster that takes tokens and no certificates.

**The first fix was too wide.** It took a denial of any name wherever tokens were taken. An independent test of it found that a cluster with tokens and certificates then took `CN = till`,
as plain openssl prints it, in silence, and the certificate went on reading.

**Fix.** With tokens and no certificates any name can be denied. With both, so can a name whose `=` are all at its end.

**Test.** `TestAUserOfATokenCanBeDeniedUnlessItPassesForAMisspeltSubject`.

**What is left.** With both, a token's user such as `uid=ann` cannot be told from a misspelt subject. Its denial is refused with an error, until that name has been given a password.
