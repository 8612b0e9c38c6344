package dev.pawl.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Replaces the states of many instances of one module, in atomic batches per partition. Each
 * partition has one batch in progress, so of two states for one key, the later one stays. If a
 * method throws, some batches may have applied. The states are for the module and the layout at the
 * import's start, so a reset or a change of layout stops it. Not thread-safe, except {@link
 * #getImportedCount}.
 */
public final class InstanceImport {
  /** Bounds the states that wait for their batch to fill, or for its answer. */
  private static final long MAX_PENDING_BYTES = 32 << 20;

  private static final int OVERHEAD_BYTES = 100;

  /** One partition's next batch, and the one in progress. */
  private static final class Batches {
    final List<InstanceState> instances = new ArrayList<>();
    int sizeBytes;
    CompletableFuture<?> lastCall = CompletableFuture.allOf();
  }

  private final PawlClient client;
  private final int streamId;
  private final ModuleDefinition module;
  private final Partitioner partitioner;
  private final List<Batches> batchesByPartition = new ArrayList<>();
  private final int maxBatchBytes;
  private final AtomicLong importedCount = new AtomicLong();

  InstanceImport(PawlClient client, int streamId, ModuleDefinition module) {
    this.client = client;
    this.streamId = streamId;
    this.module = module;
    partitioner = client.getRouting().partitioner();
    for (int index = 0; index < partitioner.partitionCount(); index++) {
      batchesByPartition.add(new Batches());
    }
    maxBatchBytes =
        (int)
            Math.min(PutInstances.MAX_BYTES, MAX_PENDING_BYTES / 2 / partitioner.partitionCount());
  }

  /** Throws if the import would refuse the state's layout, so that a file can be checked first. */
  public void checkLayout(InstanceState instance) {
    checkVersionExists(instance);
    instance.checkLayout(module, module.getCurrentVersion().layout());
  }

  /** A later deploy of that version would convert the state a second time. */
  private void checkVersionExists(InstanceState instance) {
    int newestVersion = module.getCurrentVersion().number();
    if (instance.moduleVersion() > newestVersion) {
      throw new PawlException(
          ErrorCode.GENERATION_MISMATCH,
          "a state has module_version %d, but the newest version of module %s is %d; deploy that version first, or change or remove the field"
              .formatted(instance.moduleVersion(), module.name(), newestVersion));
    }
  }

  /**
   * Adds a state, which the caller must not change afterwards. It may wait for an earlier batch.
   */
  public void add(InstanceState instance) {
    checkVersionExists(instance);
    int sizeBytes = instance.checkSize() + OVERHEAD_BYTES;
    int partition = partitioner.getPartition(streamId, instance.key().getBytes(UTF_8));
    Batches batches = batchesByPartition.get(partition - 1);
    if (batches.instances.size() == PutInstances.MAX_COUNT
        || batches.sizeBytes + sizeBytes > maxBatchBytes) {
      sendBatch(partition);
    }
    batches.instances.add(instance);
    batches.sizeBytes += sizeBytes;
  }

  /** Sends the remaining states, and waits until all are in force. */
  public void finish() {
    for (int partition = 1; partition <= batchesByPartition.size(); partition++) {
      sendBatch(partition);
    }
    batchesByPartition.forEach(batches -> awaitBatch(batches.lastCall));
  }

  /** Returns how many states are known to be in force. */
  public long getImportedCount() {
    return importedCount.get();
  }

  /** A batch's own error says that it had no effect, which is not true of the whole import. */
  private void awaitBatch(CompletableFuture<?> call) {
    try {
      PawlClient.await(call);
    } catch (PawlException e) {
      boolean mayHaveEffect = false;
      for (Batches batches : batchesByPartition) {
        mayHaveEffect |=
            batches.lastCall.handle((result, error) -> error != null && isIndefinite(error)).join();
      }
      if (!mayHaveEffect && getImportedCount() == 0) {
        throw e;
      }
      throw new PawlException(
          ErrorCode.OUTCOME_UNKNOWN,
          "the import stopped after at least %d states; %s: %s"
              .formatted(getImportedCount(), e.getCode(), e.toFailure().message()));
    }
  }

  private static boolean isIndefinite(Throwable error) {
    return !(error.getCause() instanceof PawlException cause)
        || Retries.isIndefinite(cause.getCode());
  }

  private void sendBatch(int partition) {
    Batches batches = batchesByPartition.get(partition - 1);
    if (batches.instances.isEmpty()) {
      return;
    }
    awaitBatch(batches.lastCall);
    List<InstanceState> instances = List.copyOf(batches.instances);
    batches.instances.clear();
    batches.sizeBytes = 0;
    batches.lastCall =
        client
            .call(
                partition,
                new PutInstances(
                    streamId,
                    module.name(),
                    instances,
                    null,
                    module.id(),
                    module.getCurrentVersion().layout(),
                    null))
            .thenRun(() -> importedCount.addAndGet(instances.size()));
  }
}
