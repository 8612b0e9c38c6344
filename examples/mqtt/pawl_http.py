"""Requests to the node at PAWL_URL, with PAWL_TOKEN."""

import http.client
import json
import os
import sys
import time
import urllib.error
import urllib.request

TIMEOUT_SECONDS = 60


class RedirectRefuser(urllib.request.HTTPRedirectHandler):
    """Makes a redirect an error. urllib would follow it with a GET, which drops the body."""

    def redirect_request(self, *_):
        return None


OPENER = urllib.request.build_opener(RedirectRefuser)


def open_request(method, path, body=None, timeout_seconds=TIMEOUT_SECONDS):
    headers = {"Authorization": "Bearer " + os.environ["PAWL_TOKEN"]}
    request = urllib.request.Request(os.environ["PAWL_URL"] + path, body, headers, method=method)
    return OPENER.open(request, timeout=timeout_seconds)


def lists_failed_messages(problem):
    return bool(problem.get("rejected_indexes") or problem.get("unknown_indexes"))


def post_json(path, value, timeout_seconds=TIMEOUT_SECONDS):
    """Returns the answer or problem, and raises a temporary failure of the whole request."""
    try:
        with open_request("POST", path, json.dumps(value).encode(), timeout_seconds) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        is_problem = error.headers.get_content_type() == "application/problem+json"
        problem = json.load(error) if is_problem else {"code": str(error)}
        if (error.code == 429 or error.code >= 500) and not lists_failed_messages(problem):
            raise
        return problem


def post_with_retries(path, value):
    """Repeats a request that is safe to repeat, until post_json returns."""
    while True:
        try:
            return post_json(path, value)
        except (OSError, http.client.HTTPException) as error:
            print(f"retrying after {error}", file=sys.stderr)
            time.sleep(1)
