package dev.pawl.bench;

import dev.pawl.bench.support.Programs;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.IoUtil;

/** A temporary cluster of another Pawl installation, such as an earlier release. */
final class LaunchedCluster implements AutoCloseable {
  private final Path directory;
  private final Path clusterDirectory;

  /** {@link #close}, or the exit of this process, kills the nodes and deletes their data. */
  LaunchedCluster() throws IOException {
    directory = Files.createTempDirectory("pawl-cluster-");
    clusterDirectory = directory.resolve("cluster");
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "pawl-cluster-cleanup"));
  }

  /** Starts the nodes with {@code launcher}, which is that installation's {@code bin/pawl}. */
  synchronized LocalCluster start(Path launcher, LocalClusterSpec spec)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of(launcher.toAbsolutePath().toString(), "cluster", "up"));
    command.add("--data-dir=" + clusterDirectory);
    command.add("--nodes=" + spec.nodeCount());
    command.add("--partitions=" + spec.partitionCount());
    spec.settings().forEach((key, value) -> command.add("--set=" + key + "=" + value));
    Programs.run(directory, command);
    return LocalCluster.open(clusterDirectory);
  }

  @Override
  public synchronized void close() {
    try {
      if (Files.exists(clusterDirectory.resolve("config"))) {
        LocalCluster.open(clusterDirectory).killAll();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot stop the cluster in " + clusterDirectory, e);
    }
    IoUtil.delete(directory.toFile(), true);
  }
}
