"""A secured cluster for the cases, and a tiny client that logs in. Standard library only."""

import base64
import os
import struct
import urllib.error
import urllib.request

from dl import Conn, Node, S, port, run, setup_failed, until

PASSWORD = "a-password-for-tests"


def set_user(store, name, *flags):
    run("user", "set", name, "--store", store, "--password-stdin", *flags, input=PASSWORD + "\n")


def as_user(name):
    return "--user", name, "--password", PASSWORD


class Secured(Node):
    "A node with passwords, whose super user is admin."

    def __init__(s, store, *flags, sasl="scram-sha-512,plain", env={}):
        s.http = port()
        super().__init__(store, "--sasl", sasl, "--super-users", "admin", "--http", f"127.0.0.1:{s.http}", *flags, env=env)
        until(lambda: s.get("/readyz")[0] == 200, 60, "the node is not ready")

    def admin(s, *a, **k):
        return s.cli(*a, *as_user("admin"), **k)

    def get(s, path, user=None, timeout=30):
        r = urllib.request.Request(f"http://127.0.0.1:{s.http}{path}")
        if user:
            r.add_header("Authorization", "Basic " + base64.b64encode(f"{user}:{PASSWORD}".encode()).decode())
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(r, timeout=timeout) as a:
                return a.status, a.read().decode(errors="replace")
        except urllib.error.HTTPError as e:
            return e.code, e.read().decode(errors="replace")
        except OSError as e:
            return 0, str(e)

    def peak(s):
        return int([l for l in open(f"/proc/{s.p.pid}/status") if l.startswith("VmHWM")][0].split()[1]) / 1024

    def cpu(s):
        f = open(f"/proc/{s.p.pid}/stat").read().split()
        return (int(f[13]) + int(f[14])) / os.sysconf("SC_CLK_TCK")


def B(b):
    return struct.pack(">i", len(b)) + b


def login(port, user, name="case", timeout=30):
    c = Conn(port, name)
    c.ask(17, 1, S("PLAIN"))
    c.c.settimeout(timeout)
    if code := struct.unpack_from(">h", c.ask(36, 0, B(f"\0{user}\0{PASSWORD}".encode())))[0]:
        setup_failed(f"login of {user}: {code}")
    return c
