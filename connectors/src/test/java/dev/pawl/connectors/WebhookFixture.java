package dev.pawl.connectors;

import dev.pawl.client.PawlClient;
import dev.pawl.connectors.webhook.TestReceiver;
import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** Creates streams with webhooks, and checks what {@code counter.wat} makes them receive. */
final class WebhookFixture {
  static final String STREAM = "events";
  static final String SUBSCRIPTION = "alerts";

  final List<String> violations = new CopyOnWriteArrayList<>();

  private final Map<String, Integer> countsByKey = new HashMap<>();
  private final Map<String, String> idsByOutput = new HashMap<>();
  private long repeatCount;

  /** Creates a tenant whose only subscription has a webhook, and returns its stream's id. */
  static int createStream(PawlClient client, String tenant, byte[] module, String url) {
    client.getAdmin().createTenant(tenant);
    client.getAdmin().deployModule(tenant, STREAM, "counter", module, false);
    int streamId = client.findStream(tenant, STREAM).id();
    client.getAdmin().setWebhook(streamId, SUBSCRIPTION, url, true, false);
    return streamId;
  }

  static ChildJvm startConnector(LocalCluster cluster, Path logFile, List<String> jvmOptions)
      throws IOException {
    return ChildJvm.start(
        logFile,
        jvmOptions,
        List.of(
            "run",
            "webhook",
            "--allow-network=" + TestReceiver.NETWORK,
            "--data-dir=" + cluster.getDirectory()));
  }

  /** Records an accepted request, and returns whether it is its output's first. */
  synchronized boolean addRequest(TestReceiver.Request request) throws IOException {
    String key = request.json().get("tenant").asText() + "/" + request.json().get("key").asText();
    int count = ByteBuffer.wrap(request.getPayload()).order(ByteOrder.LITTLE_ENDIAN).getInt();
    String id = request.getHeader("webhook-id");
    String firstId = idsByOutput.putIfAbsent(key + "/" + count, id);
    if (firstId != null) {
      repeatCount++;
      if (!firstId.equals(id)) {
        violations.add("output %d of %s has ids %s and %s".formatted(count, key, firstId, id));
      }
    } else if (countsByKey.merge(key, 1, Integer::sum) != count) {
      violations.add("output %d of %s is out of order".formatted(count, key));
    }
    return firstId == null;
  }

  synchronized int countOutputs() {
    return idsByOutput.size();
  }

  synchronized long countRepeats() {
    return repeatCount;
  }
}
