#!/bin/sh
# Rebuilds the committed .wasm files of the examples.
set -eu
cd "$(dirname "$0")"
for module in fuel_theft driver_fatigue route_deviation vehicle_distance; do
  ../sdk/c/pawl-cc -Werror -Wl,--strip-all,-z,stack-size=32768 -o "$module.wasm" "$module.c"
done
chmod -x ./*.wasm
