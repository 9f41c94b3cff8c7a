"""A token with "aud": [] and the right client_id is refused as being "for another audience". Ory Hydra writes that for every client that asks for no
audience (ory/hydra issue 3441). --oidc-audience says that a token which "names none" may have one of them as its client_id.
Promise 323, and node --help.
Cause: internal/oidc/verifier.go, judge, looks at client_id only if aud is missing or null, and not if the list is empty.
CONTROL=1 leaves aud out, and passes. Needs cryptography."""

import base64
import http.server
import json
import os
import sys
import threading
import time

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import padding, rsa

from dl import WORK, Node, until


def b64(raw):
    return base64.urlsafe_b64encode(raw).decode().rstrip("=")


key = rsa.generate_private_key(65537, 2048)
keys = {"keys": [{"kty": "RSA", "kid": "a", "n": b64(key.public_key().public_numbers().n.to_bytes(256, "big")), "e": "AQAB"}]}


class Provider(http.server.BaseHTTPRequestHandler):
    def do_GET(h):
        b = json.dumps(keys if h.path == "/keys" else {"issuer": issuer, "jwks_uri": issuer + "/keys"}).encode()
        h.send_response(200)
        h.send_header("Content-Length", str(len(b)))
        h.end_headers()
        h.wfile.write(b)

    def log_message(*_):
        pass


provider = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Provider)
issuer = f"http://127.0.0.1:{provider.server_port}"
threading.Thread(target=provider.serve_forever, daemon=True).start()
n = Node("file://" + os.path.join(WORK, "bucket"), "--super-users", "admin", "--sasl", "oauthbearer", "--oidc-issuer", issuer, "--oidc-audience", "billing")


def login(**claims):
    text = (
        b64(b'{"alg":"RS256","kid":"a"}')
        + "."
        + b64(json.dumps({"iss": issuer, "sub": "admin", "client_id": "billing", "exp": int(time.time()) + 600, **claims}).encode())
    )
    with open(WORK + "/token", "w") as f:
        f.write(text + "." + b64(key.sign(text.encode(), padding.PKCS1v15(), hashes.SHA256())))
    return n.cli("topic", "list", "--token-file", WORK + "/token", check=False)


until(lambda: login(aud="billing").returncode == 0, 60, "a plain token did not log in")
done = login() if os.environ.get("CONTROL") else login(aud=[])
if done.returncode:
    print("WRONG: a token that names no audience was refused:", done.stderr.strip())
    sys.exit(1)
print("it logged in")
