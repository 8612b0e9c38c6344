package dev.pawl.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.disk.FileOwner;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.local.LocalFileSystem;
import dev.pawl.storage.local.LocalPlatform;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The files and threads of a store, without its groups. */
final class TestRunFiles implements AutoCloseable {
  private static final FileOwner OWNER = FileOwner.ofDirectory(1);

  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final StoreThreads threads;
  private final RunFiles files;

  TestRunFiles(Path directory) throws IOException {
    StorageContext context =
        StorageContext.create(
            LocalPlatform.create(new LocalFileSystem(directory)), fatalErrors::add);
    threads = new StoreThreads(context);
    files =
        new RunFiles(directory, OWNER, StorageConfig.DEFAULT.getMaxStaleAge(), context, threads);
  }

  RunFiles getFiles() {
    return files;
  }

  StoreThreads getThreads() {
    return threads;
  }

  @Override
  public void close() {
    threads.close();
    assertThat(fatalErrors).isEmpty();
  }
}
