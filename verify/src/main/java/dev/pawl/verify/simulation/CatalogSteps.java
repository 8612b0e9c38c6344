package dev.pawl.verify.simulation;

import static dev.pawl.verify.simulation.catalog.TenantModel.ROOT;

import dev.pawl.control.catalog.Secrets;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.CreateToken;
import dev.pawl.protocol.CatalogRequest.DeleteSubscription;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.ListTokens;
import dev.pawl.protocol.CatalogRequest.RemoveModule;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.RevokeToken;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.CatalogRequest.SetQuotas;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.verify.simulation.catalog.Command;
import dev.pawl.verify.simulation.catalog.Command.Result;
import dev.pawl.verify.simulation.catalog.TenantModel;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Each request for a tenant's objects, beside what it does to the {@link TenantModel}. */
final class CatalogSteps {
  private static final String DONE = "done";
  private static final String QUOTAS = "/quota/";
  private static final String TOKENS = "/token/";

  /** A value that only a later answer can show. */
  private static final String UNBOUND = "";

  /**
   * A request and its model.
   *
   * @param target see {@link Command#target}
   * @param effect gets the reply too, or null if there was none
   * @param renderer turns the reply into what the model must answer
   */
  record Step<R extends Record>(
      CatalogRequest<R> request,
      @Nullable String target,
      BiFunction<TenantModel, @Nullable R, Result> effect,
      Function<R, String> renderer) {
    Command toCommand(@Nullable R reply) {
      return new Command(request.toString(), target, state -> effect.apply(state, reply));
    }
  }

  private final String tenant;
  private final long nowNanos;

  /** The steps start at {@code nowNanos}. */
  CatalogSteps(String tenant, long nowNanos) {
    this.tenant = tenant;
    this.nowNanos = nowNanos;
  }

  Step<?> createTenant() {
    return new Step<>(
        new CreateTenant(tenant),
        null,
        (state, _) -> answerQuotas(state.put(ROOT, "", nowNanos)),
        CatalogSteps::renderQuotas);
  }

  Step<?> removeTenant() {
    return createRemoval(new RemoveTenant(tenant), ROOT);
  }

  Step<?> setQuota(Quotas.Limit limit) {
    return new Step<>(
        new SetQuotas(tenant, List.of(limit)),
        ROOT,
        (state, _) -> answerQuotas(put(state, getPath(limit), Long.toString(limit.value()))),
        CatalogSteps::renderQuotas);
  }

  Step<?> createToken(String secret) {
    return new Step<>(
        new CreateToken(tenant, Principal.Role.ADMIN, secret),
        ROOT,
        (state, _) -> new Result(put(state, TOKENS + getTokenId(secret) + "/", ""), DONE),
        _ -> DONE);
  }

  Step<?> revokeToken(String secret) {
    return createRemoval(new RevokeToken(getTokenId(secret)), TOKENS + getTokenId(secret) + "/");
  }

  Step<?> listTokens() {
    return new Step<>(
        new ListTokens(tenant),
        ROOT,
        (state, _) -> new Result(state, state.list(TOKENS).keySet().toString()),
        reply ->
            reply.tokens().stream().map(token -> token.id() + "/").sorted().toList().toString());
  }

  Step<?> deployModule(String stream, String module, byte[] wasm, boolean resetsState) {
    String path = getModulePath(stream, module);
    String sha256 = Secrets.computeSha256(wasm);
    return new Step<>(
        new DeployModule(tenant, stream, module, wasm, resetsState),
        ROOT,
        (state, _) -> {
          TenantModel next = put(ensureStream(state, stream), path, sha256);
          boolean hasNewId = resetsState || !state.has(path);
          return new Result(hasNewId ? put(next, path + "id/", UNBOUND) : next, sha256);
        },
        reply -> reply.module().getCurrentVersion().sha256());
  }

  /** Which binary it returns to is {@link VersionChecker}'s concern. */
  Step<?> rollBackModule(String stream, String module) {
    String path = getModulePath(stream, module);
    return new Step<>(
        new RollBackModule(tenant, stream, module, 0, false),
        path,
        (state, reply) ->
            new Result(
                put(
                    state,
                    path,
                    reply == null ? UNBOUND : reply.module().getCurrentVersion().sha256()),
                DONE),
        _ -> DONE);
  }

