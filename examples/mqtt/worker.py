"""Posts one shard of all tenants' alerts to a webhook: worker.py INDEX/COUNT WEBHOOK_URL.

It commits only alerts that the webhook has accepted, so a restart repeats some and loses none.
A repeat has the same Idempotency-Key. It exits on any failure, for its supervisor to restart it.
"""

import json
import sys
import time
import urllib.request

from pawl_http import OPENER, TIMEOUT_SECONDS, open_request

COMMIT_INTERVAL_SECONDS = 1


def post_alert(webhook_url, alert):
    headers = {"Content-Type": "application/json", "Idempotency-Key": json.loads(alert)["id"]}
    request = urllib.request.Request(webhook_url, alert, headers)
    OPENER.open(request, timeout=TIMEOUT_SECONDS).close()


def run_worker(shard, webhook_url):
    fields = {}
    uncommitted_id = None
    committed_at = time.monotonic()
    for line in open_request("GET", f"/v1/outputs?subscription=alerts&shard={shard}"):
        name, _, value = line.rstrip(b"\n").partition(b": ")
        if name:
            fields[name] = value
        elif fields.get(b"event") == b"problem":
            sys.exit(f"the stream failed: {fields[b'data']}")
        elif line == b"\n" and b"data" in fields:
            post_alert(webhook_url, fields.pop(b"data"))
            uncommitted_id = fields.pop(b"id")
        # An idle stream has keepalive comments, so the last alert is committed too.
        if uncommitted_id and time.monotonic() - committed_at >= COMMIT_INTERVAL_SECONDS:
            open_request("PUT", "/v1/subscriptions/alerts/cursor", uncommitted_id).close()
            uncommitted_id = None
            committed_at = time.monotonic()
    sys.exit("the node ended the stream")


if __name__ == "__main__":
    run_worker(*sys.argv[1:])
