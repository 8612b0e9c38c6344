package dev.pawl.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.audit.HttpApi.Request;
import dev.pawl.audit.Operation.Effect;
import dev.pawl.audit.history.Promise;
import dev.pawl.protocol.Quotas;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Changes several quotas of one tenant concurrently, each to values that are used once. */
final class QuotaScenario {
  private static final int ROUND_COUNT = 3;
  private static final int THREAD_COUNT = 4;

  private final Operator operator;
  private final String tenant;

  QuotaScenario(Operator operator) {
    this.operator = operator;
    tenant = operator.createTenant();
  }

  static Operation<Quotas> createChange(Quotas.Limit limit, Answer answer) {
    return new Operation<>(
        "set " + limit,
        answer,
        state -> {
          Quotas next = state.withLimits(List.of(limit));
          return new Effect<>(next, next);
        });
  }

  static Operation<Quotas> createRead(Answer answer) {
    return new Operation<>("read quotas", answer, state -> new Effect<>(state, state));
  }

  static Answer changeQuota(Operator operator, String tenant, Quotas.Limit limit) {
    JsonNode body = HttpApi.JSON.createObjectNode().put(limit.kind().getFieldName(), limit.value());
    return operator.callJavaOrHttp(
        "change_quota",
        client -> client.getAdmin().changeQuotas(tenant, List.of(limit)).quotas(),
        new Request("PATCH", getPath(tenant), body.toString().getBytes(UTF_8)),
        QuotaScenario::parseQuotas);
  }

  void run() {
    List<Operation<Quotas>> operations = new ArrayList<>();
    Quotas.Kind[] kinds = Quotas.Kind.values();
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<Supplier<Operation<Quotas>>> changes = new ArrayList<>();
      for (int index = 0; index < THREAD_COUNT; index++) {
        Quotas.Limit limit =
            new Quotas.Limit(
                kinds[Workload.drawBelow(kinds.length)], 1000L + operations.size() + index);
        changes.add(() -> createChange(limit, changeQuota(operator, tenant, limit)));
      }
      operations.addAll(Operator.runConcurrently(changes));
      Operator.repeatUntilDefinite(this::readQuotas)
          .forEach(answer -> operations.add(createRead(answer)));
    }
    operator.checkHistory(Promise.QUOTA_CHANGES_ARE_TRUE, tenant, Quotas.DEFAULT, operations);
  }

  private Answer readQuotas() {
    return operator.callJavaOrHttp(
        "read_quotas",
        client -> client.getAdmin().getTenant(tenant).quotas(),
        new Request("GET", getPath(tenant)),
        QuotaScenario::parseQuotas);
  }

  private static String getPath(String tenant) {
    return "tenants/" + tenant + "/quotas";
  }

  private static Quotas parseQuotas(JsonNode body) {
    return Quotas.DEFAULT.withLimits(
        Arrays.stream(Quotas.Kind.values())
            .map(kind -> new Quotas.Limit(kind, body.path(kind.getFieldName()).asLong()))
            .toList());
  }
}
