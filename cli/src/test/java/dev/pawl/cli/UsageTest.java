package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.cli.terminal.TerminalText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsageTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tenant                                  | Missing required subcommand
          sned                                    | Commands:
          bench --workload x                      | Run 'pawl bench --help'
          send acme/gps --file - --sorce a        | --source
          send acme --file -                      | expected TENANT/STREAM
          send acme/gps --file - --rate 0         | --rate must be positive
          send acme/gps --file - --timeout 10m    | --timeout must be at most
          send acme/gps --file - --delimiter ab   | one character
          instance get acme//fuel key             | expected TENANT/STREAM/MODULE
          instance delete acme/gps/fuel -hub7     | Missing required parameter
          instance delete acme/gps/fuel k -Van1   | Put '--' before
          outputs                                 | either TENANT/STREAM or --all-tenants
          outputs acme/gps --all-tenants          | either TENANT/STREAM or --all-tenants
          subscription create acme/gps            | and then NAME
          token create --role send                | either TENANT or --all-tenants
          tenant list --timeout 0s                | --timeout must be positive
          """)
  void usageErrorExitsWithStatus2(String arguments, String message) {
    CommandResult result = CommandResult.execute(arguments.split(" "));

    assertThat(result.exitStatus()).isEqualTo(2);
    assertThat(result.err()).contains(message);
    assertThat(result.out()).isEmpty();
  }

  @Test
  void printsHelpAndShellCompletion() {
    assertThat(CommandResult.execute("module", "deploy", "--help").assertSuccess().out())
        .contains("--reset-state");
    assertThat(CommandResult.execute("generate-completion").assertSuccess().out())
        .contains("--key-field");
  }

  @Test
  void escapesWhatATerminalWouldObey() {
    assertThat(TerminalText.escape("é\033[2J\u009b\u202e\n"))
        .isEqualTo("é\\u001b[2J\\u009b\\u202e\\n");
    assertThat(TerminalText.formatBytes(new byte[] {1, 0, (byte) 0xff})).isEqualTo("0x0100ff");
  }
}