  Step<?> removeModule(String stream, String module) {
    return createRemoval(new RemoveModule(tenant, stream, module), getModulePath(stream, module));
  }

  Step<?> removeStream(String stream) {
    return createRemoval(new RemoveStream(tenant, stream), getStreamPath(stream));
  }

  Step<StreamDefinition> describeStream(String stream) {
    String path = getStreamPath(stream);
    return new Step<>(
        new DescribeStream(tenant, stream),
        path,
        (state, reply) -> {
          TenantModel next = reply == null ? state : bind(state, path, listStream(reply));
          return new Result(next, next.list(path).toString());
        },
        reply -> listStream(reply).toString());
  }

  Step<?> createSubscription(StreamDefinition stream, String name) {
    return new Step<>(
        new CreateSubscription(stream.id(), name, false),
        getIdPath(stream),
        (state, _) -> new Result(put(state, getSubscriptionPath(stream.name(), name), DONE), DONE),
        _ -> DONE);
  }

  Step<?> deleteSubscription(StreamDefinition stream, String name) {
    String path = getSubscriptionPath(stream.name(), name);
    return new Step<>(
        new DeleteSubscription(stream.id(), name),
        path,
        (state, _) ->
            state.has(getIdPath(stream))
                ? new Result(state.remove(path), DONE)
                : new Result(state, Command.NOT_FOUND),
        _ -> DONE);
  }

  static String getTokenId(String secret) {
    return Secrets.getTokenId(Secrets.computeSha256(secret));
  }

  private static <R extends Record> Step<R> createRemoval(CatalogRequest<R> request, String path) {
    return new Step<>(request, path, (state, _) -> new Result(state.remove(path), DONE), _ -> DONE);
  }

  private TenantModel put(TenantModel state, String path, String value) {
    return state.put(path, value, nowNanos);
  }

  private TenantModel ensureStream(TenantModel state, String stream) {
    String path = getStreamPath(stream);
    return state.has(path)
        ? state
        : put(
            put(state, path, UNBOUND),
            getSubscriptionPath(stream, Subscription.DEFAULT_NAME),
            DONE);
  }

  /** Gives the stream at {@code path}, and its unbound values, those that an answer has shown. */
  private static TenantModel bind(TenantModel state, String path, Map<String, String> shown) {
    TenantModel next = state;
    for (Map.Entry<String, String> entry : shown.entrySet()) {
      String entryPath = path + entry.getKey();
      boolean isStreamId = entry.getKey().startsWith("id/");
      if (isStreamId
          ? state.list(path + "id/").isEmpty()
          : state.has(entryPath) && state.get(entryPath).equals(UNBOUND)) {
        next = next.put(entryPath, entry.getValue(), 0);
      }
    }
    return next;
  }

  private static SortedMap<String, String> listStream(StreamDefinition stream) {
    SortedMap<String, String> values = new TreeMap<>(Map.of("id/" + stream.id() + "/", DONE));
    for (ModuleDefinition module : stream.modules()) {
      values.put("module/" + module.name() + "/", module.getCurrentVersion().sha256());
      values.put("module/" + module.name() + "/id/", Integer.toString(module.id()));
    }
    stream.subscriptions().forEach(entry -> values.put("subscription/" + entry.name() + "/", DONE));
    return values;
  }

  private static Result answerQuotas(TenantModel state) {
    return new Result(state, state.list(QUOTAS).toString());
  }

  private static String renderQuotas(Tenant tenant) {
    SortedMap<String, String> values = new TreeMap<>();
    tenant.quotas().toLimits().stream()
        .filter(limit -> !Quotas.DEFAULT.toLimits().contains(limit))
        .forEach(limit -> values.put(limit.kind() + "/", Long.toString(limit.value())));
    return values.toString();
  }

  private static String getPath(Quotas.Limit limit) {
    return QUOTAS + limit.kind() + "/";
  }

  private static String getStreamPath(String stream) {
    return "/stream/" + stream + "/";
  }

  private static String getIdPath(StreamDefinition stream) {
    return getStreamPath(stream.name()) + "id/" + stream.id() + "/";
  }

  private static String getModulePath(String stream, String module) {
    return getStreamPath(stream) + "module/" + module + "/";
  }

  private static String getSubscriptionPath(String stream, String name) {
    return getStreamPath(stream) + "subscription/" + name + "/";
  }
}
