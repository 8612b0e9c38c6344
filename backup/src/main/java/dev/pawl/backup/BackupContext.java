package dev.pawl.backup;

import dev.pawl.backup.repository.Workers;
import dev.pawl.backup.repository.Repository;

/** What each operation of {@link Backups} works with. */
record BackupContext(Repository repository, Workers workers, BackupProgress progress) {}
