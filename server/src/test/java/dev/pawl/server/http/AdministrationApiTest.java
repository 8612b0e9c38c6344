package dev.pawl.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.protocol.Quotas;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdministrationApiTest extends HttpTestBase {
  @Test
  void patchChangesOnlyTheNamedQuotasOrNone() throws Exception {
    Caller tenant = createTenant("quotas").withPrefix("/v1/tenants/quotas");
    String path = "/v1/tenants/quotas/quotas";

    operator.callSuccessfully("PATCH", path, "{\"timer_count\": 7}");
    operator.callSuccessfully("PATCH", path, "{\"source_count\": 8}");
    for (String rest :
        List.of(
            "\"x\": 1}",
            "\"state_bytes\": -1}",
            "\"state_bytes\": 1.5}",
            "\"timer_count\": 2}",
            "")) {
      assertThat(operator.call("PATCH", path, "{\"timer_count\": 1, " + rest).statusCode())
          .as(rest)
          .isEqualTo(400);
    }
    assertThat(tenant.call("PATCH", "/quotas", "{\"timer_count\": 1}").statusCode()).isEqualTo(403);

    JsonNode quotas = tenant.getJson("/quotas");
    assertThat(quotas.get("timer_count").asLong()).isEqualTo(7);
    assertThat(quotas.get("source_count").asLong()).isEqualTo(8);
    assertThat(quotas.get("state_bytes").asLong()).isEqualTo(Quotas.DEFAULT.stateBytes());
  }

  @Test
  void consumeTokenCommitsAndReadTokenDoesNot() throws Exception {
    Caller admin = createTenant("roles");
    admin.callSuccessfully("POST", "/messages", MESSAGE);
    Caller reader =
        new Caller(1, createToken("roles", "read").get("secret").asText(), admin.prefix());
    Caller consumer =
        new Caller(1, createToken("roles", "consume").get("secret").asText(), admin.prefix());
    String cursor = readEventFields(reader, "id", "&subscription=default").getFirst();

    assertThat(reader.call("PUT", "/subscriptions/default/cursor", cursor).statusCode())
        .isEqualTo(403);
    assertThat(readEventFields(consumer, "data", "&subscription=default")).hasSize(1);
    consumer.callSuccessfully("PUT", "/subscriptions/default/cursor", cursor);
    assertThat(readEventFields(consumer, "data", "&subscription=default")).isEmpty();
  }
}
