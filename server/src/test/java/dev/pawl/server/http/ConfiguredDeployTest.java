package dev.pawl.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ConfiguredDeployTest extends HttpTestBase {
  private static final String[] HEADERS = {"Content-Type", "multipart/form-data; boundary=b"};

  private static String createForm(String config) {
    return """
        --b
        Content-Disposition: form-data; name="module"; filename="rule.js"

        const { limit } = pawl.config.json(); export const onMessage = (_, { emit }) => emit(limit);
        --b
        Content-Disposition: form-data; name="config"; filename="limits.json"

        %s
        --b--
        """
        .formatted(config)
        .replace("\n", "\r\n");
  }

  @Test
  void deployAndBacktestTakeAConfigurationWithTheModule() throws Exception {
    Caller caller = createTenant("forms");

    assertThat(
            caller.callSuccessfully("PUT", "/modules/rule", createForm("{\"limit\":90}"), HEADERS))
        .contains("\"version\":1", "\"config_bytes\":12");
    caller.callSuccessfully("POST", "/messages", "{\"key\": \"bus-7\", \"payload\": 1}");

    String path = "/modules/rule/backtest?since=1h";
    assertThat(caller.callSuccessfully("POST", path, createForm("{\"limit\":90}"), HEADERS))
        .contains("\"findings\":[]");
    assertThat(caller.callSuccessfully("POST", path, createForm("{\"limit\":80}"), HEADERS))
        .contains("added", "removed");
  }
}
