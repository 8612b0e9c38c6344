package dev.pawl.input;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import org.junit.jupiter.api.Test;

class JsonRowReaderTest {
  @Test
  void refusesAnEnvelopeWithAnEmptyKey() throws IOException {
    String line = "{\"key\": \"\", \"payload\": \"a\"}";
    try (RowReader reader =
        new JsonRowReader(new StringReader(line), new KeySource.Envelope(), new Advice("", ""))) {
      assertThatThrownBy(reader::readRow).hasMessage("line 1: field \"key\" is empty");
    }
  }
}
