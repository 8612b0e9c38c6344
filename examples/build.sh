#!/bin/sh
# Rebuilds the committed .wasm files of the examples.
set -eu
cd "$(dirname "$0")"
for detector in fuel_theft route_deviation; do
  ../sdk/c/pawl-cc -Werror -Wl,--strip-all,-z,stack-size=8192 -o "$detector.wasm" detector_main.c "$detector.c"
done
../sdk/c/pawl-cc -Werror -Wl,--strip-all,-z,stack-size=32768 -o driver_fatigue.wasm driver_fatigue.c
../sdk/c/pawl-cc -Werror -Wl,--strip-all,-z,stack-size=8192 -o vehicle_distance.wasm vehicle_distance.c
chmod -x ./*.wasm
