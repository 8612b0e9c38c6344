package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class DemoCommandTest {
  @Test
  void verifiesTheFleetAcrossAKillAndDeletesItsCluster() {
    String out = CommandResult.execute("demo").assertSuccess().out();

    assertThat(out)
        .contains("\"fuel_theft\"", "\"drowsy_steering\"", "\"route_deviation\"")
        .containsSubsequence("with SIGKILL", "Restarting", "instances and 18 alerts", "Verified");
    Matcher directory = Pattern.compile("ready in (.+)").matcher(out);
    assertThat(directory.find()).isTrue();
    assertThat(Path.of(directory.group(1))).doesNotExist();
  }
}
