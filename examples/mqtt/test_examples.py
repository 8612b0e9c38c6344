"""Tests the worker and the webhook against local servers: python3 -m unittest discover examples/mqtt."""

import base64
import contextlib
import io
import json
import threading
import unittest
import urllib.error
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import webhook
import worker


def create_alert(alert_id, payload):
    fields = {"id": alert_id, "tenant": "acme", "key": "bus"}
    return json.dumps({**fields, "payload_base64": base64.b64encode(payload).decode()}).encode()


class RedirectHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(302)
        self.send_header("Location", "/maintenance")
        self.end_headers()

    def do_GET(self):
        self.send_response(200)
        self.end_headers()


def start_server(test, handler):
    server = test.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), handler))
    threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
    test.addCleanup(server.shutdown)
    return server, f"http://127.0.0.1:{server.server_port}"


class ExamplesTest(unittest.TestCase):
    def test_webhook_prints_binary_alert_once(self):
        _, url = start_server(self, webhook.AlertHandler)
        with contextlib.redirect_stdout(io.StringIO()) as output:
            for _ in range(2):
                worker.post_alert(url, create_alert("1-1", b"\x80"))
        self.assertEqual(output.getvalue(), "acme bus \\x80\n")

    def test_worker_fails_on_redirect(self):
        _, url = start_server(self, RedirectHandler)
        with self.assertRaisesRegex(urllib.error.HTTPError, "302"):
            worker.post_alert(url, create_alert("1-2", b"text"))
