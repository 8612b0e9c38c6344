package dev.pawl.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class KafkaConnectorRunnerTest {
  @Test
  void keepsTheFirstPropertyAfterAByteOrderMark(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("kafka.properties"), "\uFEFFsecurity.protocol=SSL\r\n");
    KafkaConnectorRunner command =
        CommandLine.populateCommand(
            new SinkCommand(),
            "--name=sink",
            "--topic=alerts",
            "--all-tenants",
            "--bootstrap-servers=kafka:9092",
            "--kafka-config=" + file);

    assertThat(command.readKafkaProperties()).containsEntry("security.protocol", "SSL");
  }
}
