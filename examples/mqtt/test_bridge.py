"""Tests the bridge against a model of Pawl. BrokerTest needs mosquitto on PATH."""

import base64
import contextlib
import itertools
import json
import os
import queue
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import bridge
import paho.mqtt.client as mqtt
import paho.mqtt.publish
import rejected
from spool import Spool
from test_examples import start_server

TENANTS = ("acme", "globex", "slow")


def create_report(tenant, counter, **fields):
    payload = json.dumps({"counter": counter, **fields}).encode()
    return SimpleNamespace(topic=f"fleet/{tenant}/bus", payload=payload, mid=object(), qos=1, retain=False)


def list_rejected_reports(spool):
    return [row[1:] for rows in spool.read_rejected_pages("fleet/") for row in rows]


class PawlModel:
    """Answers the bridge's two requests."""

    def __init__(self):
        self.next_ids = itertools.count(1)
        self.ids = {f"{tenant}/gps": next(self.next_ids) for tenant in TENANTS}
        self.first_ids = dict(self.ids)
        self.answers_lookups = True
        self.refused_streams = set()
        self.loses_answers = False
        # The payload by stream id, sequence epoch and sequence, in the order of application.
        self.applied = {}

    def recreate_stream(self, stream):
        self.ids[stream] = next(self.next_ids)
        self.first_ids[stream] = 0 if stream in self.first_ids else self.ids[stream]

    def post_json(self, path, body, _timeout_seconds=None):
        if path == "/v1/stream-ids":
            if not self.answers_lookups:
                raise TimeoutError("timed out")
            return {
                "ids": [self.ids.get(stream, 0) for stream in body],
                "first_ids": [self.first_ids.get(stream, 0) for stream in body],
            }
        codes = {index: code for index, item in enumerate(body) if (code := self.apply_message(item))}
        if self.loses_answers:
            raise TimeoutError("timed out")
        problem = {"rejected_indexes": list(codes), "rejected_codes": list(codes.values())}
        return {"code": "PARTIALLY_APPLIED", **problem} if codes else {}

    def apply_message(self, message):
        stream, _, expected_id = message["stream"].partition("@")
        if stream not in self.ids or expected_id not in ("", str(self.ids[stream])):
            return "NOT_FOUND"
        if stream in self.refused_streams:
            return "QUOTA_EXCEEDED"
        identity = (self.ids[stream], message.get("sequence_epoch", 0), message["sequence"])
        payload = base64.b64decode(message["payload_base64"])
        return None if self.applied.setdefault(identity, payload) == payload else "SOURCE_MISMATCH"


class BridgeExit(Exception):
    pass


class RandomRun:
    """The broker of a bridge. It publishes reports and changes the model, also with a backlog."""

    def __init__(self, seed, pawl, spool):
        self.random, self.pawl, self.spool = random.Random(seed), pawl, spool
        self.unacknowledged, self.undelivered = [], []
        self.stream_ids_by_payload = {}

    def publish_report(self, tenant):
        boot_count, counter = divmod(len(self.stream_ids_by_payload), 7)
        report = create_report(tenant, counter, boot_count=boot_count)
        self.stream_ids_by_payload[report.payload] = self.pawl.ids[f"{tenant}/gps"]
        self.unacknowledged.append(report)
        self.undelivered.append(report)

    def change_pawl(self):
        stream = f"{self.random.choice(TENANTS)}/gps"
        choice = self.random.randrange(12)
        if choice == 0:
            self.pawl.recreate_stream(stream)
        elif choice < 4:
            self.pawl.refused_streams ^= {stream}
        elif choice < 6:
            self.pawl.loses_answers = choice == 4
        elif choice < 8:
            self.pawl.answers_lookups = choice == 6
        else:
            bridge.send_spooled_messages(self.spool, stream)

    def empty(self):
        return not self.undelivered

    def publish(self, topic, payload, qos):
        marker = SimpleNamespace(topic=topic, payload=payload, mid=object(), qos=qos, retain=False)
        self.unacknowledged.append(marker)
        self.undelivered.append(marker)

    def get(self, timeout=None):
        while not self.undelivered or self.random.randrange(3) == 0:
            self.change_pawl()
            if self.random.randrange(10) == 0:
                raise BridgeExit
            for _ in range(self.random.randrange(3)):
                self.publish_report(self.random.choice(TENANTS))
        return self.undelivered.pop(0)

    def ack(self, packet_id, _qos):
        if self.random.randrange(20) == 0:
            raise BridgeExit
        self.unacknowledged = [item for item in self.unacknowledged if item.mid is not packet_id]

    def run_bridge(self):
        self.undelivered = list(self.unacknowledged)
        with contextlib.suppress(BridgeExit):
            bridge.copy_reports(self, self, self.spool)


