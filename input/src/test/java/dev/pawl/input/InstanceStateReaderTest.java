package dev.pawl.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InstanceStateReaderTest {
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
