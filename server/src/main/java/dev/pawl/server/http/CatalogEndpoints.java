package dev.pawl.server.http;

import static dev.pawl.server.http.ResponseMemory.CATALOG_BYTES;
import static dev.pawl.server.http.ResponseMemory.OBJECT_BYTES;
import static dev.pawl.server.http.ResponseMemory.PAGE_BYTES;
import static dev.pawl.server.http.Route.Input.BODY;
import static dev.pawl.server.http.Route.MODULE;
import static dev.pawl.server.http.Route.STREAM;
import static dev.pawl.server.http.Route.TENANT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pawl.client.Admin;
import dev.pawl.client.SliceStatus;
import dev.pawl.client.WarmUp;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.CatalogRequest.IssuedToken;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Reads and changes tenants, tokens and modules. */
final class CatalogEndpoints {
  private CatalogEndpoints() {}

  static List<Route> createRoutes(HandlerBinder binder) {
    return List.of(
        Route.of(
                "POST",
                "/v1/change-ids",
                binder.bindAdmin(
                    (exchange, admin) -> {
                      requireTargetChecks(binder);
                      return createChangeId(exchange, admin);
                    }))
            .allowRepeat(),
        Route.of(
            "GET", "/v1/tenants", binder.bindAdmin(CatalogEndpoints::listTenants, CATALOG_BYTES)),
        Route.of("GET", TENANT, binder.bindAdmin(CatalogEndpoints::getTenant, OBJECT_BYTES)),
        Route.of("PUT", TENANT, binder.bindAdmin(CatalogEndpoints::createTenant)).allowRepeat(),
        Route.of(
            "DELETE",
            TENANT,
            binder.bindAdmin(CatalogEndpoints::removeTenant),
            "discard_unread",
            "change_id"),
        Route.of(
            "POST",
            TENANT + "/accept-loss",
            binder.bindAdmin(CatalogEndpoints::acceptLoss),
            "change_id"),
        Route.of(
            "POST",
            TENANT + "/tokens",
            binder.bindAdmin(CatalogEndpoints::createToken),
            "role",
            "expires_in_seconds",
            "name",
            "stream",
            "change_id"),
        Route.of("DELETE", "/v1/tokens/{id}", binder.bindAdmin(CatalogEndpoints::revokeToken))
            .allowRepeat(),
        Route.of(
            "POST",
            "/v1/tokens/{id}/resume",
            binder.bindAdmin(CatalogEndpoints::resumeTokens),
            "change_id"),
        Route.of(
            "POST",
            TENANT + "/resume-tokens",
            binder.bindAdmin(CatalogEndpoints::resumeTokens),
            "change_id"),
        Route.of(
            "POST",
            "/v1/resume-tokens",
            binder.bindAdmin(CatalogEndpoints::resumeTokens),
            "change_id"),
        Route.of(
            "GET",
            TENANT + "/streams",
            binder.bindAdmin(CatalogEndpoints::listStreams, CATALOG_BYTES)),
        Route.of("GET", MODULE, binder.bindAdmin(CatalogEndpoints::getModule, OBJECT_BYTES)),
        Route.of(
                "PUT",
                MODULE,
                binder.bindAdmin(CatalogEndpoints::deployModule),
                "reset_state",
                "percent",
                "slices",
                "warm_up",
                "change_id")
            .withInputs(BODY)
            .allowRepeatIf(exchange -> !"true".equals(exchange.findQueryParameter("reset_state"))),
        Route.of(
                "POST",
                MODULE + "/rollback",
                binder.bindAdmin(CatalogEndpoints::rollBackModule),
                "version",
                "change_id")
            .allowRepeatIf(Route.hasParameter("version")),
        Route.of(
                "POST",
                MODULE + "/promote",
                binder.bindAdmin(CatalogEndpoints::promoteRollout),
                "percent",
                "change_id")
            .allowRepeat(),
        Route.of(
                "POST",
                MODULE + "/abort",
                binder.bindAdmin(CatalogEndpoints::abortRollout),
                "change_id")
            .allowRepeat(),
        Route.of(
            "GET",
            MODULE + "/stats",
            binder.bindAdmin(CatalogEndpoints::getModuleStats, OBJECT_BYTES)),
        Route.of(
            "GET",
            MODULE + "/config",
            binder.bindAdmin(CatalogEndpoints::getModuleConfig, CATALOG_BYTES)),
        Route.of("PUT", MODULE + "/config", binder.bindAdmin(CatalogEndpoints::setModuleConfig))
            .withInputs(BODY)
            .allowRepeat(),
        Route.of("DELETE", MODULE, binder.bindAdmin(CatalogEndpoints::removeModule), "change_id"),
        Route.of(
            "DELETE",
            STREAM,
            binder.bindAdmin(CatalogEndpoints::removeStream),
            "discard_forwarded",
            "discard_unread",
            "change_id"),
        Route.of(
            "GET", STREAM + "/slices", binder.bindAdmin(CatalogEndpoints::listSlices, PAGE_BYTES)),
        Route.of(
            "GET",
            MODULE + "/versions",
            binder.bindAdmin(CatalogEndpoints::listVersions, CATALOG_BYTES)),
        Route.of(
            "GET", TENANT + "/usage", binder.bindAdmin(CatalogEndpoints::getUsage, PAGE_BYTES)),
        Route.of(
            "GET", "/v1/usage", binder.bindAdmin((_, admin) -> getAllUsage(admin), PAGE_BYTES)),
        Route.of(
            "GET",
            TENANT + "/tokens",
            binder.bindAdmin(CatalogEndpoints::listTokens, CATALOG_BYTES)),
        Route.of(
            "GET", "/v1/tokens", binder.bindAdmin(CatalogEndpoints::listTokens, CATALOG_BYTES)),
        Route.of(
            "POST",
            "/v1/tokens",
            binder.bindAdmin(CatalogEndpoints::createToken),
            "role",
            "expires_in_seconds",
            "name",
            "change_id"));
  }

