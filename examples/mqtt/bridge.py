"""Copies reports from an MQTT broker into Pawl, each exactly once.

A vehicle publishes JSON with a "counter", and optionally a "boot_count", to fleet/TENANT/VEHICLE.
The bridge acknowledges a report only after Pawl or the spool has it, so the broker delivers it
again if the bridge dies. The two numbers are the message's sequence and its epoch, by which Pawl
recognizes the repeat.

The broker limits the unacknowledged reports of all tenants together. So those that Pawl refuses
or delays go to the spool, from which other threads send them. Each has the id of its stream, so
that it cannot reach a later tenant of the same name. One that can never be sent stays in the spool
as a rejected report.
"""

import base64
import contextlib
import http.client
import json
import os
import queue
import re
import sys
import threading
import time
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import paho.mqtt.client as mqtt
from pawl_http import TIMEOUT_SECONDS, lists_failed_messages, post_json
from spool import Spool, get_spool_path

TOPIC = re.compile(r"fleet/([A-Za-z0-9][A-Za-z0-9._-]{0,63})/(.{1,256})")
MARKER_TOPIC = "pawl-bridge/marker"
MAX_PAYLOAD_BYTES = 4096
# A message has up to 8.8 kB of JSON, and a request at most 8 MiB.
MAX_BATCH_SIZE = 900
SHARED_BATCH_TIMEOUT_SECONDS = 0.5
ID_REFRESH_SECONDS = 1
SPOOL_THREAD_COUNT = 32
PERMANENT_CODES = ("NOT_FOUND", "SEQUENCE_EXPIRED", "SOURCE_MISMATCH", "INVALID_ARGUMENT", "TOO_LARGE")
NO_STREAM_ID = 0
# Stands for a first_id until Pawl answers. A message without a stream_id gets the current_id.
FIRST_STREAM_ID = -1


def exit_process(reason):
    """Unlike sys.exit, ends all threads."""
    print(reason, file=sys.stderr, flush=True)
    os._exit(1)


def convert_report(topic, payload):
    """Returns the message for Pawl, or raises ValueError with the reason."""
    topic_parts = TOPIC.fullmatch(topic)
    if not topic_parts:
        raise ValueError("the topic has an invalid tenant or vehicle")
    if len(payload) > MAX_PAYLOAD_BYTES:
        raise ValueError(f"the payload has over {MAX_PAYLOAD_BYTES} bytes")
    try:
        fields = json.loads(payload)
        counter, boot_count = fields["counter"], fields.get("boot_count", 0)
    except (ValueError, KeyError, TypeError, RecursionError):
        raise ValueError('the payload is no JSON object with a "counter"') from None
    if not all(type(number) is int and 0 <= number < 2**63 for number in (counter, boot_count)):
        raise ValueError('"counter" and "boot_count" must be integers from 0 to 2^63 - 1')
    return {
        "stream": f"{topic_parts[1]}/gps",
        "key": topic_parts[2],
        "sequence_epoch": boot_count,
        "sequence": counter,
        "payload_base64": base64.b64encode(payload).decode(),
    }


def reject_report(spool, topic, payload, reason):
    print(f"rejected a report on {topic!r}: {reason}", file=sys.stderr)
    spool.add_rejected_report(topic, payload, reason)


class StreamIds(NamedTuple):
    """first_id is NO_STREAM_ID unless the stream with current_id is the first of its name."""

    current_id: int
    first_id: int


def fetch_stream_ids(streams, timeout_seconds):
    """Returns the StreamIds by stream, which is empty if Pawl does not answer."""
    if not streams:
        return {}
    try:
        answer = post_json("/v1/stream-ids", streams, timeout_seconds)
    except (OSError, http.client.HTTPException) as error:
        print(f"the ids of {len(streams)} streams are unknown after {error}", file=sys.stderr)
        return {}
    if "first_ids" not in answer:
        sys.exit(f"Pawl refused POST /v1/stream-ids, which needs release 0.3.0: {answer}")
    return dict(zip(streams, map(StreamIds, answer["ids"], answer["first_ids"])))


