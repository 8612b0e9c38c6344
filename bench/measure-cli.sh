#!/usr/bin/env bash
# Times the client commands on a temporary three-node cluster, on one row and on ROW_COUNT rows.
# Usage: bench/measure-cli.sh [ROW_COUNT]
set -euo pipefail

row_count=${1:-10000000}
root=$(dirname "$(dirname "$(readlink -f "$0")")")
directory=$(mktemp -d)
trap 'run_pawl cluster down >/dev/null; rm -rf "$directory"' EXIT

run_pawl() {
  "$root/bin/pawl" "$@" --data-dir "$directory/cluster"
}

# Prints a label, the line count of a command's output and its duration, or else its error.
time_pawl() {
  local TIMEFORMAT='%1R s'
  printf '%-28s' "$1"
  shift
  time printf '%9d lines, ' "$({ run_pawl "$@" 2>"$directory/errors" || touch "$directory/failed"; } | wc -l)"
  if [[ -e $directory/failed ]]; then
    cat "$directory/errors" >&2
    exit 1
  fi
}

# Writes rows of 20 reports per vehicle in a printf format.
write_rows() {
  awk -v count="$1" -v format="$2\n" 'BEGIN {
    for (row = 0; row < count; row++) printf format, row % (int(count / 20) + 1), row % 9973, row % 9001
  }'
}

measure_size() {
  local count=$1 stream=acme/rows-$1
  { echo id,latitude,longitude && write_rows "$count" 'bus-%d,53.%04d,-2.%04d'; } >"$directory/rows.csv"
  write_rows "$count" '{"id":"bus-%d","latitude":53.%04d,"longitude":-2.%04d}' >"$directory/rows.jsonl"
  run_pawl module deploy "$stream/distance" "$root/bench/src/main/resources/dev/pawl/bench/workload/vehicle_distance.wasm" >/dev/null
  time_pawl "send $count CSV" send "$stream" --file "$directory/rows.csv" --key-field id
  time_pawl outputs outputs "$stream"
  time_pawl 'instance list' instance list "$stream/distance"
  time_pawl 'instance replay' instance replay "$stream/distance" bus-0
  time_pawl "send $count JSON Lines" send "$stream" --file "$directory/rows.jsonl" --key-field id
}

get_node_cpu_ticks() {
  local file
  for file in "$directory"/cluster/node-*.pid; do
    cat "/proc/$(<"$file")/stat"
  done | awk '{ ticks += $14 + $15 } END { print ticks }'
}

# The trip detector of the json workload takes about 20,000 fuel. The first send warms the nodes up.
measure_rust_guest() {
  local count=$1 stream=acme/trips start_ticks
  write_rows "$count" '{"id":"bus-%d","time":1767225600,"lat":53.%04d,"lon":-2.%04d,"speed_kph":88,"heading":271,"odometer_m":123456789,"fuel_l":200.5,"ignition":true,"sent_at":12345678901}' >"$directory/rows.jsonl"
  run_pawl module deploy "$stream/trips" "$root/bench/src/main/resources/dev/pawl/bench/workload/json_trips.wasm" >/dev/null
  time_pawl "send $count to Rust" send "$stream" --file "$directory/rows.jsonl" --key-field id
  start_ticks=$(get_node_cpu_ticks)
  time_pawl 'the same again' send "$stream" --file "$directory/rows.jsonl" --key-field id
  echo "nodes' CPU per message: $((($(get_node_cpu_ticks) - start_ticks) * 1000000000 / $(getconf CLK_TCK) / count)) ns"
  time_pawl 'dead-letter list' dead-letter list "$stream"

  # The detector traps on these rows, and the module that replaces it does not.
  write_rows 38763 '{"id":"bus-%d","latitude":53.%04d,"longitude":-2.%04d}' | run_pawl send "$stream" --file - --key-field id >/dev/null
  run_pawl module deploy "$stream/trips" "$root/bench/src/main/resources/dev/pawl/bench/workload/vehicle_distance.wasm" --reset-state >/dev/null
  time_pawl 'dead-letter list' dead-letter list "$stream"
  time_pawl 'dead-letter resubmit' dead-letter resubmit "$stream" --all
}

run_pawl cluster up --nodes 3 --base-port "${BASE_PORT:-7400}" >/dev/null
run_pawl tenant create acme >/dev/null
run_pawl tenant quota acme --backlog-bytes $((16 << 30)) >/dev/null
exec 2>&1
time_pawl 'tenant list' tenant list
measure_size 1
measure_size "$row_count"
measure_rust_guest $((row_count / 2 + 1))
