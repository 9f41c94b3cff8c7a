"""The part of Confluent's schema registry API that readers use."""

import http.server
import json
import struct
import threading
import urllib.parse


class Registry(http.server.ThreadingHTTPServer):
    def __init__(s):
        s.schemas, s.subjects, s.asked = {}, {}, []

        class H(http.server.BaseHTTPRequestHandler):
            def log_message(*_):
                pass

            def do_GET(h):
                path = [urllib.parse.unquote(x) for x in h.path.split("?")[0].split("/")[1:]]
                s.asked.append(h.path)
                found = s.schemas.get(int(path[2])) if path[0] == "schemas" else s.subjects.get((path[1], int(path[3])))
                body = json.dumps(found or {"error_code": 40403 if path[0] == "schemas" else 40401, "message": "not found"}).encode()
                h.send_response(200 if found else 404)
                h.send_header("Content-Type", "application/vnd.schemaregistry.v1+json")
                h.send_header("Content-Length", str(len(body)))
                h.end_headers()
                h.wfile.write(body)

        super().__init__(("127.0.0.1", 0), H)
        s.url = f"http://127.0.0.1:{s.server_port}"
        threading.Thread(target=s.serve_forever, daemon=True).start()

    def add(s, text, kind="AVRO", subject=None, version=1, references=()):
        "Returns the five bytes that begin a value of this schema."
        id = len(s.schemas) + 1
        s.schemas[id] = {
            "schema": text if isinstance(text, str) else json.dumps(text),
            **({} if kind == "AVRO" else {"schemaType": kind}),
            "references": [dict(zip(("name", "subject", "version"), r)) for r in references],
        }
        s.subjects[subject, version] = {**s.schemas[id], "subject": subject, "version": version, "id": id}
        return struct.pack(">bi", 0, id)
