#!/bin/sh
# Checks the types, runs the tests and builds module.js. Needs Node.js 20 and npm; only the first
# build downloads anything.
set -eu
cd "$(dirname "$0")"
[ -d node_modules ] || npm install
npm test
npm run build
