package dev.pawl.backup;

import dev.pawl.backup.repository.Repository;
import dev.pawl.backup.repository.Workers;

/** What each operation of {@link Backups} works with. */
record BackupContext(Repository repository, Workers workers, BackupProgress progress) {}
