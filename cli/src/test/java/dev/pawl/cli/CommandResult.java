package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;

/** The result of a {@code pawl} command that ran in this process. */
record CommandResult(int exitStatus, String out, String err) {
  private static final ObjectMapper JSON = new ObjectMapper();

  static CommandResult execute(String... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitStatus = Pawl.execute(new PrintWriter(out), new PrintWriter(err), arguments);
    return new CommandResult(exitStatus, out.toString(), err.toString());
  }

  CommandResult assertSuccess() {
    assertThat(exitStatus).as(err).isZero();
    return this;
  }

  void assertFailure(String... errorParts) {
    assertThat(exitStatus).as(out + err).isEqualTo(1);
    assertThat(err).contains(errorParts).doesNotContain("\tat ");
  }

  List<JsonNode> parseRows() throws IOException {
    return JSON.readerFor(JsonNode.class).<JsonNode>readValues(assertSuccess().out()).readAll();
  }

  JsonNode parseRecord() throws IOException {
    List<JsonNode> rows = parseRows();
    assertThat(rows).hasSize(1);
    return rows.getFirst();
  }

  List<String> parseColumn(String name) throws IOException {
    return parseRows().stream().map(row -> row.get(name).asText()).toList();
  }
}
