#!/bin/sh
# Rebuilds the committed .wasm files of the tenants workload, beside their rules. It needs clang-19,
# Rust's wasm32-unknown-unknown target, and Go 1.24 or later.
set -eu
cd "$(dirname "$0")/src/main"
root=$(cd ../../.. && pwd)
rules_directory=$PWD/resources/dev/pawl/bench/tenants

cd rust/tenants
mkdir -p target
clang-19 --target=wasm32 -O2 -c -o target/tenant_mix.o ../../c/tenant_mix.c
for source_file in "$rules_directory"/*profiled/*.rs; do
  echo "use tenant_rules::$(basename "$source_file" .rs)::on_message;" >target/rule.rs
  RUSTFLAGS="-C link-arg=$PWD/target/tenant_mix.o --remap-path-prefix=$root=pawl \
    --remap-path-prefix=${CARGO_HOME:-$HOME/.cargo}=cargo" \
    cargo build --release --target wasm32-unknown-unknown --target-dir target
  install -m 644 target/wasm32-unknown-unknown/release/tenant_guest.wasm "${source_file%.rs}.wasm"
done

cd ../../go
GOOS=wasip1 GOARCH=wasm go build -buildmode=c-shared -buildvcs=false -trimpath \
  -ldflags=-checklinkname=0 -o "$rules_directory/profiled/stops.wasm"
chmod -x "$rules_directory/profiled/stops.wasm"
