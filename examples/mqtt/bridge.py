"""Copies reports from an MQTT broker into Pawl, each exactly once.

A vehicle publishes JSON with a "counter" to fleet/TENANT/VEHICLE. The bridge acknowledges a
report only after Pawl has it, so the broker delivers it again if the bridge dies. The counter
is the message's sequence, by which Pawl recognizes the repeat.

The broker limits the unacknowledged reports of all tenants together. So those that Pawl refuses
or delays are acknowledged once they are in the file SPOOL_PATH, from which other threads send them.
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
from concurrent.futures import ThreadPoolExecutor

import paho.mqtt.client as mqtt
from pawl_http import TIMEOUT_SECONDS, lists_failed_messages, post_json
from spool import Spool

TOPIC = re.compile(r"fleet/([A-Za-z0-9][A-Za-z0-9._-]{0,63})/(.{1,256})")
MAX_PAYLOAD_BYTES = 4096
# A message has up to 8.7 kB of JSON, and a request at most 8 MiB.
MAX_BATCH_SIZE = 900
SHARED_BATCH_TIMEOUT_SECONDS = 0.5
SPOOL_THREAD_COUNT = 32
PERMANENT_CODES = ("NOT_FOUND", "SEQUENCE_EXPIRED", "SOURCE_MISMATCH", "INVALID_ARGUMENT", "TOO_LARGE")


def convert_report(report):
    """Returns the message for Pawl, or None if the report is invalid."""
    topic = TOPIC.fullmatch(report.topic)
    try:
        is_small = len(report.payload) <= MAX_PAYLOAD_BYTES
        counter = json.loads(report.payload)["counter"] if is_small else None
    except (ValueError, KeyError, TypeError, RecursionError):
        counter = None
    has_counter = type(counter) is int and 0 <= counter < 2**63
    if not topic or not has_counter:
        print(f"skipped an invalid report on {report.topic!r}", file=sys.stderr)
        return None
    return {
        "stream": f"{topic[1]}/gps",
        "key": topic[2],
        "sequence": counter,
        "payload_base64": base64.b64encode(report.payload).decode(),
    }


def send_messages(messages, timeout_seconds):
    """Returns the indexes of the messages that must be sent again."""
    try:
        answer = post_json("/v1/messages", messages, timeout_seconds) if messages else {}
    except (OSError, http.client.HTTPException) as error:
        print(f"{len(messages)} messages must be sent again after {error}", file=sys.stderr)
        return set(range(len(messages)))
    if "code" in answer and not lists_failed_messages(answer):
        sys.exit(f"Pawl refused the request: {answer}")
    retry_indexes = set(answer.get("unknown_indexes", []))
    for index, code in zip(answer.get("rejected_indexes", []), answer.get("rejected_codes", [])):
        message = messages[index]
        if code in PERMANENT_CODES:
            print(f"skipped {message['stream']} {message['key']!r}: {code}", file=sys.stderr)
        else:
            retry_indexes.add(index)
    for stream in {messages[index]["stream"] for index in retry_indexes}:
        print(f"{stream} cannot take messages now: {answer['code']}", file=sys.stderr)
    return retry_indexes


def deliver_messages(messages, spool):
    """Returns once each message is applied, is refused permanently, or is in spool."""
    streams = {message["stream"] for message in messages}
    spooled_streams = {stream for stream in streams if spool.read_rows(stream, 1)}
    direct = [message for message in messages if message["stream"] not in spooled_streams]
    retry_indexes = send_messages(direct, SHARED_BATCH_TIMEOUT_SECONDS)
    spool.append_messages(direct[index] for index in sorted(retry_indexes))
    while full_streams := list(filter(spool.is_full, spooled_streams)):
        print(f"waiting, because the spool of {full_streams} is full", file=sys.stderr)
        time.sleep(1)
    spool.append_messages(message for message in messages if message["stream"] in spooled_streams)


def send_spooled_messages(spool, stream):
    """Sends one batch of stream, and returns whether any message has left spool."""
    rows = spool.read_rows(stream, MAX_BATCH_SIZE)
    retry_indexes = send_messages([message for _, message in rows], TIMEOUT_SECONDS)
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
        traceback.print_exc()
        os._exit(1)


def run_bridge():
    spool_path = os.environ.get("SPOOL_PATH", f"pawl-bridge-{os.environ['MQTT_PORT']}.sqlite3")
    spool = Spool(spool_path)
    threading.Thread(target=drain_spool, args=(spool_path,), daemon=True).start()
    # The broker's limit on unacknowledged messages bounds this queue.
    reports = queue.SimpleQueue()
    client = mqtt.Client(
        mqtt.CallbackAPIVersion.VERSION2, "pawl-bridge", clean_session=False, manual_ack=True
    )
    client.on_connect = lambda *_: client.subscribe("fleet/+/+", qos=1)
    client.on_subscribe = lambda *_: print("subscribed", flush=True)
    client.on_message = lambda _client, _data, report: reports.put(report)
    # Packet ids belong to one connection, so a queued report must not outlive it.
    client.on_disconnect = lambda *_: os._exit(1)
    client.connect(os.environ.get("MQTT_HOST", "127.0.0.1"), int(os.environ["MQTT_PORT"]))
    client.loop_start()
    while True:
        batch = [reports.get()]
        while len(batch) < MAX_BATCH_SIZE and not reports.empty():
            batch.append(reports.get())
        deliver_messages(list(filter(None, map(convert_report, batch))), spool)
        for report in batch:
            client.ack(report.mid, report.qos)


if __name__ == "__main__":
    run_bridge()
