"""A relay that can hold what clients send, logins, and a door. Standard library only."""

import os
import socket
import struct
import subprocess
import threading

from dl import Conn, S, batch, run, setup_failed, spawn, until


def listening(p):
    with socket.socket() as c:
        return c.connect_ex(("127.0.0.1", p)) == 0


def exactly(c, k):
    b = b""
    while len(b) < k:
        if not (x := c.recv(k - len(b))):
            raise ConnectionError
        b += x
    return b


class Link:
    "One relayed connection. While it is cut, the client's requests and its close wait in the relay."

    def __init__(s, client, target):
        s.client, s.node, s.cut, s.held, s.keys, s.closed = client, socket.create_connection(("127.0.0.1", target)), False, [], set(), False
        s.node.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def up(s, cut_at):
        try:
            while True:
                head = exactly(s.client, 4)
                frame = head + exactly(s.client, struct.unpack(">i", head)[0])
                key = struct.unpack_from(">h", frame, 4)[0]
                s.keys.add(key)
                s.cut = s.cut or cut_at(key, frame)
                s.held.append((key, frame)) if s.cut else s.node.sendall(frame)
        except OSError:
            s.closed = True
            if not s.cut:
                s.close()

    def down(s):
        try:
            while b := s.node.recv(1 << 16):
                if not s.cut:
                    s.client.sendall(b)
        except OSError:
            pass
        if not s.cut:
            s.close()

    def close(s):
        for c in s.client, s.node:
            try:
                c.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


class Relay:
    "cut_at(api key, frame) says whether a connection is cut from that request on."

    def __init__(s, target=None):
        s.l = socket.create_server(("127.0.0.1", 0))
        s.port = s.l.getsockname()[1]
        s.addr = f"127.0.0.1:{s.port}"
        s.target, s.links, s.cut_at = target, [], lambda *_: False
        threading.Thread(target=s.accept, daemon=True).start()

    def accept(s):
        while True:
            c = s.l.accept()[0]
            try:
                link = Link(c, s.target)
            except (OSError, TypeError):
                c.close()
                continue
            s.links.append(link)
            threading.Thread(target=link.up, args=(lambda *a: s.cut_at(*a),), daemon=True).start()
            threading.Thread(target=link.down, daemon=True).start()

    def cut(s):
        return [l for l in s.links if l.cut]


PASSWORD = "a-password-for-tests"


def set_user(store, name):
    run("user", "set", name, "--store", store, "--password-stdin", input=PASSWORD + "\n")


def as_user(name):
    return "--user", name, "--password", PASSWORD


SECURED = "--sasl", "scram-sha-512,plain", "--super-users", "admin"


def login(port, user, name="case", source="127.0.0.1", first=b""):
    c = Conn(port, name)
    c.c = socket.create_connection(("127.0.0.1", port), 30, (source, 0))
    c.c.sendall(first)
    c.ask(17, 1, S("PLAIN"))
    b = f"\0{user}\0{PASSWORD}".encode()
    if code := struct.unpack_from(">h", c.ask(36, 0, struct.pack(">i", len(b)) + b))[0]:
        setup_failed(f"login of {user}: {code}")
    return c


def append(c, topic, value):
    "One attempt. Returns the error code and the offset."
    b = batch([value])
    return struct.unpack_from(
        ">hq", c.ask(0, 7, S(None) + struct.pack(">hii", -1, 10000, 1) + S(topic) + struct.pack(">iii", 1, 0, len(b)) + b), 14 + len(topic)
    )


def open_door(listen, *nodes):
    door = spawn("door", "--listen", f"127.0.0.1:{listen}", "--nodes", ",".join(nodes))
    until(lambda: listening(listen), 30, "the door did not open")
    return door


def kafka_tool(main, *a):
    "Takes the jars from $KAFKA_APPS."
    if not os.environ.get("KAFKA_APPS"):
        setup_failed("KAFKA_APPS is not set")
    r = subprocess.run(
        ["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", os.environ["KAFKA_APPS"] + "/*", "org.apache.kafka.tools." + main, *a],
        capture_output=True,
        text=True,
        timeout=120,
    )
    if r.returncode:
        setup_failed(r.stdout + r.stderr[-400:])
    return r.stdout
