package dev.pawl.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Ports;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Reaches a node through nginx with its default settings, and the console over TLS. */
@Tag("slow")
class ProxyTest extends HttpTestBase {
  private static final int PROXIED_NODE_ID = 3;

  @TempDir Path directory;
  private Process nginx;
  private String proxyUrl;

  @AfterEach
  void stopProxy() throws InterruptedException {
    if (nginx != null) {
      nginx.destroyForcibly().waitFor();
    }
  }

  @Test
  void passesOneEventWithoutBufferingIt() throws Exception {
    Caller caller = createTenant("proxied");
    startProxy();

    try (Stream<String> lines = fetchLines(caller.prefix() + "/outputs", caller.token())) {
      caller.callSuccessfully("POST", "/messages", MESSAGE);

      assertThat(lines.filter(line -> line.startsWith("data: ")).findFirst().orElseThrow())
          .contains("\"key\":\"k\"");
    }
  }

  @Test
  void consoleFitsAPhoneAndExplainsABadGateway() throws Exception {
    Caller caller = createTenant("phone");
    HTTP.send(
        caller.createRequest(
            "PUT", "/modules/faulty", WatCompiler.compile(ConsoleTest.LOG_AND_TRAP_WAT)),
        BodyHandlers.discarding());
    caller.callSuccessfully("POST", "/messages", createBatch(3));
    startProxy();

    try (Browser browser = new Browser()) {
      browser.setScreenWidth(390);
      signIn(browser, proxyUrl, operator.token());
      assertThat(browser.evaluate("document.documentElement.scrollWidth <= innerWidth"))
          .isEqualTo(true);
      browser.openPage(proxyUrl + "/#streams/phone/gps");
      browser.waitForText("#dead-letters", "unreachable");
      assertThat(
              browser.evaluate(
                  "[...document.querySelectorAll('#streams td')].every(cell => cell.getBoundingClientRect().right <= innerWidth)"))
          .isEqualTo(true);
      assertThat(browser.takeErrors()).isEmpty();

      cluster.kill(PROXIED_NODE_ID);
      try {
        browser.waitForText("#connection-error", "Node " + PROXIED_NODE_ID);
      } finally {
        cluster.start(PROXIED_NODE_ID);
        cluster.waitUntilReady();
      }
    }
  }

  @Test
  void consoleWorksOverTls() throws Exception {
    try (Browser browser = new Browser();
        LocalCluster secure =
            LocalCluster.startTemporary(
                LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(2).withTls())) {
      signIn(
          browser,
          secure.getConfig(1).findHttpUrl().orElseThrow(),
          secure.getClientOptions().token());

      assertThat(browser.evaluate("location.protocol")).isEqualTo("https:");
      assertThat(browser.takeErrors()).isEmpty();
    }
  }

  private static void signIn(Browser browser, String url, String token)
      throws InterruptedException {
    browser.openPage(url + "/");
    browser.findElement("#token").sendKeys(token, Keys.ENTER);
    browser.waitForText("#overview", "Up");
  }

  private void startProxy() throws Exception {
    int port = Ports.findFreeRange(1);
    proxyUrl = "http://127.0.0.1:" + port;
    String temporaryPaths =
        Stream.of("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
            .map(kind -> kind + "_temp_path " + kind + ";")
            .collect(Collectors.joining());
    Path config =
        Files.writeString(
            directory.resolve("nginx.conf"),
            """
            daemon off; master_process off; pid nginx.pid; events {}
            http { access_log off; %s server { listen 127.0.0.1:%d; location / { proxy_pass %s; } } }
            """
                .formatted(
                    temporaryPaths,
                    port,
                    cluster.getConfig(PROXIED_NODE_ID).findHttpUrl().orElseThrow()));
    nginx =
        new ProcessBuilder(
                Browser.requireProgram("nginx").getPath(),
                "-p",
                directory.toString(),
                "-e",
                "error.log",
                "-c",
                config.toString())
            .start();
    while (true) {
      try (Stream<String> _ = fetchLines("/healthz", "none")) {
        return;
      } catch (ConnectException _) {
        assertThat(nginx.isAlive()).isTrue();
        Thread.sleep(50);
      }
    }
  }

  private Stream<String> fetchLines(String path, String token) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(proxyUrl + path))
            .header("Authorization", "Bearer " + token)
            .build();
    return HTTP.send(request, BodyHandlers.ofLines()).body();
  }
}
