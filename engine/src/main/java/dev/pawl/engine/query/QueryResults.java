package dev.pawl.engine.query;

import dev.pawl.engine.instances.InstanceRequests;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.QueryEvaluator.Verdict;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.QueryPage;
import dev.pawl.protocol.values.InstanceQuery.Summary;
import dev.pawl.protocol.values.InstanceQuery.Unreadable;
import java.util.ArrayList;
import java.util.List;

/** The matches and counts of one page. */
final class QueryResults {
  /** The objects of an {@link Instance}, beside its bytes. */
  private static final int INSTANCE_OVERHEAD_BYTES = 128;

  private final InstanceRequests instanceRequests;
  private final boolean isCountOnly;
  private final List<Instance> instances = new ArrayList<>();
  private final List<Unreadable> unreadableSamples = new ArrayList<>();
  private long matchCount;
  private long unreadableCount;
  private int sizeBytes;

  QueryResults(InstanceRequests instanceRequests, boolean isCountOnly) {
    this.instanceRequests = instanceRequests;
    this.isCountOnly = isCountOnly;
  }

  void add(Slice key, byte[] instance, Verdict verdict) {
    switch (verdict) {
      case Verdict.Mismatch _ -> {}
      case Verdict.Match match -> {
        matchCount++;
        if (!isCountOnly) {
          addInstance(instanceRequests.describe(key, instance), match);
        }
      }
      case Verdict.Unreadable(String reason) -> {
        if (++unreadableCount <= Summary.MAX_SAMPLE_COUNT) {
          unreadableSamples.add(new Unreadable(key.decodeText(), reason));
          sizeBytes += key.getLength() + reason.length();
        }
      }
    }
  }

  private void addInstance(Instance whole, Verdict.Match match) {
    byte[] fields = match.fields();
    Instance instance =
        fields == null
            ? whole
            : new Instance(
                whole.key(), whole.generation(), whole.moduleVersion(), fields, whole.timers());
    instances.add(instance);
    sizeBytes +=
        INSTANCE_OVERHEAD_BYTES
            + 2 * instance.key().length()
            + instance.state().length
            + instance.timers().size() * 4 * Long.BYTES;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  QueryPage createPage(byte[] nextPageToken) {
    return new QueryPage(
        instances, new Summary(matchCount, unreadableCount, unreadableSamples), nextPageToken);
  }
}
