#!/bin/sh
# Builds module.wasm. Needs Go 1.24 or later.
set -eu
cd "$(dirname "$0")"
GOOS=wasip1 GOARCH=wasm go build -buildmode=c-shared -buildvcs=false -trimpath \
  -ldflags=-checklinkname=0 -o module.wasm
