"""A provider's "sub" is base64 with padding, so it ends in "=". That user logs in by token and can be given rights, but "driftlog acl deny" refuses
to name it, through a node and with --store, and its message is about certificates. The user goes on reading by the grant that all users have.
Promise: docs/security.md, OAuth: "No token is revoked sooner. To shut a user out at once, use driftlog acl deny." Under Subjects it says that a user
whose name has "=" must exist first, but a user of tokens never exists in the cluster. The way round is to give that name a password.
Cause: internal/auth/identity.go, Policy.checkDenial, takes a name with "=" only if it has a SCRAM credential or is a certificate's subject, even in
a cluster that takes tokens and no certificates.
CONTROL=1 leaves out the padding, and passes. Needs the Python package cryptography."""

import os
import sys
import time

from dl import WORK, run, setup_failed
from guards_oidc import Provider
from guards_secured import Secured

store, provider = "file://" + os.path.join(WORK, "bucket"), Provider()
user = "pT3hYq0m8WcVb1xJd9KfR2sLz7uNaE5oGiC4vHy6BQk" + "=" * (not os.environ.get("CONTROL"))
n = Secured(store, *provider.flags, sasl="oauthbearer")


def by(name, *a, **k):
    path = os.path.join(WORK, "token")
    open(path, "w").write(provider.token(name))
    return n.cli(*a, "--token-file", path, **k)


by("admin", "topic", "create", "payments")
by("admin", "produce", "payments", input="card-1\n")
by("admin", "acl", "allow", "*", "--topic", "payments", "--operation", "read")
if by(user, "consume", "payments", "--exit") != "card-1\n":
    setup_failed("the user cannot read")
deny = "acl", "deny", user, "--topic", "*", "--operation", "all"
for r in by("admin", *deny, check=False), run(*deny, "--store", store, check=False):
    print("acl deny exits with", r.returncode, r.stderr.strip()[:110])
time.sleep(3)
if by(user, "consume", "payments", "--exit", check=False).stdout:
    print("WRONG:", user, "cannot be shut out, and still reads the topic")
    sys.exit(1)
print(user, "is shut out")
