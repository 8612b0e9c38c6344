package dev.pawl.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InstanceStateReaderTest {
  /**
   * An overlong digit, an overlong letter, a surrogate pair in CESU-8, and a truncated character.
   */
  @ParameterizedTest
  @ValueSource(strings = {"c0b1", "e081a1", "eda0bdedb880", "c3"})
  void refusesAKeyThatIsNotUtf8(String hexBytes) {
    String key = "bus-" + new String(HexFormat.of().parseHex(hexBytes), ISO_8859_1);
    byte[] lines =
        "{\"key\":\"a\",\"state_base64\":\"\"}\n{\"key\":\"%s\",\"state_base64\":\"\"}"
            .formatted(key)
            .getBytes(ISO_8859_1);

    assertThatThrownBy(
            () -> InstanceStateReader.readAll(new ByteArrayInputStream(lines), false, (_, _) -> {}))
        .hasMessageContainingAll("line 2", "UTF-8");
    assertThatThrownBy(
            () -> InstanceStateReader.readInstances(new ByteArrayInputStream(lines), _ -> {}))
        .hasMessageContainingAll("line 2", "UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ETag", " etag", "if_etag", "ifEtag"})
  void refusesAConditionUnderAnotherName(String name) {
    byte[] line =
        "{\"key\":\"a\",\"state_base64\":\"\",\"%s\":\"x\"}".formatted(name).getBytes(UTF_8);

    assertThatThrownBy(
            () -> InstanceStateReader.readAll(new ByteArrayInputStream(line), false, (_, _) -> {}))
        .hasMessageContainingAll("line 1", "must be spelled \"etag\"");
  }
}
