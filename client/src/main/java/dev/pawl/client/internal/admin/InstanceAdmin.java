package dev.pawl.client.internal.admin;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.PartitionRequest.StateCondition;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.Etag;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Reads and changes single instances. */
public record InstanceAdmin(
    ClusterClient client, NameResolver names, @Nullable IdempotentChange idempotentChange) {
  public Instance getInstance(String tenant, String stream, String module, String key) {
    return client.readStream(
        tenant,
        stream,
        streamId ->
            client.callAndWait(
                names.getPartition(streamId, key), new GetInstance(streamId, module, key)));
  }

  public void changeInstance(
      String tenant,
      String stream,
      String module,
      String key,
      Change change,
      @Nullable Long ifGeneration) {
    ModuleId target = names.findModuleId(tenant, stream, module);
    int partition = names.getPartition(target.streamId(), key);
    Long generation = ifGeneration;
    if (generation == null && change != Change.EVICT) {
      try {
        generation =
            client
                .callAndWait(
                    partition,
                    new GetInstance(target.streamId(), module, key, /* omitsState= */ true))
                .generation();
      } catch (PawlException e) {
        if (idempotentChange == null || e.getCode() != ErrorCode.NOT_FOUND) {
          throw e;
        }
        // The partition must return the first result, or remember this refusal.
        generation = Long.MAX_VALUE;
      }
    }
    var request =
        new ChangeInstance(target.streamId(), module, key, change, generation, target.moduleId());
    if (idempotentChange == null) {
      client.callAndWait(partition, request);
    } else {
      var arguments = new ChangeInstance(target.streamId(), module, key, change, ifGeneration);
      idempotentChange.applyChange(target.streamId(), partition, arguments, request);
    }
  }

  public void putInstance(
      String tenant,
      String stream,
      String module,
      String key,
      byte[] state,
      @Nullable Long ifGeneration) {
    if (ifGeneration != null) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "a generation alone would let the put discard later messages; pass the etag that the read"
              + " returned instead, as --if-etag, if_etag or to putInstanceIfEtag");
    }
    putState(tenant, stream, module, new InstanceState(key, state), null);
  }

  public void putInstanceIfEtag(
      String tenant, String stream, String module, String key, byte[] state, String ifEtag) {
    Etag.checkCondition(ifEtag);
    putState(tenant, stream, module, new InstanceState(key, state).withEtag(ifEtag), null);
  }

  public void putInstanceIfUnchanged(
      String tenant,
      String stream,
      String module,
      String key,
      byte[] state,
      long ifGeneration,
      String ifStateSha256) {
    if (!ifStateSha256.matches("\\p{XDigit}{64}")) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "the state's SHA-256 must have 64 hexadecimal digits");
    }
    var condition = new StateCondition(ifGeneration, ifStateSha256.toLowerCase(Locale.ROOT));
    putState(tenant, stream, module, new InstanceState(key, state), condition);
  }

  private void putState(
      String tenant,
      String stream,
      String module,
      InstanceState instance,
      @Nullable StateCondition ifState) {
    instance.checkSize();
    StreamDefinition target = client.findStream(tenant, stream);
    int streamId = target.id();
    ModuleDefinition definition = names.getModule(target, module);
    client.callAndWait(
        names.getPartition(streamId, instance.key()),
        new PartitionRequest.PutInstances(
            streamId,
            module,
            List.of(instance),
            // A node that would ignore the condition refuses this generation.
            ifState == null && instance.ifEtag() == null ? null : Long.valueOf(0),
            definition.id(),
            definition.getCurrentVersion().layout(),
            ifState));
  }
}
