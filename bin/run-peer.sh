# shellcheck shell=bash
# Sourced by the comparisons with the class of their command and its arguments. It builds the peer
# module, and runs that class. Both systems keep their data in TMPDIR.

root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
source "$root/bin/find-jdk.sh"

"$root/bin/build"
classpath_file=$root/peer/target/classpath
if [[ ! $classpath_file -nt $root/build/lib/timestamp ]]; then
  rm -f "$classpath_file"
  (cd "$root" && ./mvnw -q -B -T1C -pl peer -am -Dmaven.test.skip package </dev/null >&2)
fi

directory_option=-Djava.io.tmpdir=${TMPDIR:-/tmp}
export PAWL_JAVA_OPTIONS="$directory_option ${PAWL_JAVA_OPTIONS:-}"
CLASSPATH=$root/peer/target/classes:$(<"$classpath_file") exec "$JAVA_HOME/bin/java" \
  --enable-native-access=ALL-UNNAMED -XX:+UseParallelGC -XX:InitialRAMPercentage=5 \
  -Dorg.slf4j.simpleLogger.defaultLogLevel=error "$directory_option" \
  -Dpawl.launcher="$root/bin/pawl" "$@"
