package dev.pawl.verify.simulation.workload;

import static dev.pawl.verify.simulation.catalog.Command.DONE;
import static dev.pawl.verify.simulation.catalog.TenantModel.ROOT;

import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.ListTokens;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.verify.simulation.catalog.Command.Result;
import dev.pawl.verify.simulation.catalog.TenantModel;
import dev.pawl.verify.simulation.model.Topology.StreamLayout;
import dev.pawl.verify.simulation.workload.CatalogSteps.Step;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Each query for tenants, tokens and streams, beside the answer that the {@link TenantModel} gives.
 */
final class QuerySteps {
  /** The answer of a list request that has no element. */
  static final String EMPTY_LIST = "{}";

  /** The value of a tenant or stream of the workload, of which only the name is compared. */
  private static final String UNMODELED = "unmodeled";

  private final String tenant;
  private final List<StreamLayout> otherStreams;

  /** {@code otherStreams} are the streams of other tenants that the caller's token reaches. */
  QuerySteps(String tenant, List<StreamLayout> otherStreams) {
    this.tenant = tenant;
    this.otherStreams = otherStreams;
  }

  Step<?> listTenants() {
    return new Step<>(
        new ListTenants(),
        null,
        (state, _) -> {
          SortedMap<String, String> values = new TreeMap<>();
          otherStreams.forEach(stream -> values.put(stream.tenant(), UNMODELED));
          if (state.has(ROOT)) {
            values.put(tenant, state.list(CatalogSteps.QUOTAS).toString());
          }
          return new Result(state, values.toString());
        },
        reply ->
            renderList(
                reply.tenants(),
                listed -> listed.name(),
                listed ->
                    listed.name().equals(tenant) ? CatalogSteps.renderQuotas(listed) : UNMODELED));
  }

  Step<?> listTokens() {
    return new Step<>(
        new ListTokens(tenant),
        ROOT,
        (state, _) -> new Result(state, state.list(CatalogSteps.TOKENS).toString()),
        reply -> renderList(reply.tokens(), token -> token.id() + "/", _ -> ""));
  }

  /** {@code stream} is the tenant's only possible stream. */
  Step<?> listStreams(String stream, boolean namesTenant) {
    String path = CatalogSteps.getStreamPath(stream);
    return new Step<>(
        new ListStreams(namesTenant ? tenant : null),
        namesTenant ? ROOT : null,
        (state, reply) -> {
          SortedMap<String, String> values = new TreeMap<>();
          if (!namesTenant) {
            otherStreams.forEach(
                other -> values.put(other.tenant() + "/" + other.name(), UNMODELED));
          }
          TenantModel next = state;
          if (state.has(path)) {
            for (StreamDefinition listed :
                reply == null ? List.<StreamDefinition>of() : reply.streams()) {
              next = listed.tenant().equals(tenant) ? bindValues(next, path, listed) : next;
            }
            values.put(tenant + "/" + stream, renderStream(next, path));
          }
          return new Result(next, values.toString());
        },
        reply ->
            renderList(
                reply.streams(),
                listed -> listed.tenant() + "/" + listed.name(),
                listed ->
                    listed.tenant().equals(tenant) ? listValues(listed).toString() : UNMODELED));
  }

  Step<StreamDefinition> describeStream(String stream) {
    String path = CatalogSteps.getStreamPath(stream);
    return new Step<>(
        new DescribeStream(tenant, stream),
        path,
        (state, reply) -> {
          TenantModel next = reply == null ? state : bindValues(state, path, reply);
          return new Result(next, renderStream(next, path));
        },
        reply -> listValues(reply).toString());
  }

  /** Gives the stream at {@code path} its id, and its unbound values, as {@code shown} has them. */
  private static TenantModel bindValues(TenantModel state, String path, StreamDefinition shown) {
    TenantModel next = state;
    for (Map.Entry<String, String> entry : listValues(shown).entrySet()) {
      String entryPath = path + entry.getKey();
      boolean isStreamId = entry.getKey().startsWith("id/");
      if (isStreamId
          ? state.list(path + "id/").isEmpty()
          : state.has(entryPath) && state.get(entryPath).equals(CatalogSteps.UNBOUND)) {
        next = next.put(entryPath, entry.getValue(), 0);
      }
    }
    return next;
  }

  private static String renderStream(TenantModel state, String path) {
    SortedMap<String, String> values = state.list(path);
    values.keySet().removeIf(key -> key.endsWith("/" + CatalogSteps.ROLLBACK_TARGET));
    return values.toString();
  }

  private static SortedMap<String, String> listValues(StreamDefinition stream) {
    SortedMap<String, String> values = new TreeMap<>(Map.of("id/" + stream.id() + "/", DONE));
    for (ModuleDefinition module : stream.modules()) {
      values.put("module/" + module.name() + "/", module.getCurrentVersion().sha256());
      values.put("module/" + module.name() + "/id/", Integer.toString(module.id()));
    }
    stream.subscriptions().forEach(entry -> values.put("subscription/" + entry.name() + "/", DONE));
    return values;
  }

  /** Throws if two of {@code elements} have the same key. */
  private static <T> String renderList(
      List<T> elements, Function<T, String> toKey, Function<T, String> toValue) {
    return new TreeMap<>(elements.stream().collect(Collectors.toMap(toKey, toValue))).toString();
  }
}
