package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.node.Pool;
import dev.pawl.server.http.connection.ConnectionTable;
import dev.pawl.server.http.connection.HttpConnection;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which failures invite a generic client to repeat its request. */
class RepeatedRequestTest {
  private static final String STREAM = "/v1/tenants/t/streams/s";
  private static final String MODULE = STREAM + "/modules/m";

  @ParameterizedTest
  @CsvSource({
    "POST, " + STREAM + "/messages",
    "POST, " + MODULE + "/instances/k/reset",
    "DELETE, " + MODULE + "/instances/k",
    "PUT, " + MODULE + "?reset_state=true",
    "POST, " + MODULE + "/rollback",
    "DELETE, " + MODULE,
    "DELETE, /v1/tenants/t",
    "POST, /v1/tenants/t/tokens?role=read"
  })
  void requestThatIsHarmfulToRepeatIsRetriedOnlyIfItHadNoEffect(String method, String uri)
      throws IOException {
    assertStatus(createRequest(method, uri), ErrorCode.OUTCOME_UNKNOWN, 424);
    assertStatus(createRequest(method, uri), ErrorCode.INTERNAL, 424);
    assertStatus(createRequest(method, uri), ErrorCode.UNAVAILABLE, 503);
  }

  @ParameterizedTest
  @CsvSource({
    "GET, " + MODULE,
    "POST, " + MODULE + "/instances/k/reset?if_generation=7",
    "DELETE, " + MODULE + "/instances/k?if_generation=7",
    "PUT, " + MODULE,
    "PUT, " + MODULE + "?reset_state=false",
    "POST, " + MODULE + "/rollback?version=1",
    "PUT, " + STREAM + "/subscriptions/default/cursor",
    "PUT, /v1/tenants/t",
    "DELETE, /v1/tenants/t?change_id=x",
    "PATCH, /v1/tenants/t/quotas",
    "DELETE, /v1/tokens/1"
  })
  void requestThatIsSafeToRepeatIsRetried(String method, String uri) throws IOException {
    assertStatus(createRequest(method, uri), ErrorCode.OUTCOME_UNKNOWN, 504);
    assertStatus(createRequest(method, uri), ErrorCode.INTERNAL, method.equals("GET") ? 500 : 504);
  }

  @Test
  void idempotencyKeyMakesASendSafeToRepeat() throws IOException {
    FullHttpRequest request = createRequest("POST", STREAM + "/messages");
    request.headers().set(SendEndpoint.IDEMPOTENCY_KEY_HEADER, "upload");

    assertStatus(request, ErrorCode.OUTCOME_UNKNOWN, 504);
  }

  private static FullHttpRequest createRequest(String method, String uri) {
    return new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.valueOf(method), uri);
  }

  private static void assertStatus(FullHttpRequest request, ErrorCode code, int expectedStatus)
      throws IOException {
    EmbeddedChannel channel = new EmbeddedChannel();
    HttpConnection connection = new HttpConnection(channel, Duration.ofSeconds(10));
    channel.pipeline().addLast(connection);
    channel.writeInbound(request);

    Api.handle(
        new Exchange(
            connection,
            new ConnectionTable(ResponseMemoryTest.createSmallPools()),
            new Pool("bytes", 1)),
        createFailingRoutes(code));

    FullHttpResponse response = channel.readOutbound();
    boolean mayHaveEffect = code == ErrorCode.INTERNAL && !request.method().equals(HttpMethod.GET);
    ErrorCode expectedCode = mayHaveEffect ? ErrorCode.OUTCOME_UNKNOWN : code;
    assertThat(response.content().toString(UTF_8)).contains("\"code\":\"" + expectedCode + "\"");
    assertThat(response.status().code()).as(code.name()).isEqualTo(expectedStatus);
  }

  /** Returns the API's routes, with handlers that fail with {@code code} and so need no node. */
  private static List<Route> createFailingRoutes(ErrorCode code) {
    Route.Handler handler =
        _ -> {
          throw new PawlException(code, "injected failure");
        };
    return new Api(null, null, null, null, ResponseMemoryTest.createSmallPools())
        .getRoutes().stream()
            .map(
                route ->
                    new Route(
                        route.method(),
                        route.segments(),
                        route.queryParameters(),
                        route.inputs(),
                        route.isRepeatable(),
                        handler))
            .toList();
  }
}
