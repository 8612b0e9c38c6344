package dev.pawl.server.http;

import static dev.pawl.server.http.HttpTestBase.HTTP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ChangeIdVersionTest {
  @Test
  void noChangeIdIsIssuedBeforeClusterVersion3() throws Exception {
    LocalClusterSpec spec =
        LocalClusterSpec.ofNodes(1)
            .withSmallFootprint()
            .withPartitionCount(1)
            .withSetting("max-cluster-version", "2");
    try (LocalCluster cluster = LocalCluster.startTemporary(spec)) {
      String nodeUrl = cluster.getConfig(1).findHttpUrl().orElseThrow();
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(nodeUrl + "/v1/change-ids"))
              .POST(BodyPublishers.noBody())
              .header("Authorization", "Bearer " + cluster.getClientOptions().token())
              .build();

      assertThat(HTTP.send(request, BodyHandlers.ofString()).body())
          .contains("UNAVAILABLE", "cluster version 3");
    }
  }
}
