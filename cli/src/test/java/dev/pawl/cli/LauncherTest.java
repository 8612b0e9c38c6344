package dev.pawl.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class LauncherTest {
  /** The JVM would replace the byte, and so merge different keys. */
  @Test
  void refusesAnArgumentThatTheLocaleCannotDecode() throws Exception {
    Process process =
        new ProcessBuilder(
                "bash", "-c", "LC_ALL=C.UTF-8 ../bin/pawl send --help --key $'M\\xfcller'")
            .redirectErrorStream(true)
            .start();

    assertThat(process.getInputStream()).asString(UTF_8).contains("argument 4 is not valid UTF-8");
    assertThat(process.waitFor()).isEqualTo(2);
  }
}
