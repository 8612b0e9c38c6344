#!/bin/sh
# Builds the current JavaScript engine. Needs Debian 12 with clang-19 and lld-19, and downloads the rest
# without installing it.
# Usage: build.sh [OUTPUT_FILE], by default the committed quickjs-4.wasm.
#
# Deployed scripts replay on the engine that they were deployed with. So once it is released, a
# change needs a new ExecutionLevel and another file. Release 0.2.0 has the sources of engines 1 and 2,
# and 0.3.0 those of engine 3.
set -eu
script_directory=$(realpath "$(dirname "$0")")
output_file=$(realpath "${1:-$script_directory/../resources/dev/pawl/sandbox/quickjs-4.wasm}")
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT

cd "$build_directory"
mkdir -p lists/partial quickjs
cat >sources.list <<END
deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] http://deb.debian.org/debian bookworm main
deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] http://deb.debian.org/debian trixie main
END
run_apt() {
  apt-get -qq -o Acquire::Retries=3 -o Dir::Etc::SourceList="$PWD/sources.list" -o Dir::Etc::SourceParts=- \
    -o Dir::State::Lists="$PWD/lists" -o Dir::Cache="$PWD" "$@"
}
run_apt update
run_apt source --download-only quickjs
run_apt download wasi-libc libclang-rt-19-dev-wasm32
archive=quickjs_2025.04.26.orig.tar.xz
echo "ec81da5b3249ed648dbc7df4a1654988910e66a118d9b71cb63534216efcfbbe  $archive" | sha256sum --check --quiet
tar -xf "$archive" -C quickjs --strip-components=1
touch quickjs/setjmp.h # Included but not used, and WASI has none.
cp -r "$script_directory" engine
for name in quickjs hooks; do patch --silent --strip=1 --directory=quickjs <"$script_directory/$name.patch"; done
for package in ./*.deb; do dpkg-deb --extract "$package" .; done
resource_directory=$PWD/usr/lib/llvm-19/lib/clang/19
ln -s "$(clang-19 -print-resource-dir)/include" "$resource_directory"

# EMSCRIPTEN turns off threads, computed gotos and stack checks. The stack is first, so an overflow traps.
# Most loops are too short to gain from unrolling.
cd quickjs
clang-19 --target=wasm32-wasi --sysroot=../usr -resource-dir="$resource_directory" \
  -O2 -fno-unroll-loops -flto -w -mbulk-memory -mnontrapping-fptoint -nostartfiles \
  -DEMSCRIPTEN -DNDEBUG -D_GNU_SOURCE -DCONFIG_VERSION='"2025-04-26"' -I . -I ../engine -I "$script_directory/../../../../sdk/c" \
  -Wl,--no-entry -Wl,--strip-all -Wl,--stack-first -Wl,-z,stack-size=524288 \
  -o "$output_file" ../engine/engine.c cutils.c dtoa.c libregexp.c libunicode.c
chmod -x "$output_file"
