package dev.pawl.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs commands on one cluster of three processes. Each test has a tenant with one module. */
@Timeout(120)
abstract class ClientCommandsTestBase {
  /** Appends each payload to the state, then emits and logs it. Traps if it starts with PREFIX. */
  private static final String APPENDER =
      """
      (module
        (import "pawl" "input_size" (func $input_size (result i32)))
        (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
        (import "pawl" "state_size" (func $state_size (result i32)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (import "pawl" "log" (func $log (param i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message") (local $length i32) (local $offset i32)
          (local.set $length (call $input_size))
          (local.set $offset (call $state_size))
          (call $input_read (i32.const 0) (i32.const 0) (local.get $length))
          (if (i32.eq (i32.load8_u (i32.const 0)) (i32.const PREFIX)) (then unreachable))
          (call $state_resize (i32.add (local.get $offset) (local.get $length)))
          (call $state_write (local.get $offset) (i32.const 0) (local.get $length))
          (call $emit (i32.const 0) (local.get $length))
          (call $log (i32.const 0) (local.get $length))))
      """;

  static LocalCluster cluster;

  @TempDir Path directory;
  String tenant;
  String stream;
  String module;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(3).withSmallFootprint().withPartitionCount(6));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTenant(TestInfo test) throws IOException {
    tenant = "tenant-" + Integer.toHexString(test.getDisplayName().hashCode());
    stream = tenant + "/gps";
    module = stream + "/appender";
    run("tenant", "create", tenant).assertSuccess();
    deployAppender('!').assertSuccess();
  }

  static CommandResult run(String... arguments) {
    return CommandResult.execute(
        concatenate(arguments, "--data-dir", cluster.getDirectory().toString()));
  }

  static String[] concatenate(String[] first, String... second) {
    return Stream.concat(Stream.of(first), Stream.of(second)).toArray(String[]::new);
  }

  CommandResult deployAppender(char trappingPrefix, String... options) throws IOException {
    Path file =
        writeFile("appender.wat", APPENDER.replace("PREFIX", Integer.toString(trappingPrefix)));
    return run(concatenate(new String[] {"module", "deploy", module, file.toString()}, options));
  }

  void sendPayloads(String key, String... payloads) throws IOException {
    String lines =
        Stream.of(payloads)
            .map(payload -> "{\"key\": \"%s\", \"payload\": \"%s\"}\n".formatted(key, payload))
            .collect(Collectors.joining());
    run("send", stream, "--file", writeFile("input.jsonl", lines).toString()).assertSuccess();
  }

  CommandResult sendCsv(int firstRow, int endRow, String... options) throws IOException {
    return run(concatenate(createCsvSend(firstRow, endRow), options));
  }

  String[] createCsvSend(int firstRow, int endRow) throws IOException {
    String rows =
        IntStream.range(firstRow, endRow)
            .mapToObj(row -> "bus-" + row % 37 + "," + row + "\n")
            .collect(Collectors.joining());
    String file = writeFile("input.csv", "id,row\n" + rows).toString();
    return new String[] {
      "send", stream, "--file", file, "--key-field", "id", "--source", "trips", "--json"
    };
  }

  String getState(String key) throws IOException {
    return decodeField(run("instance", "get", module, key, "--json").parseRecord(), "state_base64");
  }

  Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }

  static String decodeField(JsonNode row, String name) {
    return new String(Base64.getDecoder().decode(row.get(name).asText()), UTF_8);
  }
}
