package dev.pawl.client;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.Conflicts;
import dev.pawl.protocol.PartitionRequest.FindConflicts;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.Etag;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the states of many instances of one module, in atomic batches per partition. Each
 * partition has one batch in progress, so of two states for one key, the later one stays. If a
 * method throws, some batches may have applied. The states are for the module and the layout at the
 * import's start, so a reset or a change of layout stops it. Not thread-safe, except {@link
 * #getImportedCount}.
 *
 * <p>A state with an etag is a <em>conflict</em>, and is left out, unless its instance still has
 * that etag. The etag of another module or cluster requires that the key has no instance.
 */
public final class InstanceImport {
  /** Bounds the states that wait for their batch to fill, or for its answer. */
  private static final long MAX_PENDING_BYTES = 32 << 20;

  private static final int OVERHEAD_BYTES = 100;

  /** How often a batch is sent again if an instance has returned to its etag after a refusal. */
  private static final int MAX_UNEXPLAINED_RETRY_COUNT = 3;

  /** A state that was left out, with the number that the caller gave it. */
  public record Conflict(long lineNumber, String key) {}

  private record Line(long number, InstanceState state) {}

  /** One partition's next batch, and the one in progress. */
  private static final class Batches {
    final List<Line> lines = new ArrayList<>();
    int sizeBytes;
    CompletableFuture<?> lastCall = CompletableFuture.allOf();
  }

  private final ClusterClient client;
  private final int streamId;
  private final ModuleDefinition module;
  private final StreamRouting routing;
  private final Map<Integer, Batches> batchesByPartition = new TreeMap<>();
  private final int maxBatchBytes;
  private final AtomicLong importedCount = new AtomicLong();
  private final Queue<Conflict> unreportedConflicts = new ConcurrentLinkedQueue<>();
  private @Nullable Consumer<Conflict> conflictListener;
  private long addedCount;
  private long conflictCount;

  InstanceImport(ClusterClient client, int streamId, ModuleDefinition module) {
    this.client = client;
    this.streamId = streamId;
    this.module = module;
    routing = client.getStreamRouting(streamId);
    routing
        .slices()
        .listPartitions()
        .forEach(partition -> batchesByPartition.put(partition, new Batches()));
    maxBatchBytes =
        (int) Math.min(PutInstances.MAX_BYTES, MAX_PENDING_BYTES / 2 / batchesByPartition.size());
  }

  /** Passes each conflict to {@code listener}, on the caller's thread. */
  public void setConflictListener(Consumer<Conflict> listener) {
    conflictListener = listener;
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
    add(instance, addedCount + 1);
  }

  /** Like {@link #add(InstanceState)}. {@code lineNumber} identifies the state in a conflict. */
  public void add(InstanceState instance, long lineNumber) {
    checkVersionExists(instance);
    int sizeBytes = instance.checkSize() + OVERHEAD_BYTES;
    int partition = routing.getPartition(instance.key());
    Batches batches = requireNonNull(batchesByPartition.get(partition));
    if (batches.lines.size() == PutInstances.MAX_COUNT
        || batches.sizeBytes + sizeBytes > maxBatchBytes) {
      sendBatch(partition);
    }
    batches.lines.add(
        new Line(lineNumber, hasForeignEtag(instance) ? instance.withEtag(Etag.ABSENT) : instance));
    batches.sizeBytes += sizeBytes;
    addedCount++;
  }

  private boolean hasForeignEtag(InstanceState instance) {
    String etag = instance.ifEtag();
    return etag != null
        && !etag.equals(Etag.ABSENT)
        && Etag.parse(etag).moduleTag()
            != Etag.computeModuleTag(routing.partitioner(), module.id());
  }

  /**
   * Sends the remaining states, and waits until each is in force or a conflict. Without a conflict
   * listener, it then throws {@link #createConflictError} if there was one.
   */
  public void finish() {
    batchesByPartition.keySet().forEach(this::sendBatch);
    batchesByPartition.values().forEach(batches -> awaitBatch(batches.lastCall));
    if (conflictCount > 0 && conflictListener == null) {
      throw createConflictError();
    }
  }

