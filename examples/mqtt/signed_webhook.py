"""A sample receiver that verifies each alert and prints it once: signed_webhook.py PORT SECRETS_FILE.

SECRETS_FILE has a line "TENANT SECRET" for each tenant, whose webhook has the path /TENANT.
A real receiver keeps the ids in its database, in the same transaction as the alert's effect.
"""

import base64
import hmac
import json
import sys
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

MAX_CLOCK_DIFFERENCE_SECONDS = 300

secrets_by_tenant = {}
seen_ids = set()


def compute_signature(secret, alert_id, timestamp, body):
    key = base64.b64decode(secret.removeprefix("whsec_"))
    digest = hmac.digest(key, f"{alert_id}.{timestamp}.".encode() + body, "sha256")
    return b"v1," + base64.b64encode(digest)


def is_authentic(secret, headers, body):
    timestamp = headers.get("webhook-timestamp", "")
    expected = compute_signature(secret, headers.get("webhook-id"), timestamp, body)
    return (
        hmac.compare_digest(expected, headers.get("webhook-signature", "").encode())
        and abs(time.time() - int(timestamp)) <= MAX_CLOCK_DIFFERENCE_SECONDS
    )


class AlertHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        tenant = self.path.removeprefix("/")
        body = self.rfile.read(int(self.headers["Content-Length"]))
        secret = secrets_by_tenant.get(tenant)
        is_accepted = secret is not None and is_authentic(secret, self.headers, body)
        if is_accepted and (tenant, self.headers["webhook-id"]) not in seen_ids:
            alert = json.loads(body)
            text = base64.b64decode(alert["payload_base64"]).decode(errors="backslashreplace")
            print(tenant, alert["key"], text, flush=True)
            seen_ids.add((tenant, self.headers["webhook-id"]))
        self.send_response(204 if is_accepted else 401)
        self.end_headers()

    def log_request(self, *_):
        pass


if __name__ == "__main__":
    secrets_by_tenant.update(line.split() for line in Path(sys.argv[2]).read_text().splitlines())
    HTTPServer(("127.0.0.1", int(sys.argv[1])), AlertHandler).serve_forever()
