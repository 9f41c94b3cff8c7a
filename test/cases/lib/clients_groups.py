"""What the cases about groups share."""

import os
import socket
import struct
import subprocess
import tempfile

from dl import WORK, Conn, S, setup_failed, spawn, until


def commit(port, group, topic, partitions):
    "Gives a group the offset 1 in each partition."
    Conn(port).insist(
        8,
        2,
        S(group)
        + struct.pack(">i", -1)
        + S("")
        + struct.pack(">qi", -1, 1)
        + S(topic)
        + struct.pack(">i", partitions)
        + b"".join(struct.pack(">iq", p, 1) + S("") for p in range(partitions)),
        14 + len(topic),
    )


def open_door(*nodes):
    door = spawn("door", "--listen", "127.0.0.1:7000", "--nodes", ",".join(nodes))

    def up():
        with socket.socket() as c:
            return c.connect_ex(("127.0.0.1", 7000)) == 0

    until(up, 30, "the door did not open")
    return door


def go_build(source, *modules):
    "Builds a Go program. Its modules come from Go's cache, or else from the usual proxy."
    d = tempfile.mkdtemp(dir=WORK)
    open(d + "/main.go", "w").write(source)
    open(d + "/go.mod", "w").write("module reader\ngo 1.24\n" + "".join(f"require {m}\n" for m in modules))
    cache, proxy = subprocess.run(["go", "env", "GOMODCACHE", "GOPROXY"], capture_output=True, text=True).stdout.split()
    r = subprocess.run(
        ["go", "build", "-mod=mod", "-o", "reader"],
        cwd=d,
        env=dict(os.environ, GOPROXY=f"file://{cache}/cache/download,{proxy}", GOSUMDB="off", GOFLAGS=""),
        capture_output=True,
        text=True,
    )
    if r.returncode:
        setup_failed(r.stderr[-400:])
    return d + "/reader"
