package dev.pawl.connectors;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One connector process that can be started again, with a log file for each start. */
final class SupervisedConnector implements AutoCloseable {
  private final Path logPrefix;
  private final List<String> arguments;
  private final List<String> addedArguments = new ArrayList<>();
  private int startCount;
  private ChildJvm jvm;

  SupervisedConnector(Path logPrefix, List<String> arguments) {
    this.logPrefix = logPrefix;
    this.arguments = arguments;
  }

  void addArgument(String argument) {
    addedArguments.add(argument);
  }

  void startIfStopped() throws IOException {
    if (jvm == null) {
      startCount++;
      jvm =
          ChildJvm.start(
              getLogFile(),
              ChildJvm.SMALL_FOOTPRINT,
              Stream.concat(arguments.stream(), addedArguments.stream()).toList());
    }
  }

  /** Returns the error message, once, if the process has exited by itself. */
  Optional<String> takeFailure() throws IOException {
    if (jvm == null || jvm.process().isAlive()) {
      return Optional.empty();
    }
    jvm = null;
    try (Stream<String> lines = Files.lines(getLogFile())) {
      // The uncaught exception is the last one that is printed.
      return lines
          .filter(line -> line.matches("[a-z]+(\\.\\w+)+(Exception|Error).*"))
          .reduce((_, last) -> last)
          .or(() -> Optional.of("see " + getLogFile()));
    }
  }

  void stop() {
    if (jvm != null) {
      jvm.stop();
      jvm = null;
    }
  }

  /** Kills the process. */
  @Override
  public void close() {
    if (jvm != null) {
      jvm.close();
      jvm = null;
    }
  }

  private Path getLogFile() {
    return Path.of(logPrefix + "-" + startCount + ".log");
  }
}
