package dev.pawl.peer;

import dev.pawl.bench.workload.GuestBinaries;
import dev.pawl.bench.workload.Workload;
import dev.pawl.protocol.NodeStatus.ProcessUsage;
import dev.pawl.server.ProcessCounters;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One workerd process, which has one thread, and hosts whole streams. Each module is a Worker with
 * its own isolate, and each instance a Durable Object with its own SQLite database.
 */
final class WorkerdProcess implements AutoCloseable {
  private static final Pattern PORT = Pattern.compile("\"port\":(\\d+)");

  private final Path program;
  private final Path directory;
  private @Nullable Process process;
  private int port;

  /** Writes the configuration and the modules of {@code streams} to {@code directory}. */
  WorkerdProcess(Path program, Path directory, Workload workload, List<Integer> streams)
      throws IOException {
    this.program = program;
    this.directory = directory;
    Files.createDirectories(directory.resolve("storage"));
    for (String name : List.of("workerd-router.js", "workerd-rule.js")) {
      Files.write(directory.resolve(name), GuestBinaries.readResource(WorkerdProcess.class, name));
    }
    var services = new StringBuilder();
    var bindings = new StringBuilder();
    for (int stream : streams) {
      for (int index = 0; index < workload.getModuleCount(stream); index++) {
        String name = "rule_" + stream + "_" + index;
        Files.write(directory.resolve(name + ".js"), workload.createModule(stream, index));
        services.append(formatService(name));
        bindings.append(formatBinding(name));
      }
    }
    Files.writeString(directory.resolve("config.capnp"), formatConfiguration(services, bindings));
  }

  private static String formatConfiguration(CharSequence services, CharSequence bindings) {
    return """
      using Workerd = import "/workerd/workerd.capnp";
      const config :Workerd.Config = (
        sockets = [(name = "http", address = "127.0.0.1:0", http = (), service = "router")],
        services = [
          (name = "internet", network = (allow = [])),
          (name = "disk", disk = (path = "storage", writable = true)),
      %2$s
          (name = "router", worker = (
            compatibilityDate = "%1$s",
            modules = [(name = "main.js", esModule = embed "workerd-router.js")],
            bindings = [
      %3$s
            ])),
        ]);
      """
        .formatted(WorkerdInstallation.COMPATIBILITY_DATE, services, bindings);
  }

  private static String formatService(String name) {
    return """
      (name = "%2$s", worker = (
        compatibilityDate = "%1$s",
        modules = [
          (name = "main.js", esModule = embed "workerd-rule.js"),
          (name = "rule.js", esModule = embed "%2$s.js")],
        durableObjectNamespaces = [
          (className = "Instance", uniqueKey = "%2$s", enableSql = true, preventEviction = true)],
        durableObjectStorage = (localDisk = "disk"))),
      """
        .formatted(WorkerdInstallation.COMPATIBILITY_DATE, name);
  }

  private static String formatBinding(String name) {
    return """
      (name = "%1$s", durableObjectNamespace = (className = "Instance", serviceName = "%1$s")),
      """
        .formatted(name);
  }

  /** Returns once the process listens, which it reports on its standard output. */
  void start() throws IOException {
    Process started;
    synchronized (this) {
      started =
          new ProcessBuilder(program.toString(), "serve", "--control-fd=1", "config.capnp")
              .directory(directory.toFile())
              .redirectError(Redirect.INHERIT)
              .start();
      process = started;
    }
    Matcher matcher = PORT.matcher(Objects.toString(started.inputReader().readLine()));
    if (!matcher.find()) {
      throw new IOException("workerd did not start in " + directory);
    }
    port = Integer.parseInt(Objects.requireNonNull(matcher.group(1)));
  }

  URI getUri(String path) {
    return URI.create("http://127.0.0.1:" + port + path);
  }

  synchronized ProcessUsage readUsage() {
    return ProcessCounters.readUsage(Objects.requireNonNull(process).toHandle());
  }

  /** Kills the process, and keeps its files. */
  @Override
  public synchronized void close() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }
}
