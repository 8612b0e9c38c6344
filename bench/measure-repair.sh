#!/usr/bin/env bash
# Times a rebuild of KEY_COUNT instances with 10 inputs each, and an import of 10 times as many
# states, on three temporary nodes. Meanwhile they run `fleet` at FLEET_RATE, and the rebuilt
# instances each get a message every 5 s. It exits with 1 unless every state is right.
# Usage: bench/measure-repair.sh [KEY_COUNT [FLEET_RATE]]
set -euo pipefail

key_count=${1:-100000}
fleet_rate=${2:-400000}
root=$(dirname "$(dirname "$(readlink -f "$0")")")
directory=$(mktemp -d)
cd "$directory"
trap 'wait; run_pawl cluster down >/dev/null; rm -rf "$directory"' EXIT

run_pawl() {
  "$root/bin/pawl" "$@" --data-dir "$directory/cluster"
}

# Deploys as $1 a module that adds $2 to the first word of a 64-byte state for each message.
deploy_counter() {
  cat >counter.wat <<WAT
(module
  (import "pawl" "state_resize" (func \$resize (param i32)))
  (import "pawl" "state_read" (func \$read (param i32 i32 i32)))
  (import "pawl" "state_write" (func \$write (param i32 i32 i32)))
  (memory (export "memory") 1)
  (func (export "on_message")
    (call \$resize (i32.const 64))
    (call \$read (i32.const 0) (i32.const 0) (i32.const 4))
    (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const $2)))
    (call \$write (i32.const 0) (i32.const 0) (i32.const 4))))
WAT
  run_pawl module deploy "$1" counter.wat >/dev/null
}

# Sends $1 messages of 200 bytes to each key, with any further options of `pawl send`.
send_messages() {
  awk -v count=$(($1 * key_count)) -v key_count="$key_count" 'BEGIN {
    for (row = 0; row < count; row++) printf "{\"key\":\"k%d\",\"payload\":\"%0200d\"}\n", row % key_count, row
  }' | run_pawl send acme/rebuilt --file - "${@:2}" >/dev/null
}

# Prints the key and the state, in Base64, of each JSON line on standard input, sorted.
extract_states() {
  awk -F '"' '{ print $4, $(NF - 1) }' | sort
}

# Prints a label and the duration of a command.
time_pawl() {
  local TIMEFORMAT="$1: %1R s"
  time run_pawl "${@:2}"
}

head -c $((10 * key_count * 66)) /dev/urandom | base64 -w 88 |
  awk '{ printf "{\"key\":\"k%d\",\"state_base64\":\"%s\"}\n", NR, $0 }' >states.jsonl
run_pawl cluster up --set history-mib="${HISTORY_MIB:-6000}" >/dev/null
run_pawl tenant create acme >/dev/null
deploy_counter acme/imported/counter 1
deploy_counter acme/rebuilt/counter 2

run_pawl bench --keys $((5 * key_count)) --rate "$fleet_rate" --warm-up 10s --duration 50s --json >fleet.json 2>fleet.log &
fleet_pid=$!
timeout 300 sh -c 'until grep -qs sending fleet.log; do sleep 0.5; done'
sleep 10

send_messages 10
deploy_counter acme/rebuilt/counter 1
send_messages 6 --rate $((key_count / 5)) &
sender_pid=$!
time_pawl rebuild instance rebuild acme/rebuilt/counter --all
time_pawl import instance import acme/imported/counter --file states.jsonl
! grep -q verifying fleet.log || echo 'The load ended before the import did.'
wait "$sender_pid"
wait "$fleet_pid"
cat fleet.json

expected_state=$({ printf '\x10' && head -c 63 /dev/zero; } | base64 -w 0)
correct_count=$(run_pawl instance list acme/rebuilt/counter --json | grep -cF "\"$expected_state\"")
((correct_count == key_count))
run_pawl instance list acme/imported/counter --json | extract_states | cmp - <(extract_states <states.jsonl)
echo 'Every rebuilt and imported state is right.'