  /** Returns how many conflicts have been reported. */
  public long getConflictCount() {
    return conflictCount;
  }

  /**
   * Describes the conflicts of a finished import. Its code denies an effect only if it had none.
   */
  public PawlException createConflictError() {
    PawlException error =
        new PawlException(
            ErrorCode.GENERATION_MISMATCH,
            "%d states were not imported, because their instances do not match their etags; list those again, or pass --overwrite (overwrite=true over HTTP)"
                .formatted(conflictCount));
    return getImportedCount() == 0
        ? error
        : error.toUnknownOutcome("the other " + getImportedCount() + " states were imported");
  }

  /** Returns how many states are known to be in force. */
  public long getImportedCount() {
    return importedCount.get();
  }

  /** A batch's own error says that it had no effect, which is not true of the whole import. */
  private void awaitBatch(CompletableFuture<?> call) {
    try {
      Futures.await(call);
    } catch (PawlException e) {
      boolean mayHaveEffect = false;
      for (Batches batches : batchesByPartition.values()) {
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
    } finally {
      reportConflicts();
    }
  }

  private void reportConflicts() {
    for (Conflict conflict; (conflict = unreportedConflicts.poll()) != null; ) {
      conflictCount++;
      if (conflictListener != null) {
        conflictListener.accept(conflict);
      }
    }
  }

  private static boolean isIndefinite(Throwable error) {
    return !(error.getCause() instanceof PawlException cause)
        || Retries.isIndefinite(cause.getCode());
  }

  private void sendBatch(int partition) {
    Batches batches = requireNonNull(batchesByPartition.get(partition));
    if (batches.lines.isEmpty()) {
      return;
    }
    awaitBatch(batches.lastCall);
    List<Line> lines = List.copyOf(batches.lines);
    batches.lines.clear();
    batches.sizeBytes = 0;
    batches.lastCall = putLines(partition, lines, MAX_UNEXPLAINED_RETRY_COUNT);
  }

  /** A batch is atomic, so after a refusal it is sent again without its conflicts. */
  private CompletableFuture<@Nullable Void> putLines(
      int partition, List<Line> lines, int retryCount) {
    if (lines.isEmpty()) {
      return CompletableFuture.allOf();
    }
    List<InstanceState> states = lines.stream().map(Line::state).toList();
    PutInstances request = PutInstances.of(streamId, module, states);
    return client
        .call(partition, request)
        .thenRun(() -> importedCount.addAndGet(lines.size()))
        .exceptionallyCompose(
            error -> {
              if (retryCount == 0
                  || request.ifGeneration() == null
                  || !(error.getCause() instanceof PawlException cause)
                  || cause.getCode() != ErrorCode.GENERATION_MISMATCH) {
                return CompletableFuture.failedFuture(error);
              }
              return findConflicts(partition, states)
                  .thenCompose(
                      found ->
                          putLines(
                              partition,
                              removeConflicts(lines, found.indexes()),
                              found.indexes().isEmpty() ? retryCount - 1 : retryCount));
            });
  }

  private CompletableFuture<Conflicts> findConflicts(int partition, List<InstanceState> states) {
    List<InstanceState> conditions =
        states.stream()
            .map(state -> new InstanceState(state.key(), Bytes.EMPTY).withEtag(state.ifEtag()))
            .toList();
    return client.call(
        partition, new FindConflicts(streamId, module.name(), module.id(), conditions));
  }

  private List<Line> removeConflicts(List<Line> lines, List<Integer> indexes) {
    List<Line> remaining = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      Line line = lines.get(index);
      if (Collections.binarySearch(indexes, index) >= 0) {
        unreportedConflicts.add(new Conflict(line.number(), line.state().key()));
      } else {
        remaining.add(line);
      }
    }
    return remaining;
  }
}
