package dev.pawl.server.local;

import static java.util.Objects.requireNonNull;

import dev.pawl.server.config.NodeConfig;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The background process of one local node. All its state is in the pid file, so any process can
 * control a node that another started.
 */
final class NodeProcess {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(20);
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final int LOG_TAIL_LINE_COUNT = 15;

  private final NodeConfig config;
  private final Path configFile;
  private final Path directory;

  NodeProcess(NodeConfig config, Path configFile, Path directory) {
    this.config = config;
    this.configFile = configFile;
    this.directory = directory;
  }

  NodeConfig getConfig() {
    return config;
  }

  Path getLogFile() {
    return directory.resolve("node-" + config.nodeId() + ".log");
  }

  /** Returns the running process; one that has only reused its id has another command line. */
  Optional<ProcessHandle> findProcess() {
    try {
      return Optional.of(Files.readString(getPidFile()).strip())
          .filter(pid -> pid.matches("[0-9]{1,10}"))
          .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)))
          .filter(this::isThisNode);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts the process, unless it is running. It outlives this one and its terminal. */
  void start(Class<?> mainClass) throws IOException {
    if (findProcess().isPresent()) {
      return;
    }
    if (!Polling.waitUntil(EXIT_TIMEOUT, () -> Ports.isFree(config.bindAddress()))) {
      throw new IOException("cannot start " + config + ": another process uses that port");
    }
    List<String> command = new ArrayList<>();
    // macOS has no setsid; there the node ignores the terminal's signals instead.
    command.addAll(
        Files.isExecutable(SETSID)
            ? List.of(SETSID.toString())
            : List.of("sh", "-c", "trap '' HUP INT; exec \"$@\"", "sh"));
    command.add(Path.of(requireNonNull(System.getProperty("java.home")), "bin", "java").toString());
    command.addAll(config.getJvmOptions());
    command.addAll(List.of(mainClass.getName(), configFile.toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
            .redirectErrorStream(true);
    builder.environment().put("CLASSPATH", getAbsoluteClassPath());
    Process process = builder.start();
    // The command line is empty while the launcher replaces itself with the JVM.
    Polling.waitUntil(EXIT_TIMEOUT, () -> !process.isAlive() || isJvm(process.toHandle()));
    Path temporaryFile = Files.createTempFile(directory, null, null);
    Files.writeString(temporaryFile, process.pid() + "\n");
    Files.move(temporaryFile, getPidFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Sends a signal, such as {@code STOP}, if the node is running. */
  void sendSignal(String signalName) throws IOException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isPresent()) {
      new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + process.get().pid())
          .redirectError(Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    }
  }

  /** Waits until {@code process} has exited, and kills it if that takes too long. */
  void waitForExit(ProcessHandle process) throws IOException {
    if (!Polling.waitUntil(EXIT_TIMEOUT, () -> hasExited(process))) {
      process.destroyForcibly();
      if (!Polling.waitUntil(EXIT_TIMEOUT, () -> hasExited(process))) {
        throw new IOException("process " + process.pid() + " of " + config + " did not exit");
      }
    }
    Files.deleteIfExists(getPidFile());
  }

  /** Waits until the node has recovered its storage and opened its port. */
  void waitUntilListening(Duration timeout) throws IOException {
    Polling.Condition isListening =
        () -> {
          requireRunning();
          return Ports.isListening(config.bindAddress());
        };
    if (!Polling.waitUntil(timeout, isListening)) {
      throw new IOException(
          "%s has not started in %d s; see %s"
              .formatted(config, timeout.toSeconds(), getLogFile()));
    }
  }

  void requireRunning() throws IOException {
    if (findProcess().isEmpty()) {
      throw new IOException(
          "%s has exited; %s ends with:%n%s".formatted(config, getLogFile(), readLogTail()));
    }
  }

  private String readLogTail() throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8).lines().toList();
    return String.join(
        "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
  }

  /** A zombie counts as alive, but has neither a command line nor a socket. */
  private boolean hasExited(ProcessHandle process) {
    return !process.isAlive() || (!isThisNode(process) && Ports.isFree(config.bindAddress()));
  }

  private boolean isThisNode(ProcessHandle process) {
    return process.info().commandLine().orElse("").endsWith("NodeMain " + configFile);
  }

  private boolean isJvm(ProcessHandle process) {
    return process.info().command().orElse("").endsWith("/java") && isThisNode(process);
  }

  private Path getPidFile() {
    return directory.resolve("node-" + config.nodeId() + ".pid");
  }

  private static String getAbsoluteClassPath() {
    return Arrays.stream(
            requireNonNull(System.getProperty("java.class.path")).split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
