package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ModuleUploadTest {
  private static final String CONTENT_TYPE = "multipart/form-data; boundary=----x7";
  private static final String END = "------x7--\r\n";
  private static final List<String> FRAGMENTS =
      List.of("\r", "\n", "\r\n", "--", "\0", "\u00ff", "a", " ", "%41", "------x");

  private static String formatPart(String name, boolean isFile, String content) {
    String file = isFile ? "; filename=\"a\"\r\nContent-Type: application/octet-stream" : "";
    return "------x7\r\nContent-Disposition: form-data; name=\"%s\"%s\r\n\r\n%s\r\n"
        .formatted(name, file, content);
  }

  private static ModuleUpload parse(String body) throws IOException {
    return ModuleUpload.parse(CONTENT_TYPE, body.getBytes(ISO_8859_1));
  }

  private static String drawContent(SplittableRandom random) {
    var content = new StringBuilder();
    for (int count = random.nextInt(6); count > 0; count--) {
      content.append(FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
    }
    return content.toString();
  }

  @Test
  void partsKeepTheirBytes() throws IOException {
    var random = new SplittableRandom(1);
    for (int count = 0; count < 5_000; count++) {
      String binary = drawContent(random);
      String config = drawContent(random);
      String first = formatPart("module", random.nextBoolean(), binary);
      String second = formatPart("config", random.nextBoolean(), config);

      ModuleUpload upload = parse((random.nextBoolean() ? first + second : second + first) + END);

      assertThat(upload.binary()).isEqualTo(binary.getBytes(ISO_8859_1));
      assertThat(upload.config()).isEqualTo(config.getBytes(ISO_8859_1));
    }
  }

  @Test
  void moduleAloneKeepsTheConfiguration() throws IOException {
    assertThat(parse(formatPart("module", true, "a") + END).config()).isNull();
    assertThat(ModuleUpload.parse("text/javascript", new byte[] {1}).binary()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Content-Transfer-Encoding: base64", "content-encoding:gzip"})
  void encodedPartIsRefused(String header) {
    assertThatThrownBy(() -> parse(formatFormWithHeader(header)))
        .hasMessageContainingAll(header, "unencoded");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Content-Transfer-Encoding: 8bit", "Content-Transfer-Encoding: BINARY"})
  void unencodedPartMayHaveAnyContent(String header) throws IOException {
    assertThat(parse(formatFormWithHeader(header)).config()).asString().contains("gzip");
  }

  private static String formatFormWithHeader(String header) {
    String config = formatPart("config", false, "\r\nContent-Encoding: gzip\r\n");
    return formatPart("module", true, "a")
        + config.replaceFirst("\r\n\r\n", "\r\n" + header + "\r\n\r\n")
        + END;
  }

  @Test
  void truncatedFormIsRefused() {
    String body = formatPart("module", true, "a") + formatPart("config", true, "b") + END.strip();
    for (int length = 0; length < body.length(); length++) {
      String prefix = body.substring(0, length);
      assertThatThrownBy(() -> parse(prefix)).as(prefix).isInstanceOf(PawlException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"config", "module module", "module config config", "module settings"})
  void otherPartsAreRefused(String names) {
    var body = new StringBuilder();
    for (String name : names.split(" ", -1)) {
      body.append(formatPart(name, true, "a"));
    }
    assertThatThrownBy(() -> parse(body + END)).hasMessageContaining("one part named module");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "------x7\r\n\r\nb\r\n",
        "------x7\r\nContent-Disposition: form-data\r\n\r\nb\r\n",
        "------x7\r\nContent-Disposition: form-data; name=\"config\"\r\n",
        "------x7\r\nContent-Disposition: form-data; name\r\n\r\nb\r\n"
      })
  void malformedPartIsRefused(String part) {
    assertThatThrownBy(() -> parse(formatPart("module", true, "a") + part + END))
        .isInstanceOf(PawlException.class);
  }
}