class StreamBinder:
    """Gives messages the ids of their streams.

    A report may have waited in the broker for any time, so it gets the saved id. A lookup that
    finds another id publishes a marker, and the id is saved when that returns: only the reports
    after the marker are certain to be younger than the new stream. A report without a saved id,
    and a retained one, can be of any age, so they can only reach the first stream of their name.
    """

    def __init__(self, client, spool):
        self.client, self.spool = client, spool
        # The new id and its marker, by stream.
        self.changes = {}

    def refresh_ids(self, streams):
        """Returns what fetch_stream_ids does."""
        ids = fetch_stream_ids(streams, SHARED_BATCH_TIMEOUT_SECONDS)
        marker = uuid.uuid4().hex.encode()
        new_changes = {}
        with self.spool.connection:
            for stream, (stream_id, first_id) in ids.items():
                saved_id = self.spool.find_stream_id(stream)
                pending_id, _ = self.changes.get(stream, (None, None))
                if stream_id in (NO_STREAM_ID, saved_id, pending_id):
                    continue
                if saved_id is None and first_id == stream_id:
                    self.spool.save_stream_id(stream, stream_id)
                else:
                    new_changes[stream] = (stream_id, marker)
        if new_changes:
            self.changes |= new_changes
            self.client.publish(MARKER_TOPIC, marker, qos=1)
        return ids

    def refresh_saved_ids(self):
        """Finds a recreated stream before its first report does, which would be rejected."""
        streams = self.spool.list_saved_streams()
        for start in range(0, len(streams), MAX_BATCH_SIZE):
            if not self.refresh_ids(streams[start : start + MAX_BATCH_SIZE]):
                return

    def apply_marker(self, marker):
        with self.spool.connection:
            for stream, (stream_id, expected_marker) in list(self.changes.items()):
                if marker == expected_marker:
                    self.spool.save_stream_id(stream, stream_id)
                    del self.changes[stream]

    def bind_messages(self, messages):
        """Replaces the is_retained of each message with its stream_id."""
        streams = list({message["stream"] for message in messages})
        current_ids = self.refresh_ids(streams)
        saved_ids = {stream: self.spool.find_stream_id(stream) for stream in streams}
        for message in messages:
            ids = current_ids.get(message["stream"])
            saved_id = None if message.pop("is_retained") else saved_ids[message["stream"]]
            message["stream_id"] = saved_id or (ids.first_id if ids else FIRST_STREAM_ID)


def format_message(message):
    fields = dict(message)
    fields["stream"] += f"@{fields.pop('stream_id')}"
    return fields


def send_messages(messages, timeout_seconds):
    """Returns the error code of each message, which is None once Pawl has applied it."""
    unsent_codes = {None: "UNAVAILABLE", FIRST_STREAM_ID: "UNAVAILABLE", NO_STREAM_ID: "NOT_FOUND"}
    codes = [unsent_codes.get(message.get("stream_id")) for message in messages]
    sent_indexes = [index for index, code in enumerate(codes) if code is None]
    body = [format_message(messages[index]) for index in sent_indexes]
    try:
        answer = post_json("/v1/messages", body, timeout_seconds) if body else {}
    except (OSError, http.client.HTTPException) as error:
        print(f"{len(body)} messages must be sent again after {error}", file=sys.stderr)
        return [code or "OUTCOME_UNKNOWN" for code in codes]
    if "code" in answer and not lists_failed_messages(answer):
        sys.exit(f"Pawl refused the request: {answer}")
    for index in answer.get("unknown_indexes", []):
        codes[sent_indexes[index]] = "OUTCOME_UNKNOWN"
    for index, code in zip(answer.get("rejected_indexes", []), answer.get("rejected_codes", [])):
        codes[sent_indexes[index]] = code
    return codes


def settle_messages(spool, messages, codes):
    """Rejects the messages that can never apply, and returns the indexes of those to send again."""
    retry_indexes = []
    for index, (message, code) in enumerate(zip(messages, codes)):
        if code in PERMANENT_CODES:
            topic = f"fleet/{message['stream'].removesuffix('/gps')}/{message['key']}"
            reject_report(spool, topic, base64.b64decode(message["payload_base64"]), code)
        elif code:
            retry_indexes.append(index)
    for stream, code in {messages[index]["stream"]: codes[index] for index in retry_indexes}.items():
        print(f"{stream} cannot take messages now: {code}", file=sys.stderr)
    return retry_indexes


def deliver_reports(reports, spool, binder):
    """Returns once each report is applied, or is in spool."""
    messages = []
    with spool.connection:
        for report in reports:
            try:
                message = convert_report(report.topic, report.payload)
                messages.append({**message, "is_retained": report.retain})
            except ValueError as error:
                reject_report(spool, report.topic, report.payload, str(error))
    binder.bind_messages(messages)
    streams = {message["stream"] for message in messages}
    spooled_streams = {stream for stream in streams if spool.read_rows(stream, 1)}
    spooled_streams |= {item["stream"] for item in messages if item["stream_id"] == FIRST_STREAM_ID}
    direct = [message for message in messages if message["stream"] not in spooled_streams]
    codes = send_messages(direct, SHARED_BATCH_TIMEOUT_SECONDS)
    with spool.connection:
        spool.append_messages([direct[index] for index in settle_messages(spool, direct, codes)])
        spool.append_messages(message for message in messages if message["stream"] in spooled_streams)


def send_spooled_messages(spool, stream):
    """Sends one batch of stream, and returns whether any message has left the queue."""
    rows = spool.read_rows(stream, MAX_BATCH_SIZE)
    if any(message.get("stream_id") in (None, FIRST_STREAM_ID) for _, message in rows):
        ids = fetch_stream_ids([stream], TIMEOUT_SECONDS).get(stream)
        if ids is None:
            return False
        with spool.connection:
            spool.replace_stream_id(stream, None, ids.current_id)
            spool.replace_stream_id(stream, FIRST_STREAM_ID, ids.first_id)
        rows = spool.read_rows(stream, len(rows))
    messages = [message for _, message in rows]
    codes = send_messages(messages, TIMEOUT_SECONDS)
    with spool.connection:
        retry_indexes = set(settle_messages(spool, messages, codes))
        finished = [end for index, (end, _) in enumerate(rows) if index not in retry_indexes]
        spool.delete_rows(stream, finished)
    return bool(finished)


