"""Copies reports from an MQTT broker into Pawl, each exactly once.

A vehicle publishes JSON with a "counter" to fleet/TENANT/VEHICLE. The bridge acknowledges a
report only after Pawl has it, so the broker delivers it again if the bridge dies. The counter
is the message's sequence, by which Pawl recognizes the repeat.
"""

import base64
import json
import os
import queue
import re
import sys

import paho.mqtt.client as mqtt
from pawl_http import post_with_retries

TOPIC = re.compile(r"fleet/([A-Za-z0-9][A-Za-z0-9._-]{0,63})/(.{1,256})")
MAX_PAYLOAD_BYTES = 4096
MAX_BATCH_SIZE = 1000


def convert_report(report):
    """Returns the message for Pawl, or None if the report is invalid."""
    topic = TOPIC.fullmatch(report.topic)
    try:
        counter = json.loads(report.payload)["counter"]
    except (ValueError, KeyError, TypeError):
        counter = None
    has_counter = type(counter) is int and 0 <= counter < 2**63
    if not topic or not has_counter or len(report.payload) > MAX_PAYLOAD_BYTES:
        print(f"skipped an invalid report on {report.topic!r}", file=sys.stderr)
        return None
    return {
        "stream": f"{topic[1]}/gps",
        "key": topic[2],
        "sequence": counter,
        "payload_base64": base64.b64encode(report.payload).decode(),
    }


def send_messages(messages):
    """Returns once each message is applied, or is refused permanently."""
    answer = post_with_retries("/v1/messages", messages)
    if "code" in answer and "rejected_indexes" not in answer:
        sys.exit(f"Pawl refused the request: {answer}")
    for index, code in zip(answer.get("rejected_indexes", []), answer.get("rejected_codes", [])):
        message = messages[index]
        if code not in ("NOT_FOUND", "SEQUENCE_EXPIRED"):
            sys.exit(f"{message['stream']} cannot take messages now: {code}")
        print(f"skipped {message['stream']} {message['key']!r}: {code}", file=sys.stderr)


def run_bridge():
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
        if messages := list(filter(None, map(convert_report, batch))):
            send_messages(messages)
        for report in batch:
            client.ack(report.mid, report.qos)


if __name__ == "__main__":
    run_bridge()
