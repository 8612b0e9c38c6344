package dev.pawl.verify.simulation.workload;

import static dev.pawl.verify.simulation.catalog.Command.DONE;
import static dev.pawl.verify.simulation.catalog.TenantModel.ROOT;

import dev.pawl.control.catalog.Secrets;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.CreateToken;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.RemoveModule;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.RevokeToken;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.CatalogRequest.SetQuotas;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.verify.simulation.catalog.Command;
import dev.pawl.verify.simulation.catalog.Command.Result;
import dev.pawl.verify.simulation.catalog.TenantModel;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Each change to a tenant, its tokens, streams and modules, beside what it does to the {@link
 * TenantModel}.
 */
final class CatalogSteps {
  static final String STREAMS = "/stream/";
  static final String ISSUED_TOKENS = "/issued/";
  static final String QUOTAS = "/quota/";
  static final String TOKENS = "/token/";
  static final String ROLLBACK_TARGET = "undo/";

  /** A value that only a later answer can show. */
  static final String UNBOUND = "";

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
      Function<R, String> renderer) {}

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

  /** The second limit is negative, so {@code validLimit} must not apply either. */
  Step<?> setInvalidQuotas(Quotas.Limit validLimit, Quotas.Limit negativeLimit) {
    return createInvalidChange(
        new SetQuotas(tenant, List.of(validLimit, negativeLimit)), ErrorCode.INVALID_ARGUMENT);
  }

  /** The binary is {@code sizeBytes} zeros. */
  Step<?> deployInvalidModule(String stream, String module, int sizeBytes) {
    return createInvalidChange(
        new DeployModule(tenant, stream, module, new byte[sizeBytes], true),
        ErrorCode.INVALID_MODULE);
  }

  Step<?> createToken(String secret) {
    return new Step<>(
        new CreateToken(tenant, Principal.Role.ADMIN, secret),
        ROOT,
        (state, _) -> {
          String id = getTokenId(secret) + "/";
          return new Result(put(put(state, TOKENS + id, ""), ISSUED_TOKENS + id, ""), DONE);
        },
        _ -> DONE);
  }

  Step<?> revokeToken(String secret) {
    return createRemoval(new RevokeToken(getTokenId(secret)), TOKENS + getTokenId(secret) + "/");
  }

  /** No earlier deploy may have had the same {@code wasm}. */
  Step<?> deployModule(
      String stream,
      String module,
      byte[] wasm,
      boolean resetsState,
      @Nullable Integer sliceCount) {
    String path = getModulePath(stream, module);
    String sha256 = Secrets.computeSha256(wasm);
    return new Step<>(
        new DeployModule(tenant, stream, module, wasm, resetsState).withSliceCount(sliceCount),
        ROOT,
        (state, _) -> {
          TenantModel next = put(ensureStream(state, stream), path, sha256);
          boolean hasNewId = resetsState || !state.has(path);
          return new Result(
              hasNewId
                  ? put(next.remove(path + ROLLBACK_TARGET), path + "id/", UNBOUND)
                  : put(next, path + ROLLBACK_TARGET, state.get(path)),
              sha256);
        },
        reply -> reply.module().getCurrentVersion().sha256());
  }

  /** Undoes the last deploy, unless that one created or reset the module. */
  Step<?> rollBackModule(String stream, String module) {
    String path = getModulePath(stream, module);
    return new Step<>(
        new RollBackModule(tenant, stream, module, 0),
        path,
        (state, _) -> {
          String sha256 = state.get(path + ROLLBACK_TARGET);
          return sha256.isEmpty()
              ? new Result(state, Command.NOT_FOUND)
              : new Result(put(state, path, sha256), sha256);
        },
        reply -> reply.module().getCurrentVersion().sha256());
  }

  Step<?> removeModule(String stream, String module) {
    return createRemoval(new RemoveModule(tenant, stream, module), getModulePath(stream, module));
  }

  Step<?> removeStream(String stream) {
    return createRemoval(new RemoveStream(tenant, stream), getStreamPath(stream));
  }

  static String getTokenId(String secret) {
    return Secrets.getTokenId(Secrets.computeSha256(secret));
  }

  private static <R extends Record> Step<R> createRemoval(CatalogRequest<R> request, String path) {
    return new Step<>(request, path, (state, _) -> new Result(state.remove(path), DONE), _ -> DONE);
  }

  private static <R extends Record> Step<R> createInvalidChange(
      CatalogRequest<R> request, ErrorCode expectedCode) {
    return new Step<>(
        request, ROOT, (state, _) -> new Result(state, expectedCode.name()), _ -> DONE);
  }

  private TenantModel put(TenantModel state, String path, String value) {
    return state.put(path, value, nowNanos);
  }

  private TenantModel ensureStream(TenantModel state, String stream) {
    String path = getStreamPath(stream);
    return state.has(path)
        ? state
        : new SubscriptionSteps(nowNanos).addDefault(put(state, path, UNBOUND), stream);
  }

  private static Result answerQuotas(TenantModel state) {
    return new Result(state, state.list(QUOTAS).toString());
  }

  static String renderQuotas(Tenant tenant) {
    SortedMap<String, String> values = new TreeMap<>();
    tenant.quotas().toLimits().stream()
        .filter(limit -> !Quotas.DEFAULT.toLimits().contains(limit))
        .forEach(limit -> values.put(limit.kind() + "/", Long.toString(limit.value())));
    return values.toString();
  }

  private static String getPath(Quotas.Limit limit) {
    return QUOTAS + limit.kind() + "/";
  }

  static String getStreamPath(String stream) {
    return STREAMS + stream + "/";
  }

  private static String getModulePath(String stream, String module) {
    return getStreamPath(stream) + "module/" + module + "/";
  }
}
