package dev.pawl.verify.simulation.workload;

import static dev.pawl.protocol.PartitionRequest.ALL_STREAMS;
import static dev.pawl.verify.simulation.catalog.Command.DONE;

import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.DeleteSubscription;
import dev.pawl.protocol.CatalogRequest.ListSubscriptions;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.verify.simulation.catalog.Command;
import dev.pawl.verify.simulation.catalog.Command.Result;
import dev.pawl.verify.simulation.catalog.TenantModel;
import dev.pawl.verify.simulation.model.Topology;
import dev.pawl.verify.simulation.workload.CatalogSteps.Step;
import org.jspecify.annotations.Nullable;

/**
 * Each request for subscriptions, beside what it does to the {@link TenantModel}. A null stream
 * means all streams.
 */
final class SubscriptionSteps {
  private static final String CLUSTER_SUBSCRIPTIONS = "all/subscription/";

  /** The value of a subscription to all streams that leaves later streams without a default one. */
  private static final String REPLACES_DEFAULT = "replaces default";

  private final long nowNanos;

  /** The steps start at {@code nowNanos}. */
  SubscriptionSteps(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  Step<?> createSubscription(
      @Nullable StreamDefinition stream, String name, boolean replacesDefault) {
    String path = getParentPath(stream) + name + "/";
    return new Step<>(
        new CreateSubscription(getStreamId(stream), name, replacesDefault),
        getIdPath(stream),
        (state, _) -> {
          if (!replacesDefault) {
            return new Result(state.has(path) ? state : state.put(path, DONE, nowNanos), name);
          } else if (name.equals(Subscription.DEFAULT_NAME)) {
            return new Result(state, ErrorCode.INVALID_ARGUMENT.name());
          }
          // The model has one stream, so that is the stream in either scope.
          TenantModel next = state.remove(getDefaultPath(TenantChurn.NAME));
          return new Result(
              next.put(path, stream == null ? REPLACES_DEFAULT : DONE, nowNanos), name);
        },
        Subscription::name);
  }

  Step<?> deleteSubscription(@Nullable StreamDefinition stream, String name) {
    String path = getParentPath(stream) + name + "/";
    String idPath = getIdPath(stream);
    return new Step<>(
        new DeleteSubscription(getStreamId(stream), name),
        path,
        (state, _) ->
            idPath == null || state.has(idPath)
                ? new Result(state.remove(path), DONE)
                : new Result(state, Command.NOT_FOUND),
        _ -> DONE);
  }

  /** The subscription of the workload's consumers is outside the model. */
  Step<?> listSubscriptions(@Nullable StreamDefinition stream) {
    return new Step<>(
        new ListSubscriptions(getStreamId(stream)),
        getIdPath(stream),
        (state, _) -> new Result(state, state.list(getParentPath(stream)).keySet().toString()),
        reply ->
            reply.subscriptions().stream()
                .map(Subscription::name)
                .filter(name -> stream != null || !name.equals(Topology.SECOND_SUBSCRIPTION))
                .map(name -> name + "/")
                .sorted()
                .toList()
                .toString());
  }

  /** Gives a new stream its default subscription, unless one to all streams replaces it. */
  TenantModel addDefault(TenantModel state, String stream) {
    return state.list(CLUSTER_SUBSCRIPTIONS).containsValue(REPLACES_DEFAULT)
        ? state
        : state.put(getDefaultPath(stream), DONE, nowNanos);
  }

  private static int getStreamId(@Nullable StreamDefinition stream) {
    return stream == null ? ALL_STREAMS : stream.id();
  }

  private static @Nullable String getIdPath(@Nullable StreamDefinition stream) {
    return stream == null
        ? null
        : CatalogSteps.getStreamPath(stream.name()) + "id/" + stream.id() + "/";
  }

  private static String getParentPath(@Nullable StreamDefinition stream) {
    return stream == null ? CLUSTER_SUBSCRIPTIONS : getParentPath(stream.name());
  }

  private static String getParentPath(String stream) {
    return CatalogSteps.getStreamPath(stream) + "subscription/";
  }

  private static String getDefaultPath(String stream) {
    return getParentPath(stream) + Subscription.DEFAULT_NAME + "/";
  }
}
