package dev.pawl.cli.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TerminalTextTest {
  @Test
  void stateWithSharedObjectsStaysValidJson() {
    String state = "{\"last\": \t{\"n\":1},\"all\":[ \t{\"n\":1}, \t [], \t []]}";

    assertThat(TerminalText.formatBytes(state.getBytes(UTF_8))).isEqualTo(state);
  }

  @Test
  void otherControlCharactersAreEscaped() {
    assertThat(TerminalText.formatBytes("a\t{\r, \t[]\n".getBytes(UTF_8)))
        .isEqualTo("a\\u0009{\\u000d, \t[]\\n");
  }
}
