"""`driftlog upgrade --exact-subjects` exits 0 and changes nothing if the write version is the newest already, as after an earlier `upgrade --exact-subjects=false`.
It does not say that the flag was ignored, and a certificate whose subject has a super user's parts in another order still deletes a topic. Needs openssl, and the previous release in $OLD_BINARY.

Promise: its help, "from now on, grants and super users must name a certificate's subject in its own order" (130). subject-order is listed only "until its write version is raised".
Cause: upgradeFlags.raise (cmd/driftlog/upgrade.go) applies the flag only inside "u.WriteVersion < u.Newest", and flagsUnused does not count it.
CONTROL=1 runs `driftlog security set --exact-subjects` in its place, and passes."""

import os
import subprocess
import sys
import time

import dl
from dl import BIN, WORK, Node, run, setup_failed, until

store, at = "file://" + WORK + "/bucket", lambda n: os.path.join(WORK, n)
for name, subject in ("ca", "/CN=ca"), ("node", "/CN=node"), ("ops", "/O=Kestrel/CN=ops"), ("other", "/CN=ops/O=Kestrel"):
    signed = (
        [] if name == "ca" else ["-CA", at("ca.pem"), "-CAkey", at("ca.key"), "-addext", "basicConstraints=CA:false", "-addext", "subjectAltName=IP:127.0.0.1"]
    )
    if subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-keyout",
            at(name + ".key"),
            "-out",
            at(name + ".pem"),
            "-subj",
            subject,
            *signed,
        ],
        capture_output=True,
    ).returncode:
        setup_failed("openssl")
flags = "--tls-cert", at("node.pem"), "--tls-key", at("node.key"), "--tls-client-ca", at("ca.pem"), "--super-users", "CN=ops,O=Kestrel"


def by(name):
    return ("--tls-ca", at("ca.pem"), "--client-cert", at(name + ".pem"), "--client-key", at(name + ".key"))


dl.BIN = os.environ.get("OLD_BINARY") or setup_failed("OLD_BINARY is not set")
n = Node(store, *flags)
n.cli("topic", "create", "payments", *by("ops"))
n.stop()
dl.BIN = BIN
run("security", "set", "--store", store, "--exact-subjects=false")  # as a cluster has it that 7108f58 secured
n = Node(store, *flags)
until(lambda: run("upgrade", "--store", store, "--exact-subjects=false", check=False).returncode == 0, 40, "the first upgrade failed")
r = run(*(["security", "set"] if os.environ.get("CONTROL") else ["upgrade"]), "--store", store, "--exact-subjects", check=False)
print("exit", r.returncode, r.stdout, r.stderr)
time.sleep(6)
d = n.cli("topic", "delete", "payments", *by("other"), check=False)
print("a deletion by O=Kestrel,CN=ops:", d.returncode, d.stdout, d.stderr)
if r.returncode == 0 and d.returncode == 0 and "subject" not in r.stdout + r.stderr:
    print("WRONG: --exact-subjects was taken in silence, and another subject still has the rights of the super user")
    sys.exit(1)
