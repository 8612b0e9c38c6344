package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class QueryApiTest extends HttpTestBase {
  private static final String INSTANCES = "/modules/echo/instances";
  private static final String SPEEDING = encodeWhere("state.speed > 60");
  private static final int UNREADABLE_COUNT = 80;
  private static final List<String> SPEEDING_KEYS = new ArrayList<>();

  private static Caller caller;

  @BeforeAll
  static void importStates() throws Exception {
    caller = createTenant("fleet");
    Random random = new Random(1);
    StringBuilder lines = new StringBuilder();
    for (int index = 0; index < 8_000; index++) {
      int speed = random.nextInt(120);
      String state = "{\"speed\":%d,\"padding\":\"%s\"}".formatted(speed, "x".repeat(300));
      if (index < UNREADABLE_COUNT) {
        state = index % 2 == 0 ? "binary" : "{}";
      } else if (speed > 60) {
        SPEEDING_KEYS.add("bus-" + index);
      }
      lines.append(
          "{\"key\":\"bus-%d\",\"state_base64\":\"%s\"}\n"
              .formatted(index, Base64.getEncoder().encodeToString(state.getBytes(UTF_8))));
    }
    caller.callSuccessfully("POST", INSTANCES, lines.toString());
  }

  @Test
  void pagesHaveEachMatchOnceAcrossAFailover() throws Exception {
    JsonNode page = caller.getJson(INSTANCES + SPEEDING);
    List<JsonNode> pages = new ArrayList<>(List.of(page));
    cluster.kill(3);
    try {
      while (!page.get("next_page_token").isNull()) {
        page =
            caller.getJson(
                INSTANCES + SPEEDING + "&page_token=" + page.get("next_page_token").asText());
        pages.add(page);
      }
    } finally {
      cluster.start(3);
    }

    assertThat(pages).hasSizeGreaterThan(2);
    assertThat(
            pages.stream()
                .flatMap(next -> next.get("instances").findValuesAsText("key").stream())
                .sorted())
        .containsExactlyElementsOf(SPEEDING_KEYS.stream().sorted().toList());
    assertThat(pages.stream().mapToInt(next -> next.get("unreadable_count").asInt()).sum())
        .isEqualTo(UNREADABLE_COUNT);
  }

  @Test
  void readTokenCountsAndSelectsFields() throws Exception {
    Caller reader =
        new Caller(1, createToken("fleet", "read").get("secret").asText(), caller.prefix());

    JsonNode counts = reader.getJson(INSTANCES + SPEEDING + "&count=true");
    assertThat(counts.get("count").asInt()).isEqualTo(SPEEDING_KEYS.size());
    assertThat(counts.get("unreadable_count").asInt()).isEqualTo(UNREADABLE_COUNT);
    assertThat(counts.get("unreadable_samples")).hasSize(5);
    assertThat(reader.getJson(INSTANCES + "?count=true").get("count").asInt()).isEqualTo(8_000);
    assertThat(
            reader
                .getJson(INSTANCES + encodeWhere("key == 'bus-1'") + "&fields=speed")
                .get("instances"))
        .hasToString("[{\"key\":\"bus-1\",\"fields\":{}}]");
  }

  @Test
  void refusesInvalidQueries() throws Exception {
    for (String query :
        List.of(
            encodeWhere(""),
            encodeWhere("speed > 1"),
            encodeWhere("true" + " ".repeat(2_048)),
            encodeWhere("[key]" + ".map(x, x + x + x + x)".repeat(20) + " == []"),
            "?fields=",
            "?fields=a,,b",
            "?fields=a.b,a",
            "?fields=" + "a".repeat(1_024),
            "?fields=a&count=true")) {
      assertProblem(caller.call("GET", INSTANCES + query, ""), 400, "INVALID_ARGUMENT");
    }
  }

  private static String encodeWhere(String expression) {
    return "?where=" + URLEncoder.encode(expression, UTF_8);
  }
}