  static FullHttpResponse createChangeId(Exchange exchange, Admin admin) throws IOException {
    return Responses.createJson(new Row().add("change_id", admin.createChangeId()));
  }

  static FullHttpResponse listTenants(Exchange exchange, Admin admin) throws IOException {
    List<Row> tenants = admin.listTenants().stream().map(CatalogEndpoints::describeTenant).toList();
    return Responses.createJson(new Row().add("tenants", tenants));
  }

  static FullHttpResponse getTenant(Exchange exchange, Admin admin) throws IOException {
    return Responses.createJson(
        describeTenant(admin.getTenant(exchange.getPathParameter("tenant"))));
  }

  static FullHttpResponse createTenant(Exchange exchange, Admin admin) throws IOException {
    return Responses.createJson(
        describeTenant(admin.createTenant(exchange.getPathParameter("tenant"))));
  }

  static FullHttpResponse removeTenant(Exchange exchange, Admin admin) {
    admin.removeTenant(
        exchange.getPathParameter("tenant"), exchange.getBooleanParameter("discard_unread", false));
    return Responses.createEmpty();
  }

  static FullHttpResponse acceptLoss(Exchange exchange, Admin admin) {
    ObjectNode body = Responses.createObject();
    admin.acceptLoss(exchange.getPathParameter("tenant")).forEach(body.putArray("streams")::add);
    return Responses.createJson(body);
  }

  static FullHttpResponse createToken(Exchange exchange, Admin admin) throws IOException {
    Principal.Role role =
        switch (exchange.findQueryParameter("role")) {
          case "send" -> Principal.Role.SEND;
          case "read" -> Principal.Role.READ;
          case "consume" -> Principal.Role.CONSUME;
          case "admin" -> Principal.Role.ADMIN;
          case null, default ->
              throw Problems.createInvalidArgument(
                  "the query parameter role must be send, read, consume or admin");
        };
    String seconds = exchange.findQueryParameter("expires_in_seconds");
    if (seconds != null && !seconds.matches("[0-9]{1,12}")) {
      throw Problems.createInvalidArgument(
          "expires_in_seconds is '" + seconds + "', but must be a positive integer");
    }
    IssuedToken issued =
        admin.createToken(
            exchange.findPathParameter("tenant"),
            role,
            seconds == null ? null : Duration.ofSeconds(Long.parseLong(seconds)),
            exchange.findQueryParameter("name"),
            exchange.findQueryParameter("stream"));
    return Responses.createJson(Rows.describeToken(issued.token()).add("secret", issued.secret()));
  }

  static FullHttpResponse listTokens(Exchange exchange, Admin admin) throws IOException {
    List<Row> tokens =
        admin.listTokens(exchange.findPathParameter("tenant")).stream()
            .map(Rows::describeToken)
            .toList();
    return Responses.createJson(new Row().add("tokens", tokens));
  }

  static FullHttpResponse revokeToken(Exchange exchange, Admin admin) {
    admin.revokeToken(exchange.getPathParameter("id"));
    return Responses.createEmpty();
  }

  static FullHttpResponse resumeTokens(Exchange exchange, Admin admin) throws IOException {
    String id = exchange.findPathParameter("id");
    int count =
        id == null
            ? admin.resumeTokens(exchange.findPathParameter("tenant"))
            : admin.resumeToken(id) ? 1 : 0;
    return Responses.createJson(new Row().add("resumed_count", count));
  }

  static FullHttpResponse listStreams(Exchange exchange, Admin admin) throws IOException {
    List<StreamDefinition> streams = admin.listStreams(exchange.getPathParameter("tenant"));
    return Responses.createJson(
        new Row().add("streams", streams.stream().map(CatalogEndpoints::describeStream).toList()));
  }

  static FullHttpResponse listSlices(Exchange exchange, Admin admin) throws IOException {
    List<SliceStatus> slices =
        admin.listSlices(exchange.getPathParameter("tenant"), exchange.getPathParameter("stream"));
    return Responses.createJson(
        new Row().add("slices", slices.stream().map(Rows::describeSlice).toList()));
  }

