package dev.pawl.backup.repository;

/** An object that a backup needs is missing, or does not match its checksum. */
public final class DamagedBackupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DamagedBackupException(String reason) {
    super(reason);
  }
}
