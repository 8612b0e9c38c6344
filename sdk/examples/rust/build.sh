#!/bin/sh
# Builds module.wasm. Needs Rust 1.80 or later, and: rustup target add wasm32-unknown-unknown
set -eu
cd "$(dirname "$0")"
cargo build --release --target wasm32-unknown-unknown --target-dir target
cp target/wasm32-unknown-unknown/release/module.wasm module.wasm
