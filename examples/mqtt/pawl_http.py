"""Requests to the node at PAWL_URL, with PAWL_TOKEN."""

import http.client
import json
import os
import sys
import time
import urllib.error
import urllib.request

TIMEOUT_SECONDS = 60


def open_request(method, path, body=None):
    headers = {"Authorization": "Bearer " + os.environ["PAWL_TOKEN"]}
    request = urllib.request.Request(os.environ["PAWL_URL"] + path, body, headers, method=method)
    return urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS)


def post_with_retries(path, value):
    """Repeats a request that is safe to repeat, and returns its final answer or problem."""
    while True:
        try:
            with open_request("POST", path, json.dumps(value).encode()) as response:
                return json.load(response)
        except (OSError, http.client.HTTPException) as error:
            if isinstance(error, urllib.error.HTTPError) and error.code != 429 and error.code < 500:
                return json.load(error)
            print(f"retrying after {error}", file=sys.stderr)
            time.sleep(1)
