"""A mock OIDC provider on loopback. Needs the Python package cryptography."""

import base64
import http.server
import json
import threading
import time

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import padding, rsa


def b64(raw):
    return base64.urlsafe_b64encode(raw).decode().rstrip("=")


class Provider:
    def __init__(s):
        s.key = rsa.generate_private_key(65537, 2048)
        s.keys = [{"kty": "RSA", "kid": "1", "e": "AQAB", "n": b64(s.key.public_key().public_numbers().n.to_bytes(256, "big"))}]

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(h):
                body = json.dumps({"keys": s.keys} if h.path == "/keys" else {"issuer": s.issuer, "jwks_uri": s.issuer + "/keys"}).encode()
                h.send_response(200)
                h.send_header("Content-Length", str(len(body)))
                h.end_headers()
                h.wfile.write(body)

            def log_message(*_):
                pass

        s.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        s.issuer = f"http://127.0.0.1:{s.server.server_port}"
        threading.Thread(target=s.server.serve_forever, daemon=True).start()
        s.flags = "--oidc-issuer", s.issuer, "--oidc-audience", "events"

    def token(s, user, life=600, kid="1", **claims):
        text = (
            b64(json.dumps({"alg": "RS256", "kid": kid}).encode())
            + "."
            + b64(json.dumps({"iss": s.issuer, "aud": "events", "sub": user, "exp": int(time.time()) + life, **claims}).encode())
        )
        return text + "." + b64(s.key.sign(text.encode(), padding.PKCS1v15(), hashes.SHA256()))
