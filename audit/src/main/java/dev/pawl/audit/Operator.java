package dev.pawl.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.audit.Answer.Status;
import dev.pawl.audit.HttpApi.Request;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.TraceGuest;
import dev.pawl.client.ClientOptions;
import dev.pawl.client.Message;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.client.SendResult;
import dev.pawl.protocol.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The clients that the administrative scenarios share, with the operator's token. Each call draws
 * an interface and a timeout. Thread-safe.
 */
final class Operator implements AutoCloseable {
  static final String STREAM = "stream";
  static final String MODULE = "module";

  /** Shorter than most outages, so that calls also end as rejected or unknown. */
  static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

  /** Longer than a node retries an HTTP request. */
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(25);

  private static final int RETRY_DELAY_MILLIS = 200;

  final History history;
  final ClientOptions options;
  final HttpApi http;
  final Producer producer;
  private final PawlClient longTimeoutClient;
  private final PawlClient shortTimeoutClient;
  private final String tenantPrefix;
  private final AtomicInteger tenantCount = new AtomicInteger();

  Operator(History history, ClientOptions options, HttpApi http, String tenantPrefix) {
    this.history = history;
    this.options = options;
    this.http = http;
    this.tenantPrefix = tenantPrefix;
    longTimeoutClient = PawlClient.connect(options.withTimeout(LONG_TIMEOUT));
    shortTimeoutClient = PawlClient.connect(options.withTimeout(SHORT_TIMEOUT), LONG_TIMEOUT);
    producer = createProducer(longTimeoutClient);
  }

  static Producer createProducer(PawlClient client) {
    return client.createProducer(ProducerOptions.DEFAULT.withDeliveryTimeout(SHORT_TIMEOUT));
  }

  static String getStreamPath(String tenant) {
    return "tenants/" + tenant + "/streams/" + STREAM;
  }

  static String getModulePath(String tenant) {
    return getStreamPath(tenant) + "/modules/" + MODULE;
  }

  static Request createSendRequest(String tenant, String key, byte[] payload) {
    JsonNode body = HttpApi.JSON.createObjectNode().put("key", key).put("payload_base64", payload);
    return new Request(
        "POST", getStreamPath(tenant) + "/messages", body.toString().getBytes(UTF_8));
  }

  static Status sendMessage(Producer producer, int streamId, String key, byte[] payload) {
    SendResult result =
        PawlClient.await(producer.sendBatch(streamId, List.of(Message.of(key, payload))))
            .getFirst();
    if (!result.isAcknowledged()) {
      throw requireNonNull(result.failure()).toException();
    }
    return Status.DONE;
  }

  /** Adapts a call that has no result. */
  static Function<PawlClient, Object> returnDone(Consumer<PawlClient> call) {
    return client -> {
      call.accept(client);
      return Status.DONE;
    };
  }

  /** Runs each task on a thread of its own, and returns their results. */
  static <T> List<T> runConcurrently(List<Supplier<T>> tasks) {
    List<CompletableFuture<T>> futures =
        tasks.stream()
            .map(task -> CompletableFuture.supplyAsync(task, Thread::startVirtualThread))
            .toList();
    return futures.stream().map(CompletableFuture::join).toList();
  }

  /** Repeats a call until its answer is definite, and returns all its answers. */
  static List<Answer> repeatUntilDefinite(Supplier<Answer> call) {
    List<Answer> answers = new ArrayList<>(List.of(call.get()));
    while (!answers.getLast().isDefinite()) {
      Workload.sleepMillis(RETRY_DELAY_MILLIS);
      answers.add(call.get());
    }
    return answers;
  }

  /** Records a call, and counts its answer under {@code name}. */
  Answer recordCall(String name, Supplier<Object> call) {
    Answer answer = Answer.recordCall(call);
    Object kind = answer.result() instanceof Enum<?> constant ? constant : Status.DONE;
    history.incrementCounter("admin." + name + "." + kind);
    return answer;
  }

  Answer callJava(String name, Function<PawlClient, Object> call) {
    PawlClient client = Workload.drawBelow(2) == 0 ? shortTimeoutClient : longTimeoutClient;
    return recordCall(name + ".java", () -> call.apply(client));
  }

  Answer callJavaOrHttp(
      String name,
      Function<PawlClient, Object> call,
      Request request,
      Function<JsonNode, Object> decoder) {
    if (Workload.drawBelow(2) == 0) {
      return callJava(name, call);
    }
    Duration timeout = Workload.drawBelow(2) == 0 ? SHORT_TIMEOUT : LONG_TIMEOUT;
    return recordCall(
        name + ".http",
        () -> http.sendRequest(http.drawUrl(), options.token(), timeout, request, decoder));
  }

  /** Repeats a call that is safe to repeat until it succeeds, and returns its result. */
  <T> T callUntilSuccess(Class<T> resultType, Supplier<Answer> call) {
    Answer answer = repeatUntilDefinite(call).getLast();
    if (answer.result() instanceof ErrorCode) {
      throw new IllegalStateException("a valid request got " + answer);
    }
    return resultType.cast(answer.result());
  }

  String createTenant() {
    String tenant = tenantPrefix + "-" + tenantCount.incrementAndGet();
    callUntilSuccess(
        Object.class, () -> callJava("create_tenant", c -> c.getAdmin().createTenant(tenant)));
    return tenant;
  }

  /** Deploys a build of {@link TraceGuest}, and returns its stream's id. */
  int createStream(String tenant) {
    return callUntilSuccess(
        Integer.class,
        () ->
            callJava(
                "create_stream",
                client -> {
                  client
                      .getAdmin()
                      .deployModule(tenant, STREAM, MODULE, TraceGuest.getBinary(0), false);
                  return client.getAdmin().describeStream(tenant, STREAM).id();
                }));
  }

  Answer removeTenant(String tenant) {
    return callJavaOrHttp(
        "remove_tenant",
        returnDone(client -> client.getAdmin().removeTenant(tenant, /* discardsUnread= */ true)),
        new Request("DELETE", "tenants/" + tenant + "?discard_unread=true"),
        _ -> Status.DONE);
  }

  Answer removeStream(String tenant) {
    return callJava(
        "remove_stream",
        returnDone(
            client ->
                client.getAdmin().removeStream(tenant, STREAM, false, /* discardsUnread= */ true)));
  }

  Answer removeModule(String tenant) {
    return callJavaOrHttp(
        "remove_module",
        returnDone(client -> client.getAdmin().removeModule(tenant, STREAM, MODULE)),
        new Request("DELETE", getModulePath(tenant)),
        _ -> Status.DONE);
  }

  /** Checks a scenario's history. Its tenant is removed, or kept for inspection on a violation. */
  <S> void checkHistory(
      Promise promise, String tenant, S initialState, List<Operation<S>> operations) {
    history.incrementCounter("scenario." + promise);
    if (LinearizabilityChecker.isLinearizable(initialState, operations)) {
      repeatUntilDefinite(() -> removeTenant(tenant));
    } else {
      history.violations.add(
          promise,
          "no order explains the history of %s that ended at %s:%s"
              .formatted(
                  tenant,
                  Instant.now(),
                  operations.stream().map(entry -> "\n  " + entry).collect(Collectors.joining())));
    }
  }

  @Override
  public void close() {
    producer.abort();
    longTimeoutClient.close();
    shortTimeoutClient.close();
  }
}
