#!/bin/sh
# Builds module.wasm. Needs Node.js and npm; the first build downloads the compiler.
set -eu
cd "$(dirname "$0")"
[ -d node_modules ] || npm install
npm run build
