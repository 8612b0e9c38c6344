package dev.pawl.storage.disk;

import java.util.zip.CRC32C;

/** CRC32C, for which processors have an instruction. */
public final class Checksums {
  private Checksums() {}

  public static int compute(byte[] array, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset, length);
    return (int) checksum.getValue();
  }
}
