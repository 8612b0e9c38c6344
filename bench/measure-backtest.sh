#!/usr/bin/env bash
# Times two backtests of a script over INPUT_COUNT reports of KEY_COUNT vehicles, and the repair of
# a bad deploy, on three temporary nodes. Meanwhile another tenant runs `fleet` at FLEET_RATE.
# It exits with 1 unless every finding and state equals that of a model in awk.
# Usage: bench/measure-backtest.sh [INPUT_COUNT [KEY_COUNT [FLEET_RATE [OPTION OF cluster up]...]]]
set -euo pipefail

input_count=${1:-1000000}
key_count=${2:-20000}
fleet_rate=${3:-50000}
module=acme/gps/speeding
root=$(dirname "$(dirname "$(readlink -f "$0")")")
directory=$(mktemp -d)
cd "$directory"
trap 'wait; run_pawl cluster down >/dev/null; rm -rf "$directory"' EXIT

run_pawl() {
  "$root/bin/pawl" "$@" --data-dir "$directory/cluster"
}

# Prints a rule that alerts when the mean of the last 8 speeds rises above $1.
print_rule() {
  cat <<JS
export function onMessage(message, context) {
  const report = message.json();
  const state = context.state;
  state.speeds = [...(state.speeds ?? []).slice(-7), report.speed];
  const isFast = state.speeds.reduce((sum, speed) => sum + speed) > $1 * state.speeds.length;
  if (isFast && !state.isFast) {
    state.count = (state.count ?? 0) + 1;
    context.emit({ alert: context.key + ":" + state.count + ":" + report.row });
  }
  state.isFast = isFast;
}
JS
}

# Sends the reports from row $1 up to row $2.
send_reports() {
  awk -v first="$1" -v end="$2" '$1 >= first && $1 < end {
    printf "{\"key\":\"%s\",\"payload\":\"{\\\"row\\\":%d,\\\"speed\\\":%d,\\\"lat\\\":%.5f,\\\"lon\\\":%.5f}\"}\n", $2, $1, $3, rand() * 90, rand() * 180
  }' reports | run_pawl send acme/gps --file - >/dev/null
}

# Prints the rule's alerts for all reports. Each has its key, count and row.
compute_alerts() {
  awk '{
    count = ++report_counts[$2]
    sums[$2] += $3 - speeds[$2, count % 8]
    speeds[$2, count % 8] = $3
    is_fast = sums[$2] > 80 * (count < 8 ? count : 8)
    if (is_fast && !was_fast[$2]) print $2 ":" ++alert_counts[$2] ":" $1
    was_fast[$2] = is_fast
  }' reports
}

# Writes a command's output to the file $1, and prints its duration.
time_pawl() {
  local TIMEFORMAT="$1: %1R s"
  time run_pawl "${@:2}" --json >"$1"
}

# A tenth of the keys get most of the reports. The first rows precede the tested time.
awk -v count=$((input_count + 3 * key_count)) -v key_count="$key_count" 'BEGIN {
  srand()
  for (row = 0; row < count; row++) print row, "k" int(rand() ^ 4 * key_count), int(rand() * 140)
}' >reports
print_rule 80 >correct.js
print_rule 800 >silent.js
run_pawl cluster up --set history-mib="${HISTORY_MIB:-4000}" "${@:4}" >/dev/null
run_pawl tenant create acme >/dev/null
run_pawl module deploy $module correct.js >/dev/null
send_reports 0 $((2 * key_count))
sleep 1
since=$(date +%s%3N)
send_reports $((2 * key_count)) $((input_count + 2 * key_count))

run_pawl bench --keys "$key_count" --rate "$fleet_rate" --warm-up 10s --duration "${FLEET_DURATION:-60s}" --json >fleet.json 2>fleet.log &
fleet_pid=$!
timeout 300 sh -c 'until grep -qs sending fleet.log; do sleep 0.5; done'
sleep 10
time_pawl deployed-backtest module backtest $module correct.js --since "$since"
time_pawl silent-backtest module backtest $module silent.js --since "$since"
run_pawl module deploy $module silent.js >/dev/null
send_reports $((input_count + 2 * key_count)) $((input_count + 3 * key_count))
run_pawl module deploy $module correct.js >/dev/null
time_pawl rebuild instance rebuild $module --all --since "$since"
! grep -q verifying fleet.log || echo 'The load ended before the rebuild did.'
wait "$fleet_pid"
cat fleet.json deployed-backtest rebuild
tail -n 1 silent-backtest

compute_alerts >alerts
jq -es ".[0] | .type == \"summary\" and .input_count == $input_count" deployed-backtest >/dev/null
jq -r 'select(.type != "summary") | .type + " " + (.payload_base64 | @base64d | fromjson.alert)' silent-backtest | sort |
  cmp - <(awk -F : -v first=$((2 * key_count)) -v end=$((input_count + 2 * key_count)) '$3 >= first && $3 < end { print "removed " $0 }' alerts | sort)
run_pawl instance list $module --json | jq -r '(.state_base64 | @base64d | fromjson.count // empty) as $count | "\(.key) \($count)"' | sort |
  cmp - <(awk -F : '{ counts[$1] = $2 } END { for (key in counts) print key, counts[key] }' alerts | sort)
echo 'Every finding and rebuilt state is right.'
