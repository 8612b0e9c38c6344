package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MessageParserTest {
  @Test
  void overlongBytesNameNoOtherStream() {
    byte[] body = "[\"acme/gps-\u00c0\u00b1\"]".getBytes(ISO_8859_1);

    assertThat(MessageParser.parseStreamPaths(body)).hasSize(1).doesNotContain("acme/gps-1");
  }
}
