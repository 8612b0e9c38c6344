package dev.pawl.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Principal;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class IsolatedMetricsTest extends HttpTestBase {
  @Test
  void nodeWithoutAMajorityReportsOnlyItsLeaderlessReplicas() throws Exception {
    String token;
    try (PawlClient client = cluster.connect()) {
      token = client.getAdmin().createToken(null, Principal.Role.READ).secret();
    }
    Caller monitor = new Caller(1, token, "");
    assertThat(monitor.callSuccessfully("GET", "/metrics", "")).contains("pawl_traps_total");

    cluster.pause(2);
    cluster.pause(3);
    try {
      while (monitor.call("GET", "/v1/caller", "").statusCode() == 200) {
        Thread.sleep(100);
      }
      assertThat(getSuffixes(monitor.callSuccessfully("GET", "/metrics", ""), "pawl_"))
          .singleElement()
          .asString()
          .matches("replicas_leaderless [1-9]");
    } finally {
      cluster.resume(2);
      cluster.resume(3);
      cluster.waitUntilReady();
    }
  }
}
