#!/usr/bin/env bash
# Times the sandbox alone, on one thread, on the rules of the tenants workload. See --help.
# PAWL_JAVA_OPTIONS adds JVM options.
set -euo pipefail

root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
source "$root/bin/find-jdk.sh"
"$root/bin/build"
# shellcheck disable=SC2086 # PAWL_JAVA_OPTIONS is a list of words.
exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  --add-exports=java.base/jdk.internal.{misc,vm}=ALL-UNNAMED ${PAWL_JAVA_OPTIONS:-} -cp "$root/build/lib/*" \
  "$root/bench/src/test/java/dev/pawl/bench/tenants/RuleBenchmark.java" "$@"
