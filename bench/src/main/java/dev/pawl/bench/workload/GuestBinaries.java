package dev.pawl.bench.workload;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Reads the compiled guests from the class path. */
public final class GuestBinaries {
  private GuestBinaries() {}

  /** Returns a module that {@code bench/build-guests.sh} builds, such as {@code zipf}. */
  public static byte[] readBenchmarkGuest(String name) {
    return readResource(GuestBinaries.class, name + ".wasm");
  }

  /** Returns the resource at {@code path}, relative to the package of {@code owner}. */
  public static byte[] readResource(Class<?> owner, String path) {
    try (InputStream stream = owner.getResourceAsStream(path)) {
      return Objects.requireNonNull(stream, () -> path + " is not on the class path")
          .readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path, e);
    }
  }
}
