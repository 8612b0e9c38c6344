package dev.pawl.engine.instances;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.RequestQueue;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.frames.Etag;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and administrative writes of single instances. */
public final class InstanceRequests {
  /** What a request does with an instance that exists and is converted. */
  interface Action {
    void run(ActiveStream stream, ActiveModule module, Slice key, byte[] instance);
  }

  private final int partitionId;
  private final PartitionState state;
  private final RequestQueue requestQueue;
  private final StreamDirectory directory;
  private final Callbacks callbacks;

  public InstanceRequests(
      int partitionId,
      PartitionState state,
      RequestQueue requestQueue,
      StreamDirectory directory,
      Callbacks callbacks) {
    this.partitionId = partitionId;
    this.state = state;
    this.requestQueue = requestQueue;
    this.directory = directory;
    this.callbacks = callbacks;
  }

  public void getInstance(Call call, ActiveStream target, GetInstance request) {
    submit(
        call,
        target,
        request.module(),
        PartitionRequest.UNCHECKED,
        request.key(),
        /* isRead= */ !request.omitsState(),
        (stream, module, key, instance) -> {
          if (request.omitsState()) {
            call.replyAfterConfirmation(
                new Instance(
                    request.key(),
                    state.getPublishedGeneration(instance),
                    Instances.getModuleVersion(instance),
                    Bytes.EMPTY,
                    List.of()));
            return;
          }
          call.reserveReply(instance.length);
          call.replyAfterConfirmation(describe(key, instance));
        });
  }

  public void changeInstance(Call call, ActiveStream target, ChangeInstance request) {
    RecordType type =
        switch (request.change()) {
          case RESET -> RecordType.RESET;
          case DELETE -> RecordType.DELETE;
          case EVICT -> RecordType.EVICT;
        };
    submit(
        call,
        target,
        request.module(),
        request.moduleId(),
        request.key(),
        /* isRead= */ false,
        (stream, module, key, instance) -> {
          if (request.ifGeneration() != null) {
            checkGeneration(request.ifGeneration(), instance);
          }
          callbacks.change(type, stream, module, key, instance);
          call.replyAfterCommit(new Done());
        });
  }

  /** Returns whether an instance, which may be absent, meets {@link InstanceState#ifEtag}. */
  boolean matchesEtag(String condition, byte[] instance) {
    if (condition.equals(Etag.ABSENT)) {
      return !Instances.exists(instance);
    }
    Etag etag = Etag.parse(condition);
    return Instances.exists(instance)
        && isInLifetime(etag.generation(), instance)
        && etag.equals(computeEtag(instance, etag.generation()));
  }

  private boolean isInLifetime(long generation, byte[] instance) {
    return generation >= Instances.getFirstGeneration(instance)
        && generation <= state.getPublishedGeneration(instance)
        && !state.getLostPositions().contains(generation);
  }

  void checkGeneration(long expected, byte[] instance) {
    if (!isInLifetime(expected, instance)) {
      throw new PawlException(
          ErrorCode.GENERATION_MISMATCH,
          "the instance has generation "
              + state.getPublishedGeneration(instance)
              + ", and its lifetime does not include generation "
              + expected);
    }
  }

  /**
   * Runs {@code action} in the tenant's turn, or fails the call if there is no such instance. A
   * change shows no state, so it also takes an instance whose conversion a quota has paused.
   */
  private void submit(
      Call call,
      ActiveStream target,
      String moduleName,
      int moduleId,
      String keyText,
      boolean isRead,
      Action action) {
    Slice key = encodeKey(target, keyText);
    requestQueue.submit(
        call,
        target,
        stream -> {
          ActiveModule module = stream.getModule(moduleName, moduleId);
          Task.Progress progress =
              isRead
                  ? callbacks.prepareRead(stream, module, key)
                  : callbacks.prepare(stream, module, key);
          if (progress == Task.Progress.DONE) {
            byte[] instance = callbacks.getPrepared(module, key);
            requireExisting(instance, moduleName, isRead ? keyText : null);
            action.run(stream, module, key, instance);
          }
          return progress;
        });
  }

  /** A change passes no key, because its refusal is stored where no erasure would find it. */
  public static void requireExisting(byte[] instance, String moduleName, @Nullable String keyText) {
    if (!Instances.exists(instance)) {
      throw new PawlException(
          ErrorCode.NOT_FOUND,
          "module "
              + moduleName
              + " has no instance for "
              + (keyText == null ? "this key" : "key " + keyText));
    }
  }

  /** Returns the bytes of a key, or throws if this partition cannot have it. */
  public Slice encodeKey(ActiveStream target, String keyText) {
    Slice key = Slice.of(keyText.getBytes(UTF_8));
    if (key.getLength() > Limits.MAX_KEY_BYTES) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "the key has %d bytes, but the limit is %d"
              .formatted(key.getLength(), Limits.MAX_KEY_BYTES));
    } else if (directory.getPartition(target, key) != partitionId) {
      throw directory.describeMoved(target, partitionId).toException();
    }
    return key;
  }

  public Instance describe(Slice key, byte[] instance) {
    boolean hasEtags = directory.getDefinitions().isEnabled(ClusterFeature.INSTANCE_ETAGS);
    long generation = state.getPublishedGeneration(instance);
    return new Instance(
        key.decodeText(),
        generation,
        Instances.getModuleVersion(instance),
        Instances.viewState(instance, new Slice()).toByteArray(),
        Timers.toList(Instances.viewTimers(instance, new Slice())),
        hasEtags ? computeEtag(instance, generation).encode() : null);
  }

  private Etag computeEtag(byte[] instance, long generation) {
    return Etag.of(
        directory.getDefinitions().getPartitioner(),
        Instances.getModuleId(instance),
        generation,
        Instances.viewState(instance, new Slice()).toByteArray());
  }
}
