package dev.pawl.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientOptionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"secret\n", "secret\r", " secret ", "\uFEFFsecret\r\n"})
  void acceptsTheTextOfATokenFile(String text) {
    assertThat(ClientOptions.of(List.of("localhost:7400"), text).token()).isEqualTo("secret");
  }
}
