package dev.pawl.audit;

import static dev.pawl.audit.Answer.Status.DONE;
import static dev.pawl.protocol.ErrorCode.NOT_FOUND;
import static dev.pawl.protocol.ErrorCode.NO_MODULE;
import static dev.pawl.protocol.ErrorCode.QUOTA_EXCEEDED;
import static dev.pawl.protocol.ErrorCode.UNAUTHENTICATED;

import dev.pawl.audit.HttpApi.Request;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.TraceGuest;
import dev.pawl.audit.history.Violations;
import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.protocol.CatalogRequest.IssuedToken;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Sends with a new token to a new stream, removes something that those sends need, and sends again.
 * Messages go through every node's HTTP API, and through connections and a stream id from before
 * the removal.
 */
final class AccessScenario {
  private static final int JAVA_KEY_COUNT = 12;
  private static final byte[] PAYLOAD = TraceGuest.encodeMessage(1);

  /** What is removed, with the errors that a later send may get. */
  @SuppressWarnings("ImmutableEnumChecker")
  enum Target {
    TOKEN(UNAUTHENTICATED),
    TENANT(UNAUTHENTICATED, NOT_FOUND),
    STREAM(NOT_FOUND),
    MODULE(NO_MODULE),
    MESSAGE_RATE(QUOTA_EXCEEDED);

    private final Set<Object> refusals;

    Target(ErrorCode... refusals) {
      this.refusals = Set.of((Object[]) refusals);
    }
  }

  /** The answers of one scenario. Only the last of {@code removals} is definite. */
  record Result(
      String tenant,
      Target target,
      List<Answer> sendsBefore,
      List<Answer> removals,
      List<Answer> sendsAfter) {
    void check(Violations violations) {
      sendsBefore.stream()
          .filter(send -> send.isDefinite() && send.result() != DONE)
          .forEach(send -> report(violations, Promise.CREATION_IS_IN_FORCE, send));
      Answer removal = removals.getLast();
      boolean mayBeRepeat = removals.stream().anyMatch(Answer::isUnknown);
      if (removal.result() instanceof ErrorCode code && !(code == NOT_FOUND && mayBeRepeat)) {
        report(violations, Promise.NO_WRONG_ERROR, removal);
      }
      sendsAfter.stream()
          .filter(send -> send.isDefinite() && !target.refusals.contains(send.result()))
          .forEach(send -> report(violations, Promise.REMOVAL_IS_IN_FORCE, send));
    }

    private void report(Violations violations, Promise promise, Answer answer) {
      violations.add(
          promise,
          "%s got %s before %s; the removal of its %s got %s"
              .formatted(tenant, answer, Instant.now(), target, removals));
    }
  }

  private record Token(String id, String secret) {}

  private final Operator operator;
  private final String tenant;
  private final int streamId;
  private final Token token;

  AccessScenario(Operator operator) {
    this.operator = operator;
    tenant = operator.createTenant();
    streamId = operator.createStream(tenant);
    token = operator.callUntilSuccess(Token.class, this::createToken);
  }

  void run() {
    Target target = Target.values()[Workload.drawBelow(Target.values().length)];
    ClientOptions options =
        new ClientOptions(
            operator.options.addresses(),
            token.secret(),
            operator.options.caCertificate(),
            Operator.SHORT_TIMEOUT);
    Answer connection =
        Operator.repeatUntilDefinite(
                () -> operator.recordCall("connect.java", () -> PawlClient.connect(options)))
            .getLast();
    if (!(connection.result() instanceof PawlClient client)) {
      operator.history.violations.add(
          Promise.CREATION_IS_IN_FORCE,
          "a new token of %s got %s before %s".formatted(tenant, connection, Instant.now()));
      return;
    }
    try (client;
        Producer producer = Operator.createProducer(client)) {
      List<Answer> sendsBefore = sendMessages("send_before", producer);
      List<Answer> removals = Operator.repeatUntilDefinite(() -> removeTarget(target));
      List<Answer> sendsAfter = sendMessages("send_after", producer);
      new Result(tenant, target, sendsBefore, removals, sendsAfter)
          .check(operator.history.violations);
    }
    operator.history.incrementCounter("scenario." + Promise.REMOVAL_IS_IN_FORCE);
    Operator.repeatUntilDefinite(() -> operator.removeTenant(tenant));
  }

  private Answer createToken() {
    return operator.callJavaOrHttp(
        "create_token",
        client -> {
          IssuedToken issued = client.getAdmin().createToken(tenant, Principal.Role.SEND);
          return new Token(issued.token().id(), issued.secret());
        },
        new Request("POST", "tenants/" + tenant + "/tokens?role=send"),
        body -> new Token(body.path("id").asText(), body.path("secret").asText()));
  }

  private Answer removeTarget(Target target) {
    return switch (target) {
      case TOKEN ->
          operator.callJavaOrHttp(
              "revoke_token",
              Operator.returnDone(client -> client.getAdmin().revokeToken(token.id())),
              new Request("DELETE", "tokens/" + token.id()),
              _ -> DONE);
      case TENANT -> operator.removeTenant(tenant);
      case STREAM -> operator.removeStream(tenant);
      case MODULE -> operator.removeModule(tenant);
      case MESSAGE_RATE ->
          QuotaScenario.changeQuota(
              operator, tenant, new Quotas.Limit(Quotas.Kind.MESSAGES_PER_SECOND, 0));
    };
  }

  private List<Answer> sendMessages(String name, Producer producer) {
    List<Supplier<Answer>> sends = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < JAVA_KEY_COUNT; keyIndex++) {
      String key = History.formatKey(keyIndex);
      sends.add(
          () ->
              operator.recordCall(
                  name + ".java", () -> Operator.sendMessage(producer, streamId, key, PAYLOAD)));
    }
    for (URI url : operator.http.urls) {
      Request request = Operator.createSendRequest(tenant, url.toString(), PAYLOAD);
      sends.add(
          () ->
              operator.recordCall(
                  name + ".http",
                  () ->
                      operator.http.sendRequest(
                          url, token.secret(), Operator.SHORT_TIMEOUT, request, _ -> DONE)));
    }
    return Operator.runConcurrently(sends);
  }
}
