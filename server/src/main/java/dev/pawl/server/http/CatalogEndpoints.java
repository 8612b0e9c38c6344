package dev.pawl.server.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pawl.client.Admin;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.CatalogRequest.IssuedToken;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.StreamDefinition;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;

/** Reads and changes tenants, tokens and modules. */
final class CatalogEndpoints {
  private CatalogEndpoints() {}

  static FullHttpResponse listTenants(Exchange exchange, Admin admin) {
    ObjectNode body = Responses.createObject();
    admin.listTenants().stream()
        .map(CatalogEndpoints::describeTenant)
        .forEach(body.putArray("tenants")::add);
    return Responses.createJson(body);
  }

  static FullHttpResponse getTenant(Exchange exchange, Admin admin) {
    return Responses.createJson(
        describeTenant(admin.getTenant(exchange.getPathParameter("tenant"))));
  }

  static FullHttpResponse createTenant(Exchange exchange, Admin admin) {
    return Responses.createJson(
        describeTenant(admin.createTenant(exchange.getPathParameter("tenant"))));
  }

  static FullHttpResponse removeTenant(Exchange exchange, Admin admin) {
    admin.removeTenant(exchange.getPathParameter("tenant"));
    return Responses.createEmpty();
  }

  static FullHttpResponse createToken(Exchange exchange, Admin admin) {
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
    IssuedToken issued = admin.createToken(exchange.getPathParameter("tenant"), role);
    return Responses.createJson(
        Responses.createObject().put("id", issued.token().id()).put("secret", issued.secret()));
  }

  static FullHttpResponse revokeToken(Exchange exchange, Admin admin) {
    admin.revokeToken(exchange.getPathParameter("id"));
    return Responses.createEmpty();
  }

  static FullHttpResponse listStreams(Exchange exchange, Admin admin) {
    ObjectNode body = Responses.createObject();
    ArrayNode streams = body.putArray("streams");
    for (StreamDefinition stream : admin.listStreams(exchange.getPathParameter("tenant"))) {
      ArrayNode modules = streams.addObject().put("name", stream.name()).putArray("modules");
      stream.modules().stream().map(CatalogEndpoints::describeModule).forEach(modules::add);
    }
    return Responses.createJson(body);
  }

  static FullHttpResponse getModule(Exchange exchange, Admin admin) {
    ModulePath path = ModulePath.of(exchange);
    return Responses.createJson(
        describeModule(admin.getModule(path.tenant(), path.stream(), path.module())));
  }

  static FullHttpResponse deployModule(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    boolean resetsState = exchange.getBooleanParameter("reset_state", false);
    return describeDeployment(
        admin.deployVersion(
            path.tenant(), path.stream(), path.module(), exchange.readBody(), resetsState));
  }

  static FullHttpResponse rollBackModule(Exchange exchange, Admin admin) {
    ModulePath path = ModulePath.of(exchange);
    String version = exchange.findQueryParameter("version");
    if (version != null && !version.matches("[1-9][0-9]{0,8}")) {
      throw Problems.createInvalidArgument(
          "version is '" + version + "', but must be a positive integer");
    }
    return describeDeployment(
        admin.restoreVersion(
            path.tenant(),
            path.stream(),
            path.module(),
            version == null ? 0 : Integer.parseInt(version),
            exchange.getBooleanParameter("force", false)));
  }

  private static FullHttpResponse describeDeployment(Deployment deployment) {
    return Responses.createJson(
        describeModule(deployment.module()).put("changed", deployment.isChanged()));
  }

  static FullHttpResponse removeModule(Exchange exchange, Admin admin) {
    ModulePath path = ModulePath.of(exchange);
    admin.removeModule(path.tenant(), path.stream(), path.module());
    return Responses.createEmpty();
  }

  private static ObjectNode describeTenant(Tenant tenant) {
    return Responses.createObject().put("id", tenant.id()).put("name", tenant.name());
  }

  private static ObjectNode describeModule(ModuleDefinition module) {
    ModuleDefinition.Version version = module.getCurrentVersion();
    return Responses.createObject()
        .put("name", module.name())
        .put("version", version.number())
        .put("sha256", version.sha256())
        .put("size_bytes", version.sizeBytes())
        .put("deployed_at_millis", version.deployedAtMillis());
  }
}
