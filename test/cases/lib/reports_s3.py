"""The local store behind a proxy, whose hook may answer a request itself or change the answer's headers."""

import http.client
import http.server
import socket
import threading

from dl import port, spawn, until


def proxied_store(before=lambda h: None, after=lambda h, headers: None):
    "before returns None, or a status and an XML body. The result is the proxy's endpoint."
    inner = port()
    spawn("store", "--in-memory", "--latency", "1ms..2ms", "--listen", f"127.0.0.1:{inner}")

    def up():
        with socket.socket() as c:
            return c.connect_ex(("127.0.0.1", inner)) == 0

    until(up, 30, "the store did not start")

    class H(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def log_message(*_):
            pass

        def do_GET(h):
            size = int(h.headers.get("Content-Length", 0))
            body = h.rfile.read(size)
            if len(body) < size:
                h.close_connection = True
                return
            if own := before(h):
                status, data, headers = own[0], own[1].encode(), {"Content-Type": "application/xml", "Date": h.date_time_string()}
            else:
                c = http.client.HTTPConnection("127.0.0.1", inner)
                c.request(h.command, h.path, body, dict(h.headers))
                r = c.getresponse()
                status, data = r.status, r.read()
                c.close()
                headers = {k: v for k, v in r.getheaders() if k.lower() not in ("content-length", "transfer-encoding")}
                after(h, headers)
            h.send_response_only(status)
            for k, v in {**headers, "Content-Length": len(data)}.items():
                h.send_header(k, v)
            h.end_headers()
            h.wfile.write(data)

        do_PUT = do_POST = do_DELETE = do_GET

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 512

        def handle_error(*_):
            pass

    server = Server(("127.0.0.1", 0), H)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"
