"""A CA and its certificates in the case's folder. Needs openssl."""

import os
import subprocess

from dl import WORK, setup_failed


def certificate(name):
    "Returns the paths of the certificate and its key. The first must be called ca."

    def at(n, end):
        return os.path.join(WORK, n + end)

    signed = (
        []
        if name == "ca"
        else ["-CA", at("ca", ".pem"), "-CAkey", at("ca", ".key"), "-addext", "basicConstraints=CA:false", "-addext", "subjectAltName=IP:127.0.0.1"]
    )
    r = subprocess.run(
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
            at(name, ".key"),
            "-out",
            at(name, ".pem"),
            "-subj",
            "/CN=" + name,
            *signed,
        ],
        capture_output=True,
    )
    if r.returncode:
        setup_failed(r.stderr)
    return at(name, ".pem"), at(name, ".key")
