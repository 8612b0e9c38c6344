package dev.pawl.connectors.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** An HTTP server on a free port of the loopback address. */
public final class TestReceiver implements AutoCloseable {
  public static final String NETWORK = "127.0.0.1/32";

  /** The status with which a handler has the connection closed without a response. */
  public static final int NO_RESPONSE = 0;

  private static final ObjectMapper JSON = new ObjectMapper();

  public record Request(HttpExchange exchange, byte[] body, JsonNode json) {
    public String getHeader(String name) {
      return exchange.getRequestHeaders().getFirst(name);
    }

    public String getPath() {
      return exchange.getRequestURI().getPath();
    }

    public byte[] getPayload() throws IOException {
      return json.get("payload_base64").binaryValue();
    }
  }

  public interface Handler {
    /** Returns the status of the response. */
    int handleRequest(Request request) throws IOException, InterruptedException;
  }

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpServer server;

  public TestReceiver(Handler handler) throws IOException {
    System.setProperty("sun.net.httpserver.maxIdleConnections", "10000");
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 4096);
    server.setExecutor(executor);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] body = exchange.getRequestBody().readAllBytes();
            int status =
                handler.handleRequest(
                    new Request(exchange, body, JSON.readTree(new String(body, UTF_8))));
            if (status != NO_RESPONSE) {
              exchange.sendResponseHeaders(status, -1);
            }
          } catch (InterruptedException _) {
            // The receiver is closing.
          }
        });
    server.start();
  }

  /** Blocks a handler until the receiver closes. */
  public static int waitForClose() throws InterruptedException {
    Thread.sleep(Long.MAX_VALUE);
    return NO_RESPONSE;
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  public String getUrl(String path) {
    return "http://127.0.0.1:" + getPort() + path;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    server.stop(0);
  }
}
