package dev.pawl.bench.workload;

import java.util.Locale;

/** The Rust guests of the {@code json} workload. Never tune the sandbox on the last two. */
enum JsonGuest {
  TRIPS,
  FUEL,
  SPEEDING,
  GEOFENCE;

  byte[] readBinary() {
    return GuestBinaries.readBenchmarkGuest("json_" + name().toLowerCase(Locale.ROOT));
  }
}
