"""A small schema registry with Confluent's API, encoders for its wire format, and a reader of exports. Needs pyarrow."""

import http.server
import json
import struct
import threading

from dl import setup_failed, var


class Registry:
    "schemas has each id's answer. The refusals are those of Confluent's registry."

    def __init__(s):
        s.schemas, s.subjects, s.asked = {}, {}, []

        class H(http.server.BaseHTTPRequestHandler):
            def log_message(*_):
                pass

            def do_GET(h):
                path = h.path.split("?")[0].strip("/").split("/")
                s.asked.append(h.path)
                status, body = 404, {"error_code": 404, "message": "HTTP 404 Not Found"}
                if path[:2] == ["schemas", "ids"] and -(2**31) <= int(path[2]) < 2**31:  # the id is a Java Integer, and another number matches no route
                    status, body = (
                        (200, s.schemas[int(path[2])]) if int(path[2]) in s.schemas else (404, {"error_code": 40403, "message": f"Schema {path[2]} not found"})
                    )
                elif path[0] == "subjects" and path[1] in s.subjects:
                    status, body = 200, s.subjects[path[1]]
                b = json.dumps(body).encode()
                h.send_response(status)
                h.send_header("Content-Type", "application/vnd.schemaregistry.v1+json")
                h.send_header("Content-Length", str(len(b)))
                h.end_headers()
                h.wfile.write(b)

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), H)
        s.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def avro(s, id, schema, **more):
        s.schemas[id] = {"schema": json.dumps(schema), **more}

    def protobuf(s, id, text, **more):
        s.schemas[id] = {"schemaType": "PROTOBUF", "schema": text, **more}


def framed(id, payload, path=None):
    "path is a Protobuf message's place in its file."
    return b"\0" + struct.pack(">i", id) + (b"" if path is None else b"\0" if path == [0] else b"".join(map(var, [len(path), *path]))) + payload


def avro_bytes(b):
    return var(len(b)) + b


def uvar(n):
    o = b""
    while n > 127:
        o += bytes([n & 127 | 128])
        n >>= 7
    return o + bytes([n])


def pb(number, v):
    "One Protobuf field."
    if isinstance(v, float):
        return uvar(number << 3 | 1) + struct.pack("<d", v)
    if isinstance(v, int):
        return uvar(number << 3) + uvar(v & 2**64 - 1)
    return uvar(number << 3 | 2) + uvar(len(v)) + v


def send(node, topic, values, **config):
    from confluent_kafka import Producer

    p, failed = Producer({"bootstrap.servers": node.addr, "enable.idempotence": True, "log_level": 0, **config}), []
    for v in values:
        p.produce(topic, **(v if isinstance(v, dict) else {"value": v}), partition=0, on_delivery=lambda e, _: e and failed.append(e))
    if p.flush(60) or failed:
        setup_failed(f"producing: {failed}")


def exported(folder):
    "The rows of all files, by offset."
    import glob

    import pyarrow.parquet

    return sorted((r for f in glob.glob(folder + "/day=*/*.parquet") for r in pyarrow.parquet.ParquetFile(f).read().to_pylist()), key=lambda r: r["offset"])
