#!/bin/sh
# Builds module.wasm. Needs clang-19 and lld-19; CLANG names another clang binary.
set -eu
cd "$(dirname "$0")"
../../c/pawl-cc -o module.wasm module.c
