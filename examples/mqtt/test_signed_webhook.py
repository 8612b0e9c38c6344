"""Tests the signed webhook on a local server: python3 -m unittest discover examples/mqtt."""

import base64
import contextlib
import http.client
import io
import json
import time
import unittest

import signed_webhook
from test_examples import start_server

SECRET = "whsec_" + base64.b64encode(bytes(32)).decode()
OTHER_SECRET = "whsec_" + base64.b64encode(b"1" * 32).decode()


class WebhookTest(unittest.TestCase):
    def setUp(self):
        signed_webhook.secrets_by_tenant["acme"] = SECRET
        self.server, _ = start_server(self, signed_webhook.AlertHandler)
        self.output = self.enterContext(contextlib.redirect_stdout(io.StringIO()))

    def post_alert(self, alert_id, secret, age_seconds=0):
        body = json.dumps({"key": "bus", "payload_base64": "gA=="}).encode()
        timestamp = int(time.time()) - age_seconds
        headers = {
            "webhook-id": alert_id,
            "webhook-timestamp": timestamp,
            "webhook-signature": signed_webhook.compute_signature(secret, alert_id, timestamp, body),
        }
        with contextlib.closing(http.client.HTTPConnection(*self.server.server_address)) as client:
            client.request("POST", "/acme", body, headers)
            return client.getresponse().status

    def test_prints_binary_alert_once(self):
        self.assertEqual([self.post_alert("1-1", SECRET) for _ in range(2)], [204, 204])
        self.assertEqual(self.output.getvalue(), "acme bus \\x80\n")

    def test_refuses_forged_or_old_alert(self):
        self.assertEqual(self.post_alert("1-2", OTHER_SECRET), 401)
        self.assertEqual(self.post_alert("1-2", SECRET, age_seconds=600), 401)
        self.assertEqual(self.output.getvalue(), "")
