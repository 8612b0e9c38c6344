package dev.pawl.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Principal;
import dev.pawl.sandbox.WatCompiler;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;

/** Uses the console of a real cluster in a real browser. */
@Tag("slow")
class ConsoleTest extends HttpTestBase {
  private static final String MARKUP = "<img src=x onerror=alert(1)></td><b>&amp;/é?#";

  static final String LOG_AND_TRAP_WAT =
      """
      (module
        (import "pawl" "input_size" (func $input_size (result i32)))
        (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
        (import "pawl" "log" (func $log (param i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message")
          (call $input_read (i32.const 0) (i32.const 0) (call $input_size))
          (call $log (i32.const 0) (call $input_size))
          unreachable))
      """;

  /** Counts the requests for dead letters, and delays them until {@code releaseSearches()}. */
  private static final String HOLD_SEARCHES_SCRIPT =
      """
      (() => {
        const { promise, resolve } = Promise.withResolvers();
        const originalFetch = fetch;
        Object.assign(window, { searchCount: 0, releaseSearches: resolve });
        window.fetch = async (url, options) => {
          if (url.includes("dead-letters")) await (searchCount++, promise);
          return originalFetch(url, options);
        };
      })()
      """;

  private static Browser browser;

  /** Sends batches until it is closed. */
  private static final class Load implements AutoCloseable {
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final CompletableFuture<?> sending;

    Load(Caller caller) {
      this(() -> caller.callSuccessfully("POST", "/messages", createBatch(10)));
    }

    Load(Callable<?> send) {
      sending = CompletableFuture.runAsync(() -> sendUntilClosed(send), Thread::startVirtualThread);
    }

    private void sendUntilClosed(Callable<?> send) {
      try {
        while (!isClosed.get()) {
          send.call();
          Thread.sleep(50);
        }
      } catch (Exception e) {
        throw new IllegalStateException("the load failed", e);
      }
    }

    @Override
    public void close() {
      isClosed.set(true);
      sending.join();
    }
  }

  @AfterAll
  static void closeBrowser() {
    if (browser != null) {
      browser.close();
    }
  }

  @Test
  void servesOnlyItsOwnFilesUnderAStrictPolicy() throws Exception {
    Caller anonymous = new Caller(1, "unknown", "");
    HttpResponse<String> page = anonymous.call("GET", "/", "");
    assertThat(page.headers().firstValue("Content-Security-Policy").orElseThrow())
        .contains("default-src 'none'", "require-trusted-types-for 'script'")
        .doesNotContain("unsafe");
    assertProblem(anonymous.call("GET", "/console/ConsoleFile.class", ""), 404, "NOT_FOUND");
    assertProblem(anonymous.call("GET", "/console/..%2Fconsole%2Fmain.js", ""), 404, "NOT_FOUND");
  }

  @Test
  void showsTrafficAndANodeThatGoesDown() throws Exception {
    String token;
    try (PawlClient client = cluster.connect()) {
      token = client.getAdmin().createToken(null, Principal.Role.READ).secret();
    }
    signIn(token);
    try (var _ = new Load(createTenant("carrier"))) {
      browser.waitForText("#tenants", "carrier");
      browser.waitForText("#health", "Healthy");
      browser.findElement("#throughput-chart polyline");
      browser.findElement("#latency-chart polyline");
    }
    browser.waitForText("#partition-summary", "6 of 6 have a leader");
    assertThat(browser.takeErrors()).isEmpty();

    cluster.kill(3);
    try {
      browser.waitForText("#nodes tr:nth-child(3)", "Down");
      browser.waitForText("#health", "Degraded");
      browser.waitForText("#traffic-error", "did not answer: 3");
    } finally {
      cluster.start(3);
      cluster.waitUntilReady();
    }
    browser.waitForText("#health", "Healthy");
  }

