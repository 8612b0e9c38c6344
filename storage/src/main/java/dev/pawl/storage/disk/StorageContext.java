package dev.pawl.storage.disk;

import dev.pawl.protocol.time.Clock;
import java.io.IOException;
import java.util.function.Consumer;

/** What the WAL and the state store of one open storage share. */
public record StorageContext(
    FileSystem files,
    Threads threads,
    Clock clock,
    Volume volume,
    DiskContention contention,
    BackgroundTasks tasks,
    DamageCounter damageCounter) {
  public static StorageContext create(Platform platform, Consumer<Throwable> onFatalError)
      throws IOException {
    return new StorageContext(
        new RetryingFileSystem(platform.files(), platform.threads()),
        platform.threads(),
        platform.clock(),
        new Volume(platform.files()),
        new DiskContention(platform.clock()),
        new BackgroundTasks(onFatalError),
        new DamageCounter());
  }
}
