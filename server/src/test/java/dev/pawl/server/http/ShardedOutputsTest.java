package dev.pawl.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Workers that share the outputs of all tenants, and many streams on one node. */
@Tag("slow")
class ShardedOutputsTest extends HttpTestBase {
  @Test
  void twoShardsSplitAllOutputsAndCommitIndependently() throws Exception {
    Caller workers = operator.withPrefix("/v1");
    Caller first = createTenant("shard-a");
    Caller second = createTenant("shard-b");
    workers.callSuccessfully("PUT", "/subscriptions/workers", "");
    commitAll(workers, "");
    first.callSuccessfully("POST", "/messages", createBatch(50));
    second.callSuccessfully("POST", "/messages", createBatch(50));

    List<String> even = readNames(workers, "&shard=0/2");
    List<String> odd = readNames(workers, "&shard=1/2");
    assertThat(even).isNotEmpty();
    assertThat(odd).isNotEmpty();
    assertThat(Stream.concat(even.stream(), odd.stream()))
        .hasSize(100)
        .doesNotHaveDuplicates()
        .contains("shard-a/gps/key-7", "shard-b/gps/key-7");
    assertThat(getLag(workers).get("pending_count").asInt()).isEqualTo(100);

    String id = commitAll(workers, "&shard=0/2");
    assertThat(readNames(workers, "&shard=0/2")).isEmpty();
    assertThat(readNames(workers, "")).containsExactlyInAnyOrderElementsOf(odd);
    JsonNode lag = getLag(workers);
    assertThat(lag.get("pending_count").asInt()).isEqualTo(odd.size());
    assertThat(lag.get("pending_bytes").asLong()).isPositive();
    assertThat(lag.get("oldest_pending_age_millis").asLong()).isBetween(1L, 180_000L);

    assertThat(readEventFields(workers, "id", "&shard=2/4", "Last-Event-ID", id)).isEmpty();
    for (String other : List.of("?shard=1/2", "")) {
      assertProblem(
          workers.call("GET", "/outputs" + other, "", "Last-Event-ID", id),
          400,
          "INVALID_ARGUMENT");
    }
    workers.callSuccessfully("DELETE", "/subscriptions/workers", "");
    assertThat(workers.getJson("/subscriptions").get("subscriptions")).isEmpty();
  }

  @Test
  void refusesInvalidShardsAndTenantsTokens() throws Exception {
    for (String shard : List.of("2/2", "0/0", "1", "-1/2", "0/7")) {
      assertProblem(
          operator.call("GET", "/v1/outputs?shard=" + shard, ""), 400, "INVALID_ARGUMENT");
    }
    Caller tenant = createTenant("shard-denied").withPrefix("/v1");
    assertProblem(tenant.call("GET", "/outputs", ""), 403, "PERMISSION_DENIED");
    assertProblem(tenant.call("PUT", "/subscriptions/own", ""), 403, "PERMISSION_DENIED");
  }

  @Test
  void eachOfManyIdleStreamsGetsItsOwnNewOutputs() throws Exception {
    List<Caller> callers = List.of(createTenant("idle-a"), createTenant("idle-b"));
    List<Stream<String>> bodies = new ArrayList<>();
    try {
      for (int index = 0; index < 100; index++) {
        bodies.add(
            HTTP.send(
                    callers.get(index % 2).createRequest("GET", "/outputs", new byte[0]),
                    BodyHandlers.ofLines())
                .body());
      }
      List<Iterator<String>> events =
          bodies.stream()
              .map(lines -> lines.filter(line -> line.startsWith("data: ")).iterator())
              .toList();
      for (int round = 0; round < 6; round++) {
        callers.get(round % 2).callSuccessfully("POST", "/messages", createBatch(20));
        for (int index = round % 2; index < events.size(); index += 2) {
          assertThat(
                  Stream.generate(events.get(index)::next)
                      .limit(20)
                      .map(line -> line.replaceAll(".*(key-[0-9]+).*", "$1")))
              .doesNotHaveDuplicates()
              .allMatch(key -> key.startsWith("key-"));
        }
      }
    } finally {
      bodies.forEach(Stream::close);
    }
  }

  @Test
  void aPageOfInstancesSpansPartitions() throws Exception {
    Caller caller = createTenant("pages");
    caller.callSuccessfully("POST", "/messages", createBatch(700));

    assertThat(caller.getJson("/modules/echo/instances").get("instances")).hasSize(700);
  }

  private static JsonNode getLag(Caller workers) throws Exception {
    return workers.getJson("/subscriptions").get("subscriptions").get(0);
  }

  /** Returns the id that it committed, or null if there was no output. */
  private static String commitAll(Caller workers, String query) throws Exception {
    List<String> ids = readEventFields(workers, "id", "&subscription=workers" + query);
    if (ids.isEmpty()) {
      return null;
    }
    workers.callSuccessfully("PUT", "/subscriptions/workers/cursor", ids.getLast());
    return ids.getLast();
  }

  private static List<String> readNames(Caller workers, String query) throws Exception {
    List<String> names = new ArrayList<>();
    for (String data : readEventFields(workers, "data", "&subscription=workers" + query)) {
      JsonNode output = JSON.readTree(data);
      names.add(
          String.join(
              "/",
              output.get("tenant").asText(),
              output.get("stream").asText(),
              output.get("key").asText()));
    }
    return names;
  }
}
