package dev.pawl.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.pawl.storage.simulated.SimulatedDisk;
import java.nio.file.Path;

/** Injects damage into the WAL of a stopped node. */
public final class WalDamage {
  private WalDamage() {}

  /** Flips a bit in the newest segment that contains {@code payload}. */
  public static void flipBitInPayload(SimulatedDisk disk, byte[] payload) {
    for (Path path : disk.listFiles(SimulatedDisk.DIRECTORY.resolve("data/wal")).reversed()) {
      int offset =
          new String(disk.readFile(path), ISO_8859_1).indexOf(new String(payload, ISO_8859_1));
      if (offset >= 0 && path.toString().endsWith(".wal")) {
        disk.flipBit(path, offset);
        return;
      }
    }
    throw new AssertionError("no segment contains the payload");
  }
}
