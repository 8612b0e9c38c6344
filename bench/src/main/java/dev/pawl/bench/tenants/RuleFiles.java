package dev.pawl.bench.tenants;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.bench.workload.GuestBinaries;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Reads this package's resources, each of them once. Callers must not change the bytes. */
final class RuleFiles {
  private static final Map<String, byte[]> CONTENTS = new ConcurrentHashMap<>();

  private RuleFiles() {}

  static byte[] readBytes(String path) {
    return CONTENTS.computeIfAbsent(path, _ -> GuestBinaries.readResource(RuleFiles.class, path));
  }

  static String readText(String path) {
    return new String(readBytes(path), UTF_8);
  }
}
