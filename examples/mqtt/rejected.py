"""Lists, resends or discards the reports that the bridge has rejected, also while it runs."""

import argparse
import base64
import json
import os
import sys

from bridge import convert_report
from spool import Spool, get_spool_path


def process_report(spool, action, row_id, topic, payload, reason):
    """Returns False for a report that cannot be resent, because it is invalid."""
    if action == "list":
        encoded = base64.b64encode(payload).decode()
        print(json.dumps({"topic": topic, "reason": reason, "payload_base64": encoded}))
        return True
    if action == "resend":
        try:
            spool.append_messages([convert_report(topic, payload)])
        except ValueError:
            return False
    spool.delete_rejected_report(row_id)
    return True


def process_reports(spool, action, topic_prefix):
    """Returns how many reports could not be resent."""
    invalid_count = 0
    for rows in spool.read_rejected_pages(topic_prefix):
        with spool.connection:
            invalid_count += sum(not process_report(spool, action, *row) for row in rows)
    return invalid_count


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["list", "resend", "discard"])
    parser.add_argument("topic_prefix", help="such as fleet/acme/")
    arguments = parser.parse_args()
    if not os.path.exists(get_spool_path()):
        sys.exit(f"there is no spool at {get_spool_path()}; set SPOOL_PATH")
    if count := process_reports(Spool(get_spool_path()), arguments.action, arguments.topic_prefix):
        sys.exit(f"{count} reports are invalid, and stay rejected")