  @Test
  void comparesTheVersionsOfARolloutAsTheApiAndTheMetricsDo() throws Exception {
    Caller caller = createTenant("canary");
    String path = "/modules/echo";
    HTTP.send(
        caller.createRequest("PUT", path + "?percent=20", WatCompiler.compile(LOG_AND_TRAP_WAT)),
        HttpResponse.BodyHandlers.discarding());
    assertProblem(caller.call("POST", path + "/promote?percent=101", ""), 400, "INVALID_ARGUMENT");
    caller.callSuccessfully("POST", path + "/promote?percent=60", "");
    while (caller.getJson(path + "/stats").at("/rollout/state").asText().equals("running")) {
      caller.callSuccessfully("POST", "/messages", createBatch(50));
    }
    assertThat(caller.callSuccessfully("POST", path + "/abort", "")).contains("\"changed\":false");

    signIn(caller.token());
    browser.findElement("nav a[href='#streams']").click();

    browser.waitForText("#rollouts", "stopped at 60% of the keys, because version 2 trapped in");
    browser.waitForText("#rollouts tbody tr:nth-child(2) [data-title=Traps]", "(100.00%)");
    StringBuilder metrics = new StringBuilder();
    for (int nodeId : cluster.getNodeIds()) {
      metrics.append(
          new Caller(nodeId, operator.token(), "").callSuccessfully("GET", "/metrics", ""));
    }
    assertThat(metrics)
        .containsPattern("pawl_rollout_traps_total\\{tenant=\"canary\".*version=\"2\"} [1-9]");
  }

  @Test
  void keepsKeysPayloadsAndLogsAsText() throws Exception {
    Caller caller = createTenant("markup");
    deployTrappingModule("markup");
    signIn(caller.token());
    caller.callSuccessfully(
        "POST", "/messages", JSON.writeValueAsString(Map.of("key", MARKUP, "payload", MARKUP)));
    browser.findElement("nav a[href='#streams']").click();
    browser.findElement("#key").sendKeys(MARKUP, Keys.ENTER);

    for (String selector :
        List.of(
            "#instance code",
            "#instance pre",
            "#dead-letters td button",
            "#dead-letters pre",
            "#logs code")) {
      browser.waitForText(selector, MARKUP::equals);
    }
    assertThat(browser.evaluate("document.querySelectorAll('main img, main b').length"))
        .isEqualTo(0L);
    assertThat(
            browser.evaluate(
                "performance.getEntriesByType('resource').every(entry => entry.name.startsWith(location.origin))"))
        .isEqualTo(true);
    assertThat(browser.takeErrors()).isEmpty();

    browser.findElement("#key").sendKeys("-missing", Keys.ENTER);
    browser.waitForText("#instance", "NOT_FOUND");
  }

  @Test
  void showsATenantNothingOfAnother() throws Exception {
    Caller caller = createTenant("visible");
    signIn(caller.token());
    try (var _ = new Load(createTenant("competitor"));
        var _ = new Load(caller)) {
      browser.waitForText("#tenants", "visible");
      assertThat(browser.getText("body")).doesNotContain("competitor");
    }
    browser.evaluate("location.hash = '#streams/competitor'");
    browser.waitForText("#streams-error", "no tenant \"competitor\"");
    assertThat(browser.getText("#tenant option")).isEqualTo("visible");
    assertThat(browser.getText("#nodes")).isEmpty();
    assertThat(browser.takeErrors()).isEmpty();

    browser.findElement("#sign-out").click();
    browser.findElement("#token").sendKeys("unknown", Keys.ENTER);
    browser.waitForText("#sign-in-error", "UNAUTHENTICATED");
    assertThat(browser.getText("body")).doesNotContain("visible");
  }

  @Test
  void summarizesAStreamAndFindsOneOfManyDeadLetters() throws Exception {
    Caller caller = createTenant("letters");
    deployTrappingModule("letters");
    caller.callSuccessfully("POST", "/messages", createBatch(300));
    signIn(caller.token());
    browser.findElement("nav a[href='#streams']").click();

    browser.waitForText("#modules", "faulty");
    browser.waitForText("#subscriptions", "300");
    browser.waitForText("#quota-use", "20,000,000");
    assertThat(browser.evaluate("location.hash")).isEqualTo("#streams/letters/gps");
    browser.waitForText("#dead-letters .pager", "1 to 25 of 300");
    browser.findElement("#dead-letters .pager button:last-child").click();
    browser.waitForText("#dead-letters .pager", "26 to 50 of 300");
    assertThat(browser.evaluate("document.activeElement.textContent")).isEqualTo("Next");
    browser.findElement("#dead-letters input").sendKeys("key-277");
    browser.waitForText("#dead-letters .pager", "1 to 1 of 1 that match, among 300");
    assertThat(browser.takeErrors()).isEmpty();
  }