class BridgeTest(unittest.TestCase):
    def setUp(self):
        self.pawl, self.spool = PawlModel(), Spool(":memory:")
        self.addCleanup(self.spool.connection.close)
        self.enterContext(mock.patch("bridge.post_json", lambda *args: self.pawl.post_json(*args)))

    def deliver_reports(self, *reports):
        bridge.deliver_reports(reports, self.spool, bridge.StreamBinder(mock.Mock(), self.spool))

    def drain_spool(self):
        self.pawl.refused_streams, self.pawl.loses_answers = set(), False
        self.pawl.answers_lookups = True
        for stream in self.spool.list_streams():
            while bridge.send_spooled_messages(self.spool, stream):
                pass
        self.assertEqual(self.spool.list_streams(), [])

    def test_each_report_reaches_its_own_stream_or_is_kept(self):
        for seed in range(200):
            self.setUp()
            run = RandomRun(seed, self.pawl, self.spool)
            if seed % 2:
                bridge.StreamBinder(run, self.spool).refresh_ids(list(self.pawl.ids))
            for tenant in TENANTS:
                run.publish_report(tenant)
            for _ in range(20):
                run.run_bridge()
                run.change_pawl()
                run.publish_report(run.random.choice(TENANTS))
            self.drain_spool()
            kept = {payload for _, payload, _ in list_rejected_reports(self.spool)}
            kept |= {report.payload for report in run.unacknowledged}
            applied = {payload: identity[0] for identity, payload in self.pawl.applied.items()}
            for (stream_id, _, _), payload in self.pawl.applied.items():
                self.assertEqual(stream_id, run.stream_ids_by_payload[payload], f"seed {seed}")
            self.assertEqual(run.stream_ids_by_payload.keys() - applied.keys() - kept, set())
            for topic, _, _ in list_rejected_reports(self.spool):
                self.assertGreater(self.pawl.ids[topic.split("/")[1] + "/gps"], len(TENANTS))

    def test_retained_report_of_a_new_session_reaches_only_the_first_stream(self):
        self.pawl.recreate_stream("acme/gps")
        self.spool.save_stream_id("acme/gps", self.pawl.ids["acme/gps"])
        old, first = create_report("acme", 1), create_report("globex", 2)
        old.retain = first.retain = True
        self.deliver_reports(old, first, create_report("acme", 3))
        self.assertEqual([identity[2] for identity in self.pawl.applied], [2, 3])
        self.assertEqual(list_rejected_reports(self.spool), [(old.topic, old.payload, "NOT_FOUND")])

    def test_refused_stream_keeps_its_order_and_holds_up_no_other(self):
        self.pawl.refused_streams = {"acme/gps"}
        self.deliver_reports(create_report("acme", 1), create_report("globex", 2))
        self.assertFalse(bridge.send_spooled_messages(self.spool, "acme/gps"))
        self.pawl.refused_streams = set()
        # As if the stream had a terabyte in the spool.
        self.spool.connection.execute(
            "INSERT INTO messages SELECT stream, 1 << 40, json FROM messages"
        )
        with mock.patch("time.sleep", side_effect=AssertionError("every tenant waits")):
            self.deliver_reports(create_report("acme", 3), create_report("globex", 4))
        self.drain_spool()
        self.assertEqual([identity[2] for identity in self.pawl.applied], [2, 4, 1, 3])

    def test_keeps_reports_that_it_cannot_send_until_they_are_resent(self):
        invalid = [create_report("acme", -1), create_report("acme", 2, boot_count="x")]
        for depth in (bridge.MAX_PAYLOAD_BYTES, 200_000):
            invalid.append(SimpleNamespace(topic="fleet/acme/bus", payload=b"[" * depth, retain=False))
        reused, early = create_report("acme", 1, speed=2), create_report("initech", 1)
        self.deliver_reports(*invalid, create_report("acme", 1), reused, early)
        self.assertEqual(
            [row[:2] for row in list_rejected_reports(self.spool)],
            [(report.topic, report.payload) for report in (*invalid, reused, early)],
        )

        self.pawl.recreate_stream("initech/gps")
        self.assertEqual(rejected.process_reports(self.spool, "resend", "fleet/"), len(invalid))
        self.drain_spool()
        self.assertEqual(self.pawl.applied[self.pawl.ids["initech/gps"], 0, 1], early.payload)
        self.assertEqual(list_rejected_reports(self.spool)[-1][1:], (reused.payload, "SOURCE_MISMATCH"))
        rejected.process_reports(self.spool, "discard", "fleet/acme/")
        self.assertEqual(list_rejected_reports(self.spool), [])

    def test_messages_of_the_previous_release_get_the_current_stream(self):
        fields = {"key": "bus", "sequence": 1, "payload_base64": "e30="}
        self.spool.append_messages({"stream": f"{tenant}/gps", **fields} for tenant in TENANTS[:2])
        self.pawl.refused_streams = {"acme/gps"}
        self.assertFalse(bridge.send_spooled_messages(self.spool, "acme/gps"))
        self.pawl.recreate_stream("acme/gps")
        self.drain_spool()
        self.assertEqual(self.pawl.applied, {(self.pawl.ids["globex/gps"], 0, 1): b"{}"})
        self.assertEqual(list_rejected_reports(self.spool), [("fleet/acme/bus", b"{}", "NOT_FOUND")])

    def test_largest_batch_fits_in_one_request(self):
        topic = "fleet/" + "t" * 64 + "/" + "\U0001f69a" * 256
        payload = json.dumps({"counter": 2**63 - 1, "boot_count": 2**63 - 1}).encode()
        message = bridge.convert_report(topic, payload.ljust(bridge.MAX_PAYLOAD_BYTES))
        batch = [bridge.format_message({**message, "stream_id": 2**31})] * bridge.MAX_BATCH_SIZE
        self.assertLessEqual(len(json.dumps(batch)), 8 << 20)

    def test_spool_lists_streams_without_reading_their_rows(self):
        self.spool.append_messages([{"stream": stream} for stream in ["a/s", "b/s"] * 1000])
        handler = mock.Mock(return_value=0)
        self.spool.connection.set_progress_handler(handler, 1)
        self.assertEqual(self.spool.list_streams(), ["a/s", "b/s"])
        self.assertLess(handler.call_count, 1000)


