package dev.pawl.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParallelValidationTest {
  private static final int ROW_COUNT = 40_000;
  private static final Advice ADVICE = new Advice("", "");
  private static final KeySource KEY = new KeySource.Field("id");

  @TempDir Path directory;

  @Test
  void countsEveryRowOnce() throws IOException {
    assertThat(validateCsv("id,note\n" + "bus,parked\n".repeat(ROW_COUNT) + "bus,last"))
        .hasValue(ROW_COUNT + 1);
    assertThat(validateJson("{\"id\": 1}\n".repeat(ROW_COUNT))).hasValue(ROW_COUNT);
  }

  @Test
  void acceptsNoFileWithABadRowInAnyPart() throws IOException {
    for (int index = 0; index <= ROW_COUNT; index += ROW_COUNT / 8) {
      assertThat(
              validateCsv(
                  "id,note\n"
                      + "bus,parked\n".repeat(index)
                      + "bus\n"
                      + "bus,parked\n".repeat(ROW_COUNT - index)))
          .isEmpty();
    }
  }

  @Test
  void givesNoVerdictIfACutIsInsideAValueOrTheHeaderChanges() throws IOException {
    String rows = "bus,parked\n".repeat(ROW_COUNT);
    assertThat(validateCsv("id,note\n" + rows + "bus,\"\n" + rows + "bus,x\"\n")).isEmpty();
    assertThat(validateCsv("id,note\n" + rows + "note,id\n" + rows + "bus,\n")).isEmpty();
    assertThat(validateJson("[\n" + "{\"id\": 1},\n".repeat(ROW_COUNT) + "{\"id\": 1}]")).isEmpty();
  }

  private OptionalLong validateCsv(String text) throws IOException {
    CsvOptions options = new CsvOptions(null, null, false, false, false, false, null, null, null);
    return validate(
        text,
        input ->
            new CsvRowReader(
                new BufferedReader(InputText.decode(input, UTF_8)), KEY, options, ADVICE));
  }

  private OptionalLong validateJson(String text) throws IOException {
    return validate(text, input -> new JsonRowReader(InputText.decode(input, UTF_8), KEY, ADVICE));
  }

  private OptionalLong validate(String text, ParallelValidation.ReaderFactory readers)
      throws IOException {
    return ParallelValidation.tryCountRows(
        Files.writeString(directory.resolve("input"), text), 4, readers);
  }
}
