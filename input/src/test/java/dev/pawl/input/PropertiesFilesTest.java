package dev.pawl.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PropertiesFilesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void readsTheFirstKeyAfterAByteOrderMark(Charset charset) throws IOException {
    assertThat(readProperties("\uFEFFsecurity.protocol=SSL \r\nzone=Köln\r\n", charset))
        .isEqualTo(Map.of("security.protocol", "SSL", "zone", "Köln"));
  }

  @Test
  void ignoresTheEncodingOfComments() throws IOException {
    assertThat(readProperties("# Köln\nzone=a", ISO_8859_1)).isEqualTo(Map.of("zone", "a"));
  }

  @ParameterizedTest
  @CsvSource({"zone=Köln, the line of zone is not UTF-8", "path=C:\\users, Write a backslash as"})
  void namesTheFileAndTheCause(String line, String expectedMessage) {
    assertThatIOException()
        .isThrownBy(() -> readProperties(line, ISO_8859_1))
        .withMessageContainingAll("test.properties", expectedMessage);
  }

  private Map<String, String> readProperties(String text, Charset charset) throws IOException {
    return PropertiesFiles.read(
        Files.writeString(directory.resolve("test.properties"), text, charset));
  }
}