class PawlHandler(BaseHTTPRequestHandler):
    """Does not answer a request with a message for slow/gps."""

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.path == "/v1/messages" and b"slow/gps" in body:
            self.server.release.wait()
            return
        answer = self.server.pawl.post_json(self.path, json.loads(body))
        self.send_response(404 if "code" in answer else 200)
        self.send_header("Content-Type", "application/problem+json")
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())


class BrokerTest(unittest.TestCase):
    def start_process(self, *command, **options):
        process = self.enterContext(subprocess.Popen(command, text=True, **options))
        self.addCleanup(process.kill)
        return process

    def wait_until(self, condition):
        deadline = time.monotonic() + 60
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.02)

    def start_services(self, max_qos):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        server, self.url = start_server(self, PawlHandler)
        self.pawl = server.pawl = PawlModel()
        server.release = threading.Event()
        self.addCleanup(server.release.set)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.port = listener.getsockname()[1]
        config_path = self.directory / "mosquitto.conf"
        config_path.write_text(f"listener {self.port} 127.0.0.1\nallow_anonymous true\nmax_qos {max_qos}\n")
        broker = self.start_process("mosquitto", "-c", config_path, stderr=subprocess.PIPE)
        self.assertTrue(any("running" in line for line in broker.stderr))

    def start_bridge(self):
        variables = {"PAWL_URL": self.url, "PAWL_TOKEN": "token", "MQTT_PORT": str(self.port)}
        environment = {**os.environ, **variables, "SPOOL_PATH": str(self.directory / "spool")}
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        return self.start_process(sys.executable, "-B", bridge.__file__, env=environment, **pipes)

    def publish_report(self, tenant, counter, retain=False):
        report = create_report(tenant, counter)
        paho.mqtt.publish.single(report.topic, report.payload, 1, retain, hostname="127.0.0.1", port=self.port)

    def open_spool(self):
        spool = Spool(self.directory / "spool")
        self.addCleanup(spool.connection.close)
        return spool

    def wait_for_saved_id(self, stream):
        spool = self.open_spool()
        self.wait_until(lambda: spool.find_stream_id(stream) == self.pawl.ids[stream])

    def test_reports_that_wait_for_a_paused_bridge_do_not_reach_a_namesake(self):
        self.start_services(max_qos=1)
        process = self.start_bridge()
        self.assertEqual(process.stdout.readline(), "subscribed\n")
        self.publish_report("acme", 0)
        self.wait_until(lambda: self.pawl.applied)
        process.send_signal(signal.SIGSTOP)
        # Mosquitto sends 20 unacknowledged reports, and queues the others.
        for counter in range(1, 51):
            self.publish_report("acme", counter)
        self.pawl.recreate_stream("acme/gps")
        process.send_signal(signal.SIGCONT)
        self.wait_for_saved_id("acme/gps")
        self.publish_report("acme", 51)
        self.wait_until(lambda: (4, 0, 51) in self.pawl.applied)
        self.assertEqual(list(self.pawl.applied), [(1, 0, 0), (4, 0, 51)])
        kept = {payload for _, payload, _ in list_rejected_reports(self.open_spool())}
        self.assertLessEqual({create_report("acme", counter).payload for counter in range(1, 51)}, kept)

    def test_exits_unless_it_gets_qos_1(self):
        self.start_services(max_qos=0)
        output, errors = self.start_bridge().communicate(timeout=60)
        self.assertEqual(output, "")
        self.assertIn("need QoS 1", errors)

    def test_retained_report_does_not_reach_a_namesake(self):
        self.start_services(max_qos=1)
        process = self.start_bridge()
        self.assertEqual(process.stdout.readline(), "subscribed\n")
        self.publish_report("acme", 1, retain=True)
        self.wait_until(lambda: self.pawl.applied)
        self.pawl.recreate_stream("acme/gps")
        self.wait_for_saved_id("acme/gps")
        self.publish_report("acme", 2)
        self.wait_until(lambda: len(self.pawl.applied) == 2)
        process.kill()
        process.wait()
        self.assertEqual(self.start_bridge().stdout.readline(), "subscribed\n")
        self.publish_report("acme", 3)
        self.wait_until(lambda: (4, 0, 3) in self.pawl.applied)
        self.assertEqual(list(self.pawl.applied), [(1, 0, 1), (4, 0, 2), (4, 0, 3)])

    def test_retained_reports_outlast_a_process_that_handled_none(self):
        self.start_services(max_qos=1)
        self.publish_report("acme", 1, retain=True)
        self.create_session()
        self.start_bridge()
        self.wait_until(lambda: self.pawl.applied)

    def test_retained_reports_are_sent_again_only_in_a_new_session(self):
        self.start_services(max_qos=1)
        self.publish_report("acme", 1, retain=True)
        spool = self.open_spool()

        def run_bridge(counter):
            process = self.start_bridge()
            self.assertEqual(process.stdout.readline(), "subscribed\n")
            self.wait_until(spool.has_retained_reports)
            self.publish_report("globex", counter)
            self.wait_until(lambda: (2, 0, counter) in self.pawl.applied)
            process.kill()
            process.wait()

        run_bridge(1)
        self.pawl.recreate_stream("acme/gps")
        run_bridge(2)
        self.assertEqual(list_rejected_reports(spool), [])

        self.create_session(clean_session=True)
        with mock.patch.dict(os.environ, MQTT_PORT=str(self.port)):
            client = bridge.connect_broker(queue.SimpleQueue(), spool)
        client.on_disconnect = None
        client.disconnect()
        client.loop_stop()
        self.assertFalse(spool.has_retained_reports())

    def create_session(self, clean_session=False):
        """Leaves the session of a bridge that has acknowledged nothing, or deletes it."""
        client = mqtt.Client(
            mqtt.CallbackAPIVersion.VERSION2, "pawl-bridge", clean_session=clean_session, manual_ack=True
        )
        client.on_subscribe = lambda *_: client.disconnect()
        client.connect("127.0.0.1", self.port)
        client.subscribe("fleet/+/+", 1)
        client.loop_forever()

    def test_backlog_does_not_reach_a_namesake_or_wait_for_a_slow_stream(self):
        self.start_services(max_qos=1)
        process = self.start_bridge()
        self.assertEqual(process.stdout.readline(), "subscribed\n")
        self.publish_report("acme", 1)
        self.wait_until(lambda: self.pawl.applied)
        process.kill()
        process.wait()
        for counter, tenant in enumerate(["acme", "slow", "globex"], start=2):
            self.publish_report(tenant, counter)
        self.pawl.recreate_stream("acme/gps")
        self.assertEqual(self.start_bridge().stdout.readline(), "subscribed\n")
        self.wait_until(lambda: len(self.pawl.applied) == 2)
        self.publish_report("acme", 5)
        self.wait_until(lambda: len(self.pawl.applied) == 3)
        self.assertEqual(list(self.pawl.applied), [(1, 0, 1), (2, 0, 4), (4, 0, 5)])
