package dev.pawl.audit;

import static dev.pawl.audit.Answer.Status.DONE;

import dev.pawl.audit.Operation.Effect;
import dev.pawl.audit.history.Interval;
import dev.pawl.audit.history.Promise;
import dev.pawl.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/**
 * Creates, deletes and lists one subscription name concurrently. The model's state is the start of
 * the request that created the subscription, or {@link #ABSENT}.
 */
final class SubscriptionScenario {
  static final long ABSENT = Interval.NEVER;

  private static final String NAME = "alerts";
  private static final int ROUND_COUNT = 4;
  private static final int THREAD_COUNT = 3;

  private final Operator operator;
  private final String tenant;
  private final int streamId;

  SubscriptionScenario(Operator operator) {
    this.operator = operator;
    tenant = operator.createTenant();
    streamId = operator.createStream(tenant);
  }

  static Operation<Long> createCreation(Answer answer) {
    return new Operation<>(
        "create",
        answer,
        state -> new Effect<>(state == ABSENT ? answer.interval().startNanos() : state, DONE));
  }

  static Operation<Long> createDeletion(Answer answer) {
    return new Operation<>(
        "delete",
        answer,
        state ->
            state > answer.getResolvedByNanos()
                ? new Effect<>(state, ErrorCode.NOT_FOUND)
                : new Effect<>(ABSENT, DONE));
  }

  static Operation<Long> createListing(Answer answer) {
    return new Operation<>("is listed", answer, state -> new Effect<>(state, state != ABSENT));
  }

  void run() {
    List<Operation<Long>> operations = new ArrayList<>();
    Supplier<Operation<Long>> change = this::changeSubscription;
    for (int round = 0; round < ROUND_COUNT; round++) {
      operations.addAll(Operator.runConcurrently(Collections.nCopies(THREAD_COUNT, change)));
      Operator.repeatUntilDefinite(this::listSubscriptions)
          .forEach(answer -> operations.add(createListing(answer)));
    }
    operator.checkHistory(Promise.SUBSCRIPTION_CHANGES_ARE_TRUE, tenant, ABSENT, operations);
  }

  private Operation<Long> changeSubscription() {
    if (Workload.drawBelow(2) == 0) {
      return createCreation(
          operator.callJava(
              "create_subscription",
              Operator.returnDone(
                  client -> client.getAdmin().createSubscription(streamId, NAME, false))));
    }
    return createDeletion(
        operator.callJava(
            "delete_subscription",
            Operator.returnDone(
                client -> client.getAdmin().deleteSubscription(streamId, NAME, true))));
  }

  private Answer listSubscriptions() {
    return operator.callJava(
        "list_subscriptions",
        client ->
            client.getAdmin().listSubscriptions(streamId).stream()
                .anyMatch(subscription -> subscription.name().equals(NAME)));
  }
}