  @Test
  void namesItsOwnPausedNodeAndSignsOutARevokedToken() throws Exception {
    createTenant("session");
    JsonNode token = createToken("session", "read");
    signIn(token.get("secret").asText());
    browser.waitForText("#scope", "read");
    cluster.pause(1);
    try {
      browser.waitForText("#connection-error", "Node 1");
    } finally {
      cluster.resume(1);
      cluster.waitUntilReady();
    }
    browser.waitForText("#connection-error", String::isEmpty);

    operator.callSuccessfully("DELETE", "/v1/tokens/" + token.get("id").asText(), "");
    browser.findElement("#token").sendKeys("\u201Ctoken\u201D", Keys.ENTER);
    browser.waitForText("#sign-in-error", "curly quote");
  }

  @Test
  void countsEveryRefusedMessageOfABatch() throws Exception {
    Caller caller = createTenant("refused");
    operator.callSuccessfully("PATCH", "/v1/tenants/refused/quotas", "{\"messages_per_second\":0}");

    assertProblem(caller.call("POST", "/messages", createBatch(1_000)), 429, "QUOTA_EXCEEDED");

    long refusedCount = 0;
    for (int nodeId : cluster.getNodeIds()) {
      refusedCount +=
          new Caller(nodeId, operator.token(), "")
              .callSuccessfully("GET", "/metrics", "")
              .lines()
              .filter(line -> line.startsWith("pawl_messages_refused_total"))
              .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
              .sum();
    }
    assertThat(refusedCount).isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void showsSubscriptionsToAllTenantsAndTheVersionsOfLeftBehindInstances() throws Exception {
    Caller caller = createTenant("behind");
    operator.callSuccessfully("PUT", "/v1/subscriptions/workers", "");
    caller.callSuccessfully("POST", "/messages", createBatch(7));
    caller.callSuccessfully(
        "PUT",
        "/modules/echo",
        "export const stateVersion = 2; export function onMessage() {} export function onUpgrade() { throw 1; }");

    openStream(operator.token(), "behind/gps");

    browser.waitForText("#subscriptions", "workers (all tenants)");
    browser.waitForText("#rollouts tbody tr:first-child [data-title=Instances]", "7"::equals);
  }

  @Test
  void filterSearchesWhatIsNotLoaded() throws Exception {
    Caller caller = createTenant("search");
    caller.callSuccessfully(
        "PUT",
        "/modules/echo",
        "export function onMessage(message) { throw new Error('size ' + message.bytes().length); }");
    for (int index = 0; index < 18; index++) {
      caller.callSuccessfully(
          "POST",
          "/messages",
          JSON.writeValueAsString(
              Map.of("key", "k", "payload_base64", new byte[1_000_000 + index])));
    }
    openStream(caller.token(), "search/gps");

    browser.findElement("#dead-letters .warning");
    browser.evaluate(HOLD_SEARCHES_SCRIPT);
    browser.findElement("#dead-letters input").sendKeys("size 1000017");
    assertThat(browser.evaluate("searchCount")).as("requests for 12 keystrokes").isEqualTo(1L);
    browser.evaluate("releaseSearches()");
    browser.waitForText("#dead-letters .pager", "1 to 1 of 1");
    // A hex dump is built only when it is opened.
    assertThat(browser.getText("#dead-letters")).hasSizeLessThan(10_000);
  }

  @Test
  void logFilterReturnsOnlyTheMatchingLines() throws Exception {
    Caller caller = createTenant("lines");
    caller.callSuccessfully(
        "PUT",
        "/modules/echo",
        "export function onMessage(message) { console.log('first'); console.log('second', message.text(), 'end'); }");
    List<String> lines = List.of();
    // Only a partition's leader has its lines, so an election loses them.
    for (int attempt = 0; attempt < 10 && lines.isEmpty(); attempt++) {
      caller.callSuccessfully(
          "POST", "/messages", JSON.writeValueAsString(Map.of("key", "k", "payload", attempt)));
      lines = caller.getJson("/logs?contains=" + attempt + "+end").findValuesAsText("text");
    }

    assertThat(lines).singleElement().asString().startsWith("second");
  }

  @Test
  void arrowKeysMoveThroughTheStreams() throws Exception {
    Caller caller = createTenant("arrows");
    for (String stream : List.of("a", "b", "c")) {
      operator.callSuccessfully(
          "PUT",
          "/v1/tenants/arrows/streams/" + stream + "/modules/of-" + stream,
          "export function onMessage() {}");
    }
    openStream(caller.token(), "arrows/a");
    browser.waitForText("#modules", "of-a");

    for (String module : List.of("of-b", "of-c")) {
      browser.findElement("#stream").sendKeys(Keys.ARROW_DOWN);
      browser.waitForText("#modules", module);
      assertThat(browser.evaluate("document.activeElement.id")).isEqualTo("stream");
    }
  }

  @Test
  void looksUpAKeyWithALineBreakAgain() throws Exception {
    Caller caller = createTenant("breaks");
    caller.callSuccessfully(
        "PUT",
        "/modules/echo",
        "export function onMessage(message, context) { context.state = { text: message.text() }; console.log('seen'); }");
    caller.callSuccessfully(
        "POST",
        "/messages",
        JSON.writeValueAsString(Map.of("key", "a\nb", "payload", "own \uFFFD")));
    openStream(caller.token(), "breaks/gps");

    browser.findElement("#logs td button").click();
    browser.findElement("#key").sendKeys(Keys.ENTER);

    browser.waitForText("#instance pre", "own \uFFFD");
  }

  @Test
  void unansweredRequestsLeaveAConnectionForTheHealthCheck() throws Exception {
    openStream(createTenant("pending").token(), "pending/gps");
    browser.waitForText("#modules", "echo");
    browser.evaluate(
        "(window.openCount = 0, window.fetch = (url, { signal }) => new Promise((_, reject) => { if (url === 'healthz') return; openCount++; signal.onabort = () => { openCount--; reject(); }; }), 0)");

    for (int count = 0; count < 8; count++) {
      browser.findElement("#key").sendKeys("k", Keys.ENTER);
    }

    assertThat(browser.evaluate("openCount < 6")).isEqualTo(true);
  }

  @Test
  void recoversWithoutLiveUpdatesAndSignsOutWhileItsNodeIsPaused() throws Exception {
    signIn(operator.token());
    browser.waitForText("#health", "Healthy");
    browser.findElement("#is-live").click();
    cluster.pause(1);
    try {
      browser.waitForText("#nodes", "No answer");
    } finally {
      cluster.resume(1);
      cluster.waitUntilReady();
    }
    browser.waitForText("#nodes", text -> !text.contains("No answer"));

    // The old page stays for as long as the node does not answer the navigation.
    assertThat(
            browser.evaluate(
                "(document.getElementById('sign-out').click(), document.querySelector('table') === null)"))
        .isEqualTo(true);
  }

  @Test
  void namesOtherHostsToATenant() throws Exception {
    assertThat(
            createTenant("hosts")
                .withPrefix("")
                .getJson("/v1/caller")
                .get("other_hosts")
                .toString())
        .isEqualTo("[\"127.0.0.1\"]");
  }

  @Test
  void filtersFindNewDeadLettersWithTheExactKeyFirstAndTheLagAdvances() throws Exception {
    Caller caller = createTenant("fresh");
    deployTrappingModule("fresh");
    caller.callSuccessfully("POST", "/messages", MESSAGE);
    openStream(caller.token(), "fresh/gps");
    browser.waitForText("#dead-letters .pager", "1 to 1 of 1");
    browser.waitForText("#subscriptions [data-title=Pending]", "1"::equals);

    caller.callSuccessfully("POST", "/messages", createBatch(500));
    browser.findElement("#dead-letters input").sendKeys("key-4");

    browser.waitForText("#dead-letters .pager", "of 111 that match");
    assertThat(browser.getText("#dead-letters tbody tr:first-child [data-title=Key]"))
        .isEqualTo("key-4");
    browser.waitForText("#subscriptions [data-title=Pending]", "501"::equals);
  }

  @Test
  void findsTheLogLinesOfADeadLetterAfterTheRecentLinesHaveMovedOn() throws Exception {
    Caller caller = createTenant("noisy");
    deployTrappingModule("noisy");
    caller.callSuccessfully(
        "POST", "/messages", JSON.writeValueAsString(Map.of("key", "early", "payload", MARKUP)));
    while (!caller.getJson("/logs?contains=early").get("lines").isEmpty()) {
      caller.callSuccessfully("POST", "/messages", createBatch(300));
    }
    openStream(caller.token(), "noisy/gps");

    browser.findElement("#logs input").sendKeys("early");
    browser.waitForText("#logs code", MARKUP::equals);
    browser.findElement("#dead-letters input").sendKeys("early");
    browser.waitForText("#dead-letters [data-title=Log]", MARKUP::equals);
  }

  @Test
  void showsTheQuotaThatDeadLettersFill() throws Exception {
    Caller caller = createTenant("full");
    caller.callSuccessfully("PUT", "/modules/echo", "export function onMessage() { throw 1; }");
    caller.callSuccessfully(
        "POST",
        "/messages",
        JSON.writeValueAsString(Map.of("key", "k", "payload", "x".repeat(50_000))));
    operator.callSuccessfully("PATCH", "/v1/tenants/full/quotas", "{\"backlog_bytes\":10000}");

    openStream(caller.token(), "full/gps");

    browser.waitForText(
        "#quota-use tr:has(.warning)", text -> text.matches("Dead letter bytes50,.*10,000Full"));
  }

  @Test
  void showsSendsToAMissingStreamAsRefusals() throws Exception {
    Caller caller = createTenant("typo");
    signIn(caller.token());
    for (String stream : List.of("by-path", "by-field")) {
      String path =
          stream.equals("by-path") ? "/v1/tenants/typo/streams/by-path/messages" : "/v1/messages";
      String body = "{\"stream\":\"typo/%s\",\"key\":\"k\",\"payload\":1}".formatted(stream);
      try (var _ = new Load(() -> caller.withPrefix("").call("POST", path, body))) {
        browser.waitForText("#tenants [data-title=Reason]", stream);
      }
    }
  }

  @Test
  void clickOnABusiestTenantOutlastsAnUpdate() throws Exception {
    Caller caller = createTenant("clicked");
    signIn(caller.token());
    try (var _ = new Load(caller)) {
      browser.waitForText("#tenants a", "clicked");
      browser.pressMouse("#tenants a");
      browser.evaluate("document.getElementById('totals').append('stale')");
      browser.waitForText("#totals", text -> !text.contains("stale"));
      browser.releaseMouse();
    }

    browser.waitForText("#modules", "echo");
  }

  @Test
  void staysSignedInAndRecoversAfterTheMajorityWasLost() throws Exception {
    Caller caller = createTenant("outage").withPrefix("");
    Caller isolated = new Caller(1, caller.token(), "");
    openStream(caller.token(), "outage/gps");
    browser.waitForText("#modules", "echo");

    cluster.pause(2);
    cluster.pause(3);
    try {
      while (isolated.call("GET", "/v1/caller", "").statusCode() == 200) {
        Thread.sleep(100);
      }
      browser.findElement("#reload").click();
      browser.waitForText("#streams-error", "UNAVAILABLE");
      browser.evaluate("void open(location.href, 'reloaded')");
      browser.switchToWindow("reloaded");
      browser.waitForText(".error", "UNAVAILABLE");
    } finally {
      cluster.resume(2);
      cluster.resume(3);
      cluster.waitUntilReady();
    }

    browser.waitForText("#modules", "echo");
    browser.closeWindow();
    browser.waitForText("#streams-error", String::isEmpty);
    browser.findElement("#stream-details");
  }

  @Test
  void listsVersionsAndSearchesStates() throws Exception {
    Caller caller = createTenant("states");
    caller.callSuccessfully(
        "POST",
        "/messages",
        JSON.writeValueAsString(
            List.of(
                Map.of("key", "fast", "payload", Map.of("speed", 93, "note", MARKUP)),
                Map.of("key", "slow", "payload", Map.of("speed", 40)),
                Map.of("key", MARKUP, "payload", "binary"))));
    caller.callSuccessfully("PUT", "/modules/echo", "export function onMessage() {}");
    openStream(caller.token(), "states/gps");

    browser.findElement("#modules button").click();
    browser.waitForText("#versions [data-title=Version]", "2,1"::equals);
    browser.findElement("#where").sendKeys("state.speed > 90", Keys.ENTER);
    browser.waitForText("#matches [data-title=Key]", "fast"::equals);
    assertThat(browser.getText("#matches .warning")).contains("Unreadable instances: 1", MARKUP);
    browser.findElement("#fields").sendKeys("speed", Keys.ENTER);
    browser.waitForText("#matches [data-title=Fields]", "{\"speed\":93}"::equals);
    browser.findElement("#matches td button").click();
    browser.waitForText("#instance pre", "onerror");
    assertThat(browser.evaluate("document.querySelectorAll('main img, main b').length"))
        .isEqualTo(0L);
    assertThat(browser.takeErrors()).isEmpty();

    browser.findElement("#where").sendKeys(" &&", Keys.ENTER);
    browser.waitForText("#matches", "where is invalid");
  }

  @Test
  void showsTheOutputsThatABacktestAddsAndRemoves(@TempDir Path directory) throws Exception {
    Caller caller = createTenant("tried");
    caller.callSuccessfully("POST", "/messages", MESSAGE);
    Path file =
        Files.writeString(
            directory.resolve("rule.js"),
            "export function onMessage(message, context) { context.emit('<b>new</b>'); }");
    openStream(caller.token(), "tried/gps");

    browser.findElement("#backtest-file").sendKeys(file.toString());
    browser.findElement("#backtest button").click();

    browser.waitForText("#findings .facts", "Added outputs1Removed outputs1");
    assertThat(browser.getText("#findings code").split(","))
        .containsExactlyInAnyOrder("v", "\"<b>new</b>\"");
    assertThat(browser.takeErrors()).isEmpty();
  }

  @Test
  void backtestShowsDestinationsAndWholeOutputsAndSurvivesAPause(@TempDir Path directory)
      throws Exception {
    Caller caller = createTenant("routed");
    String rule =
        """
        export function onMessage(message, context) {
          if (message.text() !== '1') return;
          context.emit('x'.repeat(400) + '%1$s');
          context.send('gps', 'to-%1$s', '2');
        }""";
    caller.callSuccessfully("PUT", "/modules/echo", rule.formatted("old"));
    caller.callSuccessfully("POST", "/messages", "{\"key\":\"k\",\"payload\":1}");
    Path file = Files.writeString(directory.resolve("rule.js"), rule.formatted("new"));
    openStream(caller.token(), "routed/gps");
    browser.findElement("#backtest-file").sendKeys(file.toString());
    browser.findElement("#since").clear();
    browser.waitForText("#modules [data-title^=Deployed]", "-");
    browser
        .findElement("#since")
        .sendKeys(browser.getText("#modules [data-title^=Deployed]"), Keys.ENTER);

    browser.waitForText("#findings .facts", "Recorded traps0");
    assertThat(browser.getText("#findings")).contains("gps/to-old", "gps/to-new", "xold", "xnew");
    browser.findElement("#findings input").sendKeys("removed");
    browser.waitForText("#findings .pager", "1 to 2 of 2 that match, among 4");

    cluster.pause(1);
    try {
      browser.waitForText("#connection-error", "Node 1");
    } finally {
      cluster.resume(1);
      cluster.waitUntilReady();
    }
    browser.waitForText("#connection-error", String::isEmpty);
    caller.callSuccessfully("PUT", "/subscriptions/later", "");
    browser.waitForText("#subscriptions", "later");
    assertThat(browser.getText("#findings .pager")).contains("2 that match");

    Files.writeString(file, rule.formatted("edited"));
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    browser.findElement("#backtest button").click();
    browser.waitForText("#findings", "choose it again");
  }

  @ParameterizedTest
  @CsvSource({"pages, 1000, 1500", "overflow, 60000, 320"})
  void searchCoversEveryPage(String tenant, int stateBytes, int instanceCount) throws Exception {
    Caller caller = createTenant(tenant);
    caller.callSuccessfully(
        "PUT",
        "/modules/echo",
        "export function onMessage(message, context) { context.state = { id: message.json(), text: 'x'.repeat(%d) }; }"
            .formatted(stateBytes));
    caller.callSuccessfully("POST", "/messages", createBatch(instanceCount));
    openStream(caller.token(), tenant + "/gps");

    browser.findElement("#where").sendKeys("state.id >= 0", Keys.ENTER);
    browser.findElement("#matches input").sendKeys("77,");

    browser.waitForText(
        "#matches .pager",
        "of %d that match, among %,d".formatted(instanceCount / 100, instanceCount));
  }

  @Test
  void mistypedTenantLeavesNoStreamToChoose() throws Exception {
    createTenant("typed");
    openStream(operator.token(), "typed/gps");
    browser.waitForText("#modules", "echo");

    browser.evaluate("location.hash = '#streams/tpyed/gps'");

    browser.waitForText("#streams-error", "no tenant");
    assertThat(browser.getText("#stream option")).isEmpty();
  }

  @Test
  void streamTokenSeesItsStreamWithoutAnError() throws Exception {
    createTenant("narrow").callSuccessfully("POST", "/messages", createBatch(7));
    String token =
        operator.callSuccessfully("POST", "/v1/tenants/narrow/tokens?role=read&stream=gps", "");

    signIn(JSON.readTree(token).get("secret").asText());

    browser.waitForText("#quota-use", "Instances7");
    browser.waitForText("#subscriptions [data-title=Pending]", "7");
    browser.waitForText("#rollouts", "No rollouts");
    assertThat(browser.takeErrors()).isEmpty();
  }

  @Test
  void lagLoadsAgainAfterATruncatedResponse() throws Exception {
    Caller caller = createTenant("truncated");
    openStream(caller.token(), "truncated/gps");
    browser.waitForText("#subscriptions [data-title=Pending]", "0");
    browser.evaluate(
        "(window.originalText = Response.prototype.text, Response.prototype.text = () => Promise.reject(new TypeError('cut')), 0)");
    browser.waitForText("#subscriptions .error", text -> !text.isEmpty());

    browser.evaluate("(Response.prototype.text = originalText, 0)");

    browser.waitForText("#subscriptions [data-title=Pending]", "0");
  }

  @Test
  void filterSearchesThePayloadsOfDeadLetters() throws Exception {
    Caller caller = createTenant("payloads");
    caller.callSuccessfully("PUT", "/modules/echo", "export function onMessage() { throw 1; }");
    for (String payload : List.of("Zoë", "Ann")) {
      caller.callSuccessfully(
          "POST", "/messages", JSON.writeValueAsString(Map.of("key", "k", "payload", payload)));
    }
    openStream(caller.token(), "payloads/gps");

    browser.findElement("#dead-letters input").sendKeys("Zoë");

    browser.waitForText("#dead-letters .pager", "1 to 1 of 1 that match, among 2");
  }

  @Test
  void longTenantNameFitsAPhone() throws Exception {
    String tenant = "w".repeat(60);
    openStream(createTenant(tenant).token(), tenant + "/gps");
    browser.waitForText("#modules", "echo");
    browser.setScreenWidth(360);
    try {
      assertThat((Long) browser.evaluate("document.documentElement.scrollWidth"))
          .isLessThanOrEqualTo(360);
    } finally {
      browser.setScreenWidth(1400);
    }
  }

  private static void deployTrappingModule(String tenant) throws Exception {
    try (PawlClient client = cluster.connect()) {
      client
          .getAdmin()
          .deployModule(tenant, "gps", "faulty", WatCompiler.compile(LOG_AND_TRAP_WAT), false);
    }
  }

  private static void openStream(String token, String path) {
    signIn(token);
    browser.evaluate("location.hash = '#streams/" + path + "'");
  }

  private static void signIn(String token) {
    if (browser == null) {
      browser = new Browser();
    } else {
      browser.evaluate("sessionStorage.clear()");
      browser.openPage("about:blank");
      browser.takeErrors();
    }
    browser.openPage(operator.getNodeUrl() + "/");
    browser.findElement("#token").sendKeys(token, Keys.ENTER);
    browser.findElement("#navigation");
  }
}