  static FullHttpResponse removeStream(Exchange exchange, Admin admin) {
    admin.removeStream(
        exchange.getPathParameter("tenant"),
        exchange.getPathParameter("stream"),
        exchange.getBooleanParameter("discard_forwarded", false),
        exchange.getBooleanParameter("discard_unread", false));
    return Responses.createEmpty();
  }

  static FullHttpResponse getUsage(Exchange exchange, Admin admin) throws IOException {
    List<Row> streams = Rows.describeUsage(admin, exchange.getPathParameter("tenant"));
    return Responses.createJson(new Row().add("streams", streams));
  }

  static FullHttpResponse getAllUsage(Admin admin) throws IOException {
    return Responses.createJson(new Row().add("streams", Rows.describeUsage(admin, null)));
  }

  static FullHttpResponse listVersions(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    ModuleDefinition module = admin.getModule(path.tenant(), path.stream(), path.module());
    List<Row> versions =
        module.versions().stream().map(version -> describeVersion(module, version)).toList();
    return Responses.createJson(new Row().add("versions", versions));
  }

  static FullHttpResponse getModule(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    return Responses.createJson(
        describeModule(admin.getModule(path.tenant(), path.stream(), path.module())));
  }

  static FullHttpResponse deployModule(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    boolean resetsState = exchange.getBooleanParameter("reset_state", false);
    int percent = exchange.getPositiveParameter("percent", Rollout.FULL_PERCENT);
    Integer sliceCount =
        exchange.findQueryParameter("slices") == null
            ? null
            : exchange.getPositiveParameter("slices", 0);
    String warmUpPayload = exchange.findQueryParameter("warm_up");
    ModuleUpload upload = ModuleUpload.read(exchange);
    byte[] wasm = upload.binary();
    if (warmUpPayload != null) {
      wasm = WarmUp.appendMessage(wasm, "warm-up", warmUpPayload.getBytes(UTF_8));
    }
    return describeDeployment(
        admin.deployVersion(
            new DeployModule(
                path.tenant(),
                path.stream(),
                path.module(),
                wasm,
                resetsState,
                upload.config(),
                percent,
                sliceCount)));
  }

  static FullHttpResponse promoteRollout(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    int percent = exchange.getPositiveParameter("percent", Rollout.FULL_PERCENT);
    return describeDeployment(
        admin.promoteRollout(path.tenant(), path.stream(), path.module(), percent));
  }

  static FullHttpResponse abortRollout(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);

    return describeDeployment(admin.abortRollout(path.tenant(), path.stream(), path.module()));
  }

  static FullHttpResponse getModuleStats(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    return Responses.createJson(
        Rows.describeModuleStats(
            admin.getModuleStats(path.tenant(), path.stream(), path.module())));
  }

  static FullHttpResponse setModuleConfig(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    return describeDeployment(
        admin.setModuleConfig(path.tenant(), path.stream(), path.module(), exchange.readBody()));
  }

  static FullHttpResponse getModuleConfig(Exchange exchange, Admin admin) {
    ModulePath path = ModulePath.of(exchange);
    return Responses.createBinary(
        admin.getModuleConfig(path.tenant(), path.stream(), path.module()).config());
  }

  static FullHttpResponse rollBackModule(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    return describeDeployment(
        admin.restoreVersion(
            path.tenant(),
            path.stream(),
            path.module(),
            exchange.getPositiveParameter("version", 0)));
  }

  private static FullHttpResponse describeDeployment(Deployment deployment) throws IOException {
    return Responses.createJson(
        describeModule(deployment.module()).add("changed", deployment.isChanged()));
  }

  static FullHttpResponse removeModule(Exchange exchange, Admin admin) {
    ModulePath path = ModulePath.of(exchange);
    admin.removeModule(path.tenant(), path.stream(), path.module());
    return Responses.createEmpty();
  }

  private static Row describeTenant(Tenant tenant) {
    return new Row().add("id", tenant.id()).add("name", tenant.name());
  }

  private static Row describeStream(StreamDefinition stream) {
    return new Row()
        .add("name", stream.name())
        .add("is_held_after_loss", stream.isHeldAfterLoss())
        .add("modules", stream.modules().stream().map(CatalogEndpoints::describeModule).toList());
  }

  private static Row describeModule(ModuleDefinition module) {
    return new Row().add("name", module.name()).addAll(Rows.describeCurrentVersion(module));
  }

  private static Row describeVersion(ModuleDefinition module, ModuleDefinition.Version version) {
    return new Row().add("name", module.name()).addAll(Rows.describeVersion(version));
  }

  /** A catalog leader of an earlier release would let a delayed change act on a newer version. */
  private static void requireTargetChecks(HandlerBinder binder) {
    if (!binder.isEnabled(ClusterFeature.TARGET_CHECKS)) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "a change_id needs cluster version %d; upgrade every node, and check max-cluster-version"
              .formatted(ClusterFeature.TARGET_CHECKS.getVersion()));
    }
  }
}
