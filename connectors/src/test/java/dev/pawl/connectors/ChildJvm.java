package dev.pawl.connectors;

import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine;

/** A broker or connector in a process of its own, which exits when the test's JVM does. */
public record ChildJvm(Process process) implements AutoCloseable {
  public static final List<String> SMALL_FOOTPRINT =
      List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  private static final String BROKER = "broker";

  /** {@code -DconnectorJar=FILE} runs another build of the connectors under the same tests. */
  private static final String CLASS_PATH =
      Stream.of(System.getProperty("connectorJar"), System.getProperty("java.class.path"))
          .filter(Objects::nonNull)
          .collect(joining(File.pathSeparator));

  static ChildJvm startBroker(Path logFile, Path configFile, List<String> jvmOptions)
      throws IOException {
    return start(logFile, jvmOptions, List.of(BROKER, configFile.toString()));
  }

  /** {@code arguments} are those after {@code pawl connector}. */
  static ChildJvm start(Path logFile, List<String> jvmOptions, List<String> arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.add(ChildJvm.class.getName());
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().put("CLASSPATH", CLASS_PATH);
    return new ChildJvm(builder.start());
  }

  public static void main(String[] arguments) {
    ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
    var _ = parent.onExit().thenRun(() -> Runtime.getRuntime().halt(1));
    if (arguments[0].equals(BROKER)) {
      kafka.Kafka.main(Arrays.copyOfRange(arguments, 1, arguments.length));
    } else {
      System.exit(new CommandLine(ConnectorCommand.class).execute(arguments));
    }
  }

  /** {@code signal} is a name such as {@code STOP}. */
  void sendSignal(String signal) throws IOException {
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start().onExit().join();
  }

  /** Returns whether the process has inherited that disposition, which a JVM keeps. */
  boolean isSighupIgnored() throws IOException {
    return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
        .anyMatch(line -> line.matches("SigIgn:.*[13579bdf]"));
  }

  /** Sends SIGTERM, and waits for the exit. */
  void stop() {
    process.destroy();
    process.onExit().join();
  }

  /** Sends SIGKILL, and waits for the exit. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
