package dev.pawl.backup.repository;

import dev.pawl.protocol.wire.Sha256;

/** A reference to an object of an {@link ObjectStore}. */
public record StoredObject(String name, String sha256, int sizeBytes) {
  void checkContent(byte[] content) {
    if (!Sha256.computeHex(content).equals(sha256)) {
      throw new DamagedBackupException(name + " does not match its checksum");
    }
  }
}
