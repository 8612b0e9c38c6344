#!/bin/sh
# Rebuilds the committed .wasm files of the benchmark guests. They are fixed workloads, so that
# results stay comparable. The modules to deploy or copy are in examples/.
set -eu
cd "$(dirname "$0")/src/main/c"
root=../../../..
output_directory=../resources/dev/pawl/bench/workload

compile_guest() {
  name=$1
  shift
  "$root/sdk/c/pawl-cc" -Werror -Wl,--strip-all,-z,stack-size=8192 -I detectors -o "$output_directory/$name.wasm" "$@"
  chmod -x "$output_directory/$name.wasm"
}

compile_both_layouts() {
  base_name=$1
  shift
  compile_guest "$base_name" "$@"
  # Rust's default layout: a 1 MiB stack below the data, which makes 17 pages.
  compile_guest "${base_name}_17_pages" "$@" -Wl,-z,stack-size=1048576
}

for detector in fuel_theft driver_fatigue route_deviation; do
  source_file=detectors/$detector.c
  [ "$detector" != driver_fatigue ] || source_file=driver_fatigue.c
  compile_both_layouts "fleet_$detector" fleet.c "$source_file" tenant_mix.c
  compile_both_layouts "pipeline_$detector" -DHAS_DEPOTS fleet.c "$source_file" tenant_mix.c
done
# The guests of `pawl demo` and measure-cli.sh.
compile_guest fuel_theft detectors/detector_main.c detectors/fuel_theft.c
compile_guest route_deviation detectors/detector_main.c detectors/route_deviation.c
compile_guest driver_fatigue detectors/driver_fatigue.c -Wl,-z,stack-size=32768
compile_guest vehicle_distance detectors/vehicle_distance.c

compile_guest depot depot.c
compile_guest zipf zipf.c
compile_guest emit -DEMITS_WORDS zipf.c
compile_guest copy -DCOPIES_STATE -DSTATE_SIZE=65536 zipf.c
compile_guest timers -DFIRINGS_PER_MESSAGE=10 zipf.c
compile_guest cold -DSTATE_SIZE=1024 zipf.c
compile_guest hostile hostile.c

# The guests of the json workload, with Cargo's default release profile. They need Debian's
# librust-serde-json-dev, librust-serde-derive-dev and librust-bincode-dev.
cd ../rust
mkdir -p target
clang-19 --target=wasm32 -O2 -c -o target/tenant_mix.o ../c/tenant_mix.c
RUSTFLAGS="-C link-arg=$PWD/target/tenant_mix.o --remap-path-prefix=$(cd "$root" && pwd)=pawl \
  --remap-path-prefix=${CARGO_HOME:-$HOME/.cargo}=cargo" \
  cargo build --release --examples --target wasm32-unknown-unknown --target-dir target \
  --config 'source.crates-io.replace-with="debian"' \
  --config 'source.debian.directory="/usr/share/cargo/registry"'
for guest in trips fuel speeding geofence; do
  install -m 644 "target/wasm32-unknown-unknown/release/examples/json_$guest.wasm" "$output_directory"
done
