"""Onboards a tenant and sends to it through the generated client."""

import os
from pathlib import Path

from openapi_client import ApiClient, Configuration, DefaultApi, Message, Quotas, StreamMessage

api = DefaultApi(ApiClient(Configuration(os.environ["PAWL_URL"], access_token=os.environ["PAWL_TOKEN"])))
position = {"latitude": 53.4, "longitude": -2.9}

assert api.create_tenant("python").name == "python"
assert api.change_quotas("python", Quotas(timer_count=7)).timer_count == 7
assert api.deploy_module("python", "gps", "distance", Path(os.environ["MODULE_FILE"]).read_bytes()).changed

assert api.send_messages("python", "gps", [Message(key="bus-7", sequence=1, payload=position)]).applied == 1
counts = api.send_to_streams(
    [StreamMessage(stream="python/gps", key="bus-7", sequence=number, payload=position) for number in (1, 2)]
)
assert (counts.applied, counts.duplicates) == (1, 1), counts

assert api.replay_instance("python", "gps", "distance", "bus-7").step_count == 2
assert api.get_cluster().partition_replica_ids[0] == [1]
assert api.list_all_tokens().tokens == []
print("The Python client works.")
