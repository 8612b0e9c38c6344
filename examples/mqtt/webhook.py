"""A sample receiver that prints each alert once: webhook.py PORT.

A real one keeps the keys in its database, in the same transaction as the alert's effect.
"""

import base64
import json
import sys
from http.server import BaseHTTPRequestHandler, HTTPServer

seen_keys = set()


class AlertHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        alert = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.headers["Idempotency-Key"] not in seen_keys:
            text = base64.b64decode(alert["payload_base64"]).decode(errors="backslashreplace")
            print(alert["tenant"], alert["key"], text, flush=True)
            seen_keys.add(self.headers["Idempotency-Key"])
        self.send_response(204)
        self.end_headers()

    def log_request(self, *_):
        pass


if __name__ == "__main__":
    HTTPServer(("127.0.0.1", int(sys.argv[1])), AlertHandler).serve_forever()
