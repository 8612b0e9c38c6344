#!/bin/sh
# Builds the committed JavaScript engine. Needs Debian 12's clang-19, lld-19, wasi-libc and
# libclang-rt-19-dev-wasm32.
# Usage: build.sh quickjs_2025.04.26.orig.tar.xz, from `apt-get source quickjs` in Debian 13.
#
# Deployed scripts replay on the engine that they were deployed with. So once it is released, a
# change needs a new ExecutionLevel and a second file.
set -eu
echo "ec81da5b3249ed648dbc7df4a1654988910e66a118d9b71cb63534216efcfbbe  $1" | sha256sum --check --quiet
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
tar -xf "$1" -C "$source_directory" --strip-components=1
touch "$source_directory/setjmp.h" # Included but not used, and WASI has none.
cd "$(dirname "$0")"
output=../resources/dev/pawl/sandbox/quickjs-1.wasm
mkdir -p "${output%/*}"

# EMSCRIPTEN turns off threads, computed gotos and stack checks. The stack is first, so an overflow traps.
clang-19 --target=wasm32-wasi -O2 -flto -w -mbulk-memory -mnontrapping-fptoint -nostartfiles \
  -DEMSCRIPTEN -DNDEBUG -D_GNU_SOURCE -DCONFIG_VERSION='"2025-04-26"' -I "$source_directory" -I ../../../../sdk/c \
  -Wl,--no-entry -Wl,--strip-all -Wl,--stack-first -Wl,-z,stack-size=524288 \
  -o "$output" engine.c "$source_directory/cutils.c" \
  "$source_directory/dtoa.c" "$source_directory/libregexp.c" "$source_directory/libunicode.c"
chmod -x "$output"
