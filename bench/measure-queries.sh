#!/usr/bin/env bash
# Times queries over STATE_COUNT JSON states on a temporary three-node cluster, and checks their
# results against a full listing. Further arguments go to 'pawl module deploy'. Needs curl and jq.
# Usage: [PAUSE_SECONDS=5] bench/measure-queries.sh [STATE_COUNT [--slices N]]
set -euo pipefail

state_count=${1:-100000}
root=$(dirname "$(dirname "$(readlink -f "$0")")")
directory=$(mktemp -d)
trap 'run_pawl cluster down >/dev/null; rm -rf "$directory"' EXIT

run_pawl() {
  "$root/bin/pawl" "$@" --data-dir "$directory/cluster"
}

# Prints a label and the duration of one HTTP query, whose response goes to response.json.
time_query() {
  printf '%-24s' "$1"
  curl -sSG -o "$directory/response.json" -w '%{time_total} s\n' -H "Authorization: Bearer $token" \
    "$url/v1/tenants/acme/streams/gps/modules/store/instances" --data-urlencode "where=$2" "${@:3}"
}

url=$(run_pawl cluster up --set memory-mib=2048 --set core-count=2 | grep -o 'http://[0-9a-z.:]*' | sed -n 1p)
run_pawl tenant create acme >/dev/null
token=$(run_pawl token create acme --role read --json | jq -r .token)
echo 'export function onMessage() {}' >"$directory/store.js"
run_pawl module deploy acme/gps/store "$directory/store.js" "${@:2}" >/dev/null
awk -v count="$state_count" 'BEGIN { srand(); for (row = 0; row < count; row++) print row, rand() * 90.5, rand() * 90 }' |
  jq -Rc 'split(" ") | map(tonumber) | {key: "bus-\(.[0])", state_base64: ({speed: .[1], position: {lat: .[2], lon: 13.4},
    driver: "driver-\(.[0])", faults: ["P0217"], time: 1800000000000} | tojson | @base64)}' >"$directory/states.jsonl"
run_pawl instance import acme/gps/store --file "$directory/states.jsonl" >/dev/null

# The nodes warm up within seconds of holding instances, and a node's first request connects it.
sleep "${PAUSE_SECONDS:-5}"
curl -sS -o /dev/null -H "Authorization: Bearer $token" "$url/v1/tenants/acme/streams/gps/modules/store/instances/bus-0"

for label in 'first query' 'second query' 'third query'; do
  time_query "$label" 'state.speed > 90'
  while jq -r '.instances[].key' "$directory/response.json" >>"$directory/actual" &&
    page_token=$(jq -er .next_page_token "$directory/response.json"); do
    time_query '  next page' 'state.speed > 90' --data-urlencode "page_token=$page_token"
  done
done
time_query 'count' 'state.speed > 90' -d count=true
time_query 'exponential expression' "[key]$(printf '.map(x, x + x + x + x)%.0s' {1..20}) == []"
jq -r .detail "$directory/response.json"

run_pawl instance list acme/gps/store --json |
  jq -r 'select((.state_base64 | @base64d | fromjson).speed > 90) | .key, .key, .key' | sort |
  cmp - <(sort "$directory/actual")
echo "Each query's $(($(wc -l <"$directory/actual") / 3)) matches equal those of the full listing."
