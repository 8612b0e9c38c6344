package dev.pawl.client.internal.admin;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;

/** Finds the tenant, stream, module or partition that a name stands for. */
public record NameResolver(ClusterClient client) {
  public int findStreamId(String tenant, String stream) {
    return client.findStream(tenant, stream).id();
  }

  public ModuleId findModuleId(String tenant, String stream, String module) {
    StreamDefinition definition = client.findStream(tenant, stream);
    return new ModuleId(definition.id(), getModule(definition, module).id());
  }

  public int getPartition(int streamId, String key) {
    return client.getStreamRouting(streamId).getPartition(key);
  }

  public ModuleDefinition getModule(StreamDefinition stream, String module) {
    return stream.modules().stream()
        .filter(candidate -> candidate.name().equals(module))
        .findFirst()
        .orElseThrow(
            () ->
                createNotFound(
                    "module '%s/%s/%s'".formatted(stream.tenant(), stream.name(), module)));
  }

  public ModuleDefinition getModule(String tenant, String stream, String module) {
    return getModule(
        client.callAndWait(Routing.CATALOG_GROUP, new DescribeStream(tenant, stream)), module);
  }

  public Tenant getTenant(String tenant) {
    return client.callAndWait(Routing.CATALOG_GROUP, new ListTenants()).tenants().stream()
        .filter(candidate -> candidate.name().equals(tenant))
        .findFirst()
        .orElseThrow(() -> createNotFound("tenant '" + tenant + "'"));
  }

  private static PawlException createNotFound(String subject) {
    return new PawlException(ErrorCode.NOT_FOUND, subject + " does not exist");
  }
}
