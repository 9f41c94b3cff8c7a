# token-user-cannot-be-denied

**Found by** an independent test with real processes.

**How it showed.** A provider's "sub" is base64 with padding, so it ends in "=". That user logs in by token and can be given rights, but "driftlog acl deny" refuses
to name it, through a node and with --store, and its message is about certificates. The user goes on reading by the grant that all users have.

**Promise.** docs/security.md, OAuth: "No token is revoked sooner. To shut a user out at once, use driftlog acl deny." Under Subjects it says that a user
whose name has "=" must exist first, but a user of tokens never exists in the cluster. The way round is to give that name a password.

**Cause:** internal/auth/identity.go, Policy.checkDenial, takes a name with "=" only if it has a SCRAM credential or is a certificate's subject, even in
a cluster that takes tokens and no certificates.

**Fix.** A cluster that takes tokens takes a denial of any name.

**Test.** `TestAnyUserOfATokenCanBeDenied`.

**Cost.** In a cluster that takes both tokens and certificates, a denial of a misspelt subject is no longer refused, since it could be a token's user.
