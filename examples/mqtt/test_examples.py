"""Tests the examples against local HTTP servers: python3 -m unittest discover examples/mqtt."""

import base64
import contextlib
import io
import json
import multiprocessing
import os
import tempfile
import threading
import time
import unittest
import urllib.error
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from unittest import mock

import bridge
import webhook
import worker
from spool import Spool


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


class MessagesHandler(BaseHTTPRequestHandler):
    """Answers as POST /v1/messages does, and refuses acme/gps while the server has a refusal."""

    def do_POST(self):
        messages = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        status, answer = 200, {}
        if any(message["stream"] == "slow/gps" for message in messages):
            self.server.release.wait()
        for index, message in enumerate(messages):
            if self.server.refusal and message["stream"] == "acme/gps":
                status, answer["code"] = self.server.refusal
                answer.setdefault("rejected_indexes", []).append(index)
                answer.setdefault("rejected_codes", []).append(answer["code"])
            else:
                self.server.applied_sequences.append(message["sequence"])
        self.send_response(status)
        self.send_header("Content-Type", "application/problem+json")
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())


def run_bridge_without_broker(path, batches):
    spool = Spool(path)
    for batch in batches:
        bridge.deliver_messages(batch, spool)
    bridge.drain_spool(path)


class ExamplesTest(unittest.TestCase):
    def start_server(self, handler):
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), handler))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        return server, f"http://127.0.0.1:{server.server_port}"

    def test_bridge_skips_deeply_nested_report(self):
        for depth in (bridge.MAX_PAYLOAD_BYTES, 200_000):
            report = SimpleNamespace(topic="fleet/acme/bus", payload=b"[" * depth)
            self.assertIsNone(bridge.convert_report(report))

    def test_largest_batch_fits_in_one_request(self):
        topic = "fleet/" + "t" * 64 + "/" + "\U0001f69a" * 256
        payload = json.dumps({"counter": 2**63 - 1}).encode().ljust(bridge.MAX_PAYLOAD_BYTES)
        message = bridge.convert_report(SimpleNamespace(topic=topic, payload=payload))
        self.assertIsNotNone(message)
        self.assertLessEqual(len(json.dumps([message] * bridge.MAX_BATCH_SIZE)), 8 << 20)

    def test_bridge_spools_refused_stream_and_sends_it_in_order(self):
        server, url = self.start_server(MessagesHandler)
        self.enterContext(mock.patch.dict(os.environ, PAWL_URL=url, PAWL_TOKEN="token"))
        path = os.path.join(self.enterContext(tempfile.TemporaryDirectory()), "spool")
        self.enterContext(mock.patch("bridge.SHARED_BATCH_TIMEOUT_SECONDS", 60))

        def open_spool():
            spool = Spool(path)
            self.addCleanup(spool.connection.close)
            return spool

        def create_message(tenant, sequence):
            return {"stream": f"{tenant}/gps", "key": "bus", "sequence": sequence}

        for refusal in ((409, "NO_MODULE"), (429, "QUOTA_EXCEEDED")):
            server.refusal, server.applied_sequences = refusal, []
            messages = [create_message("acme", 1), create_message("globex", 2)]
            bridge.deliver_messages(messages, open_spool())
            self.assertFalse(bridge.send_spooled_messages(open_spool(), "acme/gps"))
            server.refusal = None
            messages = [create_message("acme", 3), create_message("globex", 4)]
            bridge.deliver_messages(messages, open_spool())
            self.assertTrue(bridge.send_spooled_messages(open_spool(), "acme/gps"))
            self.assertEqual(server.applied_sequences, [2, 4, 1, 3])
            self.assertEqual(open_spool().list_streams(), [])

    def test_bridge_sends_other_streams_while_one_gets_no_answer(self):
        server, url = self.start_server(MessagesHandler)
        server.refusal, server.applied_sequences, server.release = None, [], threading.Event()
        self.addCleanup(server.release.set)
        self.enterContext(mock.patch.dict(os.environ, PAWL_URL=url, PAWL_TOKEN="token"))
        path = os.path.join(self.enterContext(tempfile.TemporaryDirectory()), "spool")
        messages = [
            {"stream": f"{tenant}/gps", "key": "bus", "sequence": sequence}
            for sequence, tenant in enumerate(["slow", "umbrella", "umbrella"])
        ]
        process = multiprocessing.get_context("spawn").Process(
            target=run_bridge_without_broker, args=(path, [messages[:2], messages[2:]])
        )
        process.start()
        self.addCleanup(process.join)
        self.addCleanup(process.kill)
        deadline = time.monotonic() + 40
        while len(set(server.applied_sequences)) < 2 and time.monotonic() < deadline:
            time.sleep(0.05)
        self.assertEqual(server.applied_sequences, [1, 2])

    def test_spool_lists_streams_without_reading_their_rows(self):
        spool = Spool(":memory:")
        self.addCleanup(spool.connection.close)
        spool.append_messages([{"stream": stream} for stream in ["a/s", "b/s"] * 1000])
        handler = mock.Mock(return_value=0)
        spool.connection.set_progress_handler(handler, 1)
        self.assertEqual(spool.list_streams(), ["a/s", "b/s"])
        self.assertLess(handler.call_count, 1000)

    @unittest.expectedFailure  # clients2/14
    def test_bridge_does_not_wait_for_full_spool_of_one_stream(self):
        spool = Spool(":memory:")
        self.addCleanup(spool.connection.close)
        messages = [{"stream": "acme/gps", "key": "bus", "sequence": index} for index in range(3)]
        spool.append_messages(messages[:2])
        self.enterContext(mock.patch("spool.MAX_STREAM_BYTES", 1))
        clock = self.enterContext(mock.patch("bridge.time"))
        clock.sleep.side_effect = AssertionError("the next batch of every tenant waits")
        bridge.deliver_messages(messages[2:], spool)

    def test_webhook_prints_binary_alert_once(self):
        _, url = self.start_server(webhook.AlertHandler)
        with contextlib.redirect_stdout(io.StringIO()) as output:
            for _ in range(2):
                worker.post_alert(url, create_alert("1-1", b"\x80"))
        self.assertEqual(output.getvalue(), "acme bus \\x80\n")

    def test_worker_fails_on_redirect(self):
        _, url = self.start_server(RedirectHandler)
        with self.assertRaisesRegex(urllib.error.HTTPError, "302"):
            worker.post_alert(url, create_alert("1-2", b"text"))
