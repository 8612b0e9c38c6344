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
    String path = name + ".wasm";
    try (InputStream stream = GuestBinaries.class.getResourceAsStream(path)) {
      return Objects.requireNonNull(stream, () -> path + " is not on the class path")
          .readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path, e);
    }
  }
}
