package dev.pawl.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.io.StringReader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrefetchingRowReaderTest {
  private static final String ROW = "{\"id\":1}\n";

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8192, 20_000})
  void returnsEveryRowInOrder(int rowCount) throws IOException {
    try (RowReader reader = openReader(ROW.repeat(rowCount))) {
      assertNextRows(reader, rowCount);
      assertThat(reader.readRow()).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8192, 20_000})
  void throwsOnlyAfterTheRowsBeforeAnInvalidLine(int rowCount) throws IOException {
    try (RowReader reader = openReader(ROW.repeat(rowCount) + "{}\n" + ROW)) {
      assertNextRows(reader, rowCount);
      assertThatThrownBy(reader::readRow)
          .isInstanceOf(PawlException.class)
          .hasMessage("line %d: missing key field \"id\"", rowCount + 1);
    }
  }

  private static RowReader openReader(String text) throws IOException {
    return new PrefetchingRowReader(
        new JsonRowReader(new StringReader(text), new KeySource.Field("id"), new Advice("", "")));
  }

  private static void assertNextRows(RowReader reader, int rowCount) throws IOException {
    for (long lineNumber = 1; lineNumber <= rowCount; lineNumber++) {
      assertThat(reader.readRow().lineNumber()).isEqualTo(lineNumber);
    }
  }
}
