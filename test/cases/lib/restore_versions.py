"""A bucket with versioning on MinIO, whose binary is named by $MINIO. It dates versions as S3 does."""

import hashlib
import hmac
import os
import re
import subprocess
import tempfile
import time
import urllib.parse
import urllib.request

import dl
from dl import ENV, WORK, files, port, procs, until

SECRET = ENV["AWS_SECRET_ACCESS_KEY"] = "anyanyany"


class Versioned:
    def __init__(s, versioning=True):
        s.at = f"127.0.0.1:{port()}"
        settings = {"HOME": WORK, "MINIO_ROOT_USER": "any", "MINIO_ROOT_PASSWORD": SECRET, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
        command = [os.environ["MINIO"], "server", "--address", s.at, tempfile.mkdtemp(dir=WORK)]
        procs.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env={**ENV, **settings}))

        def up():
            try:
                return s.ask("PUT", "") is not None
            except OSError:
                pass

        until(up, 90, "MinIO did not start")
        if versioning:
            s.ask(
                "PUT",
                "",
                {"versioning": ""},
                b'<VersioningConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Status>Enabled</Status></VersioningConfiguration>',
            )
        s.url, s.endpoint = "s3://replica/log", ["--s3-endpoint", "http://" + s.at]

    def ask(s, method, key, query={}, body=b""):
        def quote(t):
            return urllib.parse.quote(t, safe="")

        def sha(b):
            return hashlib.sha256(b).hexdigest()

        path = "/replica" + ("/" + urllib.parse.quote(key) if key else "")
        q = "&".join(f"{k}={quote(v)}" for k, v in sorted(query.items()))
        date = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        scope = date[:8] + "/us-east-1/s3/aws4_request"
        h = {"host": s.at, "x-amz-content-sha256": sha(body), "x-amz-date": date}
        text = "\n".join([method, path, q, *(f"{k}:{v}" for k, v in h.items()), "", ";".join(h), sha(body)])
        secret = b"AWS4" + SECRET.encode()
        for part in [*scope.split("/"), "\n".join(["AWS4-HMAC-SHA256", date, scope, sha(text.encode())])]:
            secret = hmac.digest(secret, part.encode(), "sha256")
        h["authorization"] = f"AWS4-HMAC-SHA256 Credential=any/{scope}, SignedHeaders={';'.join(h)}, Signature={secret.hex()}"
        h["content-type"] = "application/octet-stream"
        return urllib.request.urlopen(
            urllib.request.Request(f"http://{s.at}{path}?{q}", body if method == "PUT" else None, h, method=method), timeout=60
        ).read()

    def keys(s):
        found = []
        while page := re.findall(
            "<Key>(.*?)</Key>", s.ask("GET", "", {"list-type": "2", "prefix": "log/", **({"start-after": found[-1]} if found else {})}).decode()
        ):
            found += page
        return found

    def empty(s):
        "As `aws s3 rm --recursive` does."
        for k in s.keys():
            s.ask("DELETE", k)

    def fill(s, folder):
        for k in files(folder):
            s.ask("PUT", "log/" + k, {}, open(os.path.join(folder, k), "rb").read())


class Node(dl.Node):
    def __init__(s, *flags):
        super().__init__(*flags)
        until(lambda: s.cli("topic", "list", check=False).returncode == 0, 90, "the node does not serve")
