"""Compares a pipeline's outputs with a model that sorts and groups the whole input at once.

Usage: check_outputs.py DEPOTS REPORTS VEHICLE_OUTPUTS DEPOT_OUTPUTS
The outputs are those of `pawl outputs --json`. It exits with 1 if any differs.
"""

import base64
import json
import sys
import time
from collections import Counter, defaultdict
from itertools import groupby, pairwise
from pathlib import Path

MAX_DELAY_MILLIS = 300_000
MAX_FUTURE_MILLIS = 60_000
HOUR_MILLIS = 3_600_000


def read_rows(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


def read_outputs(path):
    return [(row["key"], json.loads(base64.b64decode(row["payload_base64"]))) for row in read_rows(path)]


def find_depot(depots, report):
    """The depots are convex and counterclockwise, so an inner point is left of every edge."""
    x, y = report["longitude"], report["latitude"]
    for depot in depots:
        edges = pairwise(depot["geometry"]["coordinates"][0])
        if all((x1 - x0) * (y - y0) > (y1 - y0) * (x - x0) for (x0, y0), (x1, y1) in edges):
            return depot["properties"]["name"]
    return None


def model_vehicle(reports):
    """Returns a vehicle's outputs, and the reports that its watermark has reached, in order."""
    outputs, accepted, watermark_millis = [], [], 0
    for report in reports:
        time_millis = report["time_millis"]
        if time_millis > time.time() * 1000 + MAX_FUTURE_MILLIS:
            outputs.append({"type": "future", "time_millis": time_millis})
        elif time_millis < watermark_millis:
            outputs.append({"type": "late", "time_millis": time_millis})
        else:
            accepted.append(report)
            watermark_millis = max(watermark_millis, time_millis - MAX_DELAY_MILLIS)
    ordered = [report for report in accepted if report["time_millis"] <= watermark_millis]
    ordered.sort(key=lambda report: report["time_millis"])

    ignition_changes = [next(run) for _, run in groupby(ordered, lambda report: report["ignition"])]
    for start, end in pairwise(ignition_changes):
        if start["ignition"]:
            meters = end["odometer_meters"] - start["odometer_meters"]
            times = {"start_millis": start["time_millis"], "end_millis": end["time_millis"]}
            outputs.append({"type": "trip", "meters": meters, **times})
    for hour, group in groupby(ordered, lambda report: report["time_millis"] // HOUR_MILLIS):
        if hour < watermark_millis // HOUR_MILLIS:
            top_speed = max(report["speed_kph"] for report in group)
            outputs.append({"type": "hour", "start_millis": hour * HOUR_MILLIS, "top_speed_kph": top_speed})
    return outputs, ordered


def group_by_key(pairs):
    values_by_key = defaultdict(list)
    for key, value in pairs:
        values_by_key[key].append(value)
    return values_by_key


def group_by_type(outputs):
    return group_by_key(((key, output["type"]), output) for key, output in outputs)


def require_equal(actual_by_key, expected_by_key):
    for key in sorted(actual_by_key.keys() | expected_by_key.keys()):
        if actual_by_key.get(key) != expected_by_key.get(key):
            sys.exit(f"{key} has {actual_by_key.get(key)}, but the model has {expected_by_key.get(key)}")


def main():
    depots_path, reports_path, vehicle_outputs_path, depot_outputs_path = sys.argv[1:]
    depots = json.loads(Path(depots_path).read_text())["features"]
    expected_outputs, arrival_counts, vehicle_counts = [], Counter(), Counter()
    for vehicle, reports in group_by_key((row["vehicle"], row) for row in read_rows(reports_path)).items():
        outputs, ordered = model_vehicle(reports)
        expected_outputs += [(vehicle, output) for output in outputs]
        visits = [name for name, _ in groupby(find_depot(depots, report) for report in ordered)]
        arrival_counts.update(name for name in visits if name)
        vehicle_counts.update(visits[-1:])

    require_equal(group_by_type(read_outputs(vehicle_outputs_path)), group_by_type(expected_outputs))
    # Vehicles' messages interleave in any order, so only a depot's last output is certain.
    last_outputs = dict(read_outputs(depot_outputs_path))
    require_equal(
        last_outputs,
        {name: {"vehicle_count": vehicle_counts[name], "arrival_count": count} for name, count in arrival_counts.items()},
    )
    for name, counts in sorted(last_outputs.items()):
        print(f"{name}: {counts['vehicle_count']} vehicles after {counts['arrival_count']} arrivals")
    type_counts = Counter(output["type"] for _, output in expected_outputs)
    print("{trip} trips, {hour} hours, {late} late and {future} future reports match the model".format_map(type_counts))


main()
