package dev.pawl.backup;

/** What each operation of {@link Backups} works with. */
record BackupContext(Repository repository, Workers workers, BackupProgress progress) {}
