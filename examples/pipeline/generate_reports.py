"""Prints 400 reports of each of VEHICLE_COUNT vehicles as JSON Lines, in their order of arrival.

Usage: generate_reports.py VEHICLE_COUNT
"""

import json
import math
import random
import sys

START_MILLIS = 1_735_689_600_000
INTERVAL_MILLIS = 30_000
CENTURY_MILLIS = 3_155_760_000_000
STEP_DEGREES = 0.005
# The three depots, and two customers.
STOPS = [(4.41, 51.90), (4.44, 51.957), (4.52, 51.92), (4.47, 51.88), (4.50, 51.97)]


def drive_vehicle(name):
    position = destination = random.choice(STOPS)
    odometer_meters = random.randrange(10**8)
    for index in range(400):
        if position == destination and random.random() < 0.1:
            destination = tuple(random.gauss(degrees, 0.002) for degrees in random.choice(STOPS))
        distance = math.dist(position, destination)
        speed_kph = random.randrange(20, 90) if distance > 0 else 0
        odometer_meters += speed_kph * INTERVAL_MILLIS // 3600
        if distance > STEP_DEGREES:
            position = tuple(a + (b - a) * STEP_DEGREES / distance for a, b in zip(position, destination))
        else:
            position = destination
        yield {
            "vehicle": name,
            "time_millis": START_MILLIS + index * INTERVAL_MILLIS,
            "longitude": position[0],
            "latitude": position[1],
            "speed_kph": speed_kph,
            "odometer_meters": odometer_meters,
            "ignition": distance > 0,
        }


def draw_arrival_millis(report):
    """A fifth of the reports are delayed by up to 4 minutes, and 1% by up to 20."""
    (max_delay_minutes,) = random.choices([0, 4, 20], weights=[79, 20, 1])
    return report["time_millis"] + random.uniform(0, max_delay_minutes * 60_000)


def main():
    random.seed(1)
    names = [f"truck-{number}" for number in range(1, int(sys.argv[1]) + 1)]
    for report in sorted((report for name in names for report in drive_vehicle(name)), key=draw_arrival_millis):
        if random.random() < 0.002:  # A tracker's clock is wrong.
            report["time_millis"] += CENTURY_MILLIS
        print(json.dumps(report))


main()