def drain_spool(path):
    """Sends the streams concurrently, so that a slow one delays no other."""

    def send_batch(stream):
        """Returns the monotonic time from which the next batch may be sent."""
        spool = Spool(path)
        with contextlib.closing(spool.connection):
            return 0 if send_spooled_messages(spool, stream) else time.monotonic() + 1

    try:
        spool = Spool(path)
        executor = ThreadPoolExecutor(SPOOL_THREAD_COUNT)
        sends_by_stream = {}
        while True:
            for stream, send in list(sends_by_stream.items()):
                if send.done() and send.result() <= time.monotonic():
                    del sends_by_stream[stream]
            for stream in spool.list_streams():
                if stream not in sends_by_stream:
                    sends_by_stream[stream] = executor.submit(send_batch, stream)
            time.sleep(0.02)
    except BaseException:
        exit_process(traceback.format_exc())


def connect_broker(reports, spool):
    """Returns a subscribed client that puts reports and markers into reports, in the broker's order."""
    subscribed = threading.Event()
    had_retained_reports = spool.has_retained_reports()

    def on_connect(client, _data, flags, reason_code, _properties):
        if reason_code.is_failure:
            exit_process(f"the broker refused the connection: {reason_code}")
        client.user_data_set(flags.session_present)
        if not flags.session_present:
            print("the broker has no session, and so no earlier reports", file=sys.stderr)
        client.subscribe([("fleet/+/+", 1), (MARKER_TOPIC, 1)])

    def on_subscribe(client, _data, _packet_id, grants, _properties):
        if any(grant.value != 1 for grant in grants):
            names = [str(grant) for grant in grants]
            exit_process(f"fleet/+/+ and {MARKER_TOPIC} need QoS 1, but the broker answered {names}")
        subscribed.set()

    client = mqtt.Client(
        mqtt.CallbackAPIVersion.VERSION2, "pawl-bridge", clean_session=False, manual_ack=True
    )
    # CONNECT may create a session, which a process that ends at once could not record.
    client.on_socket_open = lambda *_: spool.set_has_retained_reports(False)
    client.on_connect = on_connect
    client.on_subscribe = on_subscribe
    client.on_message = lambda _client, _data, report: reports.put(report)
    # Packet ids belong to one connection, so a queued report must not outlive it.
    client.on_disconnect = lambda *_: exit_process("the connection to the broker has ended")
    client.connect(os.environ.get("MQTT_HOST", "127.0.0.1"), int(os.environ["MQTT_PORT"]))
    client.loop_start()
    subscribed.wait()
    spool.set_has_retained_reports(had_retained_reports and client.user_data_get())
    return client


def take_batch(reports):
    """Returns reports up to the next marker, or none after ID_REFRESH_SECONDS."""
    try:
        batch = [reports.get(timeout=ID_REFRESH_SECONDS)]
    except queue.Empty:
        return []
    while len(batch) < MAX_BATCH_SIZE and batch[-1].topic != MARKER_TOPIC and not reports.empty():
        batch.append(reports.get())
    return batch


def copy_reports(client, reports, spool):
    binder = StreamBinder(client, spool)
    binder.refresh_saved_ids()
    # Each subscription makes the broker repeat retained reports. This marker follows the last one.
    skips_retained, retained_marker = spool.has_retained_reports(), uuid.uuid4().hex.encode()
    if not skips_retained:
        client.publish(MARKER_TOPIC, retained_marker, qos=1)
    print("subscribed", flush=True)
    refresh_time = time.monotonic()
    while True:
        batch = take_batch(reports)
        new_items = [item for item in batch if not (item.retain and skips_retained)]
        deliver_reports([item for item in new_items if item.topic != MARKER_TOPIC], spool, binder)
        for report in batch:
            client.ack(report.mid, report.qos)
        if batch and batch[-1].topic == MARKER_TOPIC:
            binder.apply_marker(batch[-1].payload)
            if batch[-1].payload == retained_marker:
                spool.set_has_retained_reports(True)
        if time.monotonic() - refresh_time >= ID_REFRESH_SECONDS:
            binder.refresh_saved_ids()
            refresh_time = time.monotonic()


def run_bridge():
    spool = Spool(get_spool_path())
    threading.Thread(target=drain_spool, args=(get_spool_path(),), daemon=True).start()
    # The broker's limit on unacknowledged messages bounds this queue.
    reports = queue.SimpleQueue()
    copy_reports(connect_broker(reports, spool), reports, spool)


if __name__ == "__main__":
    run_bridge()
