package dev.pawl.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.server.http.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Keeps the command line and the HTTP API in step, through {@code x-commands} in openapi.yaml. */
class CommandCoverageTest {
  /**
   * These, with their subcommands, use the caller's files or processes, or need no working cluster.
   */
  private static final Set<String> LOCAL_COMMANDS =
      Set.of(
          "backup",
          "bench",
          "cluster down",
          "cluster init",
          "cluster proceed-without",
          "cluster up",
          "connector",
          "demo",
          "generate-completion",
          "help",
          "module new",
          "module run",
          "node run",
          "verify");

  private static final Pattern COMMANDS_FIELD = Pattern.compile("x-commands: \\[(.*)]");

  @Test
  void everyRemoteCommandHasAnOperationAndNoOtherIsNamed() throws IOException {
    String specification;
    try (InputStream input = HttpServer.class.getResourceAsStream("openapi.yaml")) {
      specification = new String(input.readAllBytes(), UTF_8);
    }
    Set<String> namedCommands =
        COMMANDS_FIELD
            .matcher(specification)
            .results()
            .flatMap(match -> Stream.of(match.group(1).split(", ")))
            .collect(Collectors.toSet());

    assertThat(namedCommands)
        .containsExactlyInAnyOrderElementsOf(
            listRemoteCommands(Pawl.createCommandLine(), "").toList());
  }

  private static Stream<String> listRemoteCommands(CommandLine command, String name) {
    if (LOCAL_COMMANDS.contains(name)) {
      return Stream.empty();
    } else if (command.getSubcommands().isEmpty()) {
      return Stream.of(name);
    }
    return command.getSubcommands().entrySet().stream()
        .flatMap(
            child -> listRemoteCommands(child.getValue(), (name + " " + child.getKey()).strip()));
  }
}
