package dev.pawl.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.log.EntryHeader;
import dev.pawl.engine.log.EntryWriter;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.protocol.StreamDefinition;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Deletes the instances of a salvaged store whose states were only in the log that was lost. */
public final class LostInstances {
  public record Id(int streamId, int moduleId, String key) {
    /**
     * Returns {@code TENANT/STREAM/MODULE KEY}, with a URL-encoded key, and ids for unknown names.
     */
    public String formatLine(@Nullable StreamDefinition stream) {
      String path =
          Stream.ofNullable(stream)
              .flatMap(
                  it ->
                      it.modules().stream()
                          .filter(module -> module.id() == moduleId)
                          .map(module -> it.tenant() + "/" + it.name() + "/" + module.name()))
              .findFirst()
              .orElse("?/" + streamId + "/" + moduleId);
      return path + " " + URLEncoder.encode(key, UTF_8);
    }
  }

  private LostInstances() {}

  /**
   * No entry records this, and the position stays. Every replica that loads the same rows deletes
   * the same instances.
   */
  public static List<Id> deleteInstances(PartitionState state, RecordApplier applier) {
    List<Id> ids = new ArrayList<>();
    EntryWriter writer = new EntryWriter();
    writer.open(
        new EntryHeader(state.position, state.timeMillis, state.elapsedMillis, state.revision));
    for (byte[] instance : state.getInstances().getLoggedStates().takeUnresolvedInstances()) {
      int moduleId = Instances.getModuleId(instance);
      StreamState stream =
          state.getStreams().list().stream()
              .filter(it -> it.getModuleIds().contains(moduleId))
              .findFirst()
              .orElseThrow();
      Slice key = Instances.viewKey(instance, new Slice());
      writer.writeSubject(stream.getTenantId(), stream.getId(), key, new Slice());
      writer.writeInstanceRecord(
          RecordType.DELETE,
          moduleId,
          Instances.getGeneration(instance),
          Instances.getModuleVersion(instance));
      ids.add(new Id(stream.getId(), moduleId, key.decodeText()));
    }
    if (!applier.applyEntry(writer.close())) {
      throw new IllegalStateException("an instance with a reference to the log is not in memory");
    }
    return ids;
  }
}
