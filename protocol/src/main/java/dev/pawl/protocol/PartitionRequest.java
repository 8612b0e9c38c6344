package dev.pawl.protocol;

import static dev.pawl.protocol.Operation.Effect.CHANGE;
import static dev.pawl.protocol.Operation.Effect.IDEMPOTENT;
import static dev.pawl.protocol.Operation.Effect.NONE;
import static dev.pawl.protocol.Principal.Role.ADMIN;
import static dev.pawl.protocol.Principal.Role.CONSUME;
import static dev.pawl.protocol.Principal.Role.READ;
import static dev.pawl.protocol.Principal.Role.SEND;

import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.frames.Etag;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.InstanceQuery;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.values.PartitionLoss;
import dev.pawl.protocol.values.Removal;
import dev.pawl.protocol.values.SequenceGap;
import dev.pawl.protocol.values.StoredQuota;
import dev.pawl.protocol.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A request to the leader of one partition. Every reply passes the commit gate. */
public sealed interface PartitionRequest<R extends Record> extends Request<R> {
  /** The stream id that stands for every stream of every tenant. */
  int ALL_STREAMS = 0;

  /** The cursor that stands for a subscription's committed one, or else the oldest output. */
  long STORED_CURSOR = -1;

  /** The module id, subscription id or layout that sets no condition. */
  int UNCHECKED = 0;

  /**
   * Opens a named source, unless it has a higher epoch already. The mark's epoch tells which.
   * Repeating an open changes nothing.
   *
   * @param name present if the partition should keep it for {@link ListSources}
   */
  @Operation(roles = SEND, effect = IDEMPOTENT)
  record OpenSource(int streamId, long sourceId, long epoch, @Nullable String name)
      implements PartitionRequest<SourceMark> {}

  /**
   * A source's last applied message here, or {@link Sources#NO_SEQUENCE}.
   *
   * @param historyEpoch see {@link HistoryEpoch}
   * @param keepsGaps whether the partition takes {@link Sources#FIRST_OF_OPEN}
   * @param floor below it, the partition has forgotten which sequences were skipped
   */
  record SourceMark(
      long epoch,
      long sequence,
      int checksum,
      long historyEpoch,
      List<SourceFilter> filters,
      List<SequenceGap> gaps,
      boolean keepsGaps,
      long floor) {
    public SourceMark(
        long epoch, long sequence, int checksum, long historyEpoch, List<SourceFilter> filters) {
      this(epoch, sequence, checksum, historyEpoch, filters, List.of(), false, 0);
    }

    /** Returns the last applied message here, if there is one, and that of each filter. */
    public List<MarkedMessage> listMessages() {
      return Stream.concat(
              Stream.of(new MarkedMessage(sequence, checksum)),
              filters.stream()
                  .map(filter -> new MarkedMessage(filter.sequence(), filter.checksum())))
          .filter(message -> message.sequence() != Sources.NO_SEQUENCE)
          .toList();
    }
  }

  record MarkedMessage(long sequence, int checksum) {}

  /**
   * Like {@link OpenSource}, only where the source has a mark already: in one stream or, with
   * {@link #ALL_STREAMS}, in each that the token reaches. See {@link Sources#OPEN_ON_DEMAND}.
   *
   * @param isRetry whether the producer has stopped sending to the one stream {@code streamId}
   *     after a failure, so that its timers must wait as after a refusal
   */
  @Operation(roles = SEND, effect = IDEMPOTENT)
  record OpenMarks(int streamId, long sourceId, long epoch, @Nullable String name, boolean isRetry)
      implements PartitionRequest<OpenedMarks> {
    public OpenMarks(int streamId, long sourceId, long epoch, @Nullable String name) {
      this(streamId, sourceId, epoch, name, false);
    }
  }

  /**
   * The marks that were opened.
   *
   * @param highestEpoch the request's, unless a mark has a higher one
   * @param finishedStreamId a restored stream with a higher id is not covered
   * @param keepsGaps see {@link SourceMark}
   * @param overrideEpoch the part of {@code historyEpoch} that no restore changes, if it is known
   */
  record OpenedMarks(
      List<StreamMark> marks,
      long highestEpoch,
      long historyEpoch,
      int finishedStreamId,
      boolean keepsGaps,
      @Nullable Long overrideEpoch) {}

  record StreamMark(
      int streamId,
      long sequence,
      int checksum,
      List<SourceFilter> filters,
      List<SequenceGap> gaps,
      long floor) {}

  /** Lists the named sources with the lowest ids above {@code afterId}. */
  @Operation(roles = READ, effect = NONE)
  record ListSources(int streamId, long afterId) implements PartitionRequest<ListedSources> {
    public static final int PAGE_SIZE = 500;
  }

  record ListedSources(List<ListedSource> sources) {}

  record ListedSource(long sourceId, @Nullable String name, long sequence) {}

  /** Drops a source's mark if it has {@code epoch}, so a late copy spares a later producer's. */
  @Operation(roles = ADMIN, effect = IDEMPOTENT)
  record DeleteSource(int streamId, long sourceId, long epoch) implements PartitionRequest<Done> {}

  @Operation(roles = SEND, effect = NONE)
  record GetHistoryEpoch() implements PartitionRequest<HistoryEpoch> {}

  /**
   * A partition's history epoch and time.
   *
   * @param epoch rises with each override or restore, which may lose acknowledged messages
   * @param timeMillis the time that a callback would get, or 0 from build b222fc28
   */
  record HistoryEpoch(long epoch, long timeMillis) {}

  /**
   * Binds an idempotency key to the digest of one batch, for as long as an ephemeral source is
   * remembered. Fails with {@link ErrorCode#SOURCE_MISMATCH} if the key has another digest.
   *
   * @param keyId from {@link Sources#getEphemeralId(String)}
   */
  @Operation(roles = SEND, effect = IDEMPOTENT)
  record ClaimIdempotencyKey(int streamId, long keyId, long digest)
      implements PartitionRequest<Claim> {}

  /** {@code isRepeat} is whether the key was claimed before. A repeat does not renew the claim. */
  record Claim(boolean isRepeat) {}

  /** Reads the partition's committed elapsed time, from which {@link Sources} take their epochs. */
  @Operation(roles = SEND, effect = NONE)
  record GetSourceEpoch() implements PartitionRequest<SourceEpoch> {}

  record SourceEpoch(long elapsedMillis) {}

  /**
   * Reads an instance linearizably.
   *
   * @param omitsState whether the reply has no state and timers, and so needs no conversion that a
   *     quota has paused
   */
  @Operation(roles = READ, effect = NONE)
  record GetInstance(int streamId, String module, String key, boolean omitsState)
      implements PartitionRequest<Instance> {
    public GetInstance(int streamId, String module, String key) {
      this(streamId, module, key, false);
    }
  }

  /** {@code etag} is an {@link Etag}, or null without {@link ClusterFeature#INSTANCE_ETAGS}. */
  record Instance(
      String key,
      long generation,
      int moduleVersion,
      byte[] state,
      List<Timer> timers,
      @Nullable String etag) {
    public Instance(
        String key, long generation, int moduleVersion, byte[] state, List<Timer> timers) {
      this(key, generation, moduleVersion, state, timers, null);
    }
  }

  record Timer(int id, long deadlineMillis) {}

  /** Issues the id for one change. Every change to a partition has the result {@link Done}. */
  @Operation(roles = ADMIN, effect = NONE)
  record BeginPartitionChange() implements PartitionRequest<ChangeId> {}

  /** Lists a page of instances in key order. {@code pageToken} is empty for the first page. */
  @Operation(roles = READ, effect = NONE)
  record ListInstances(int streamId, String module, byte[] pageToken)
      implements PartitionRequest<InstancePage> {}

  /** {@code nextPageToken} is empty after the last page. */
  record InstancePage(List<Instance> instances, byte[] nextPageToken) {}

  /**
   * Like {@link ListInstances}, for those that match. With {@code isCountOnly}, it returns none.
   */
  @Operation(roles = READ, effect = NONE)
  record QueryInstances(
      int streamId, String module, InstanceQuery query, boolean isCountOnly, byte[] pageToken)
      implements PartitionRequest<QueryPage> {}

  /** {@code nextPageToken} is empty after the last page. Any page may have no instance. */
  record QueryPage(List<Instance> instances, InstanceQuery.Summary summary, byte[] nextPageToken) {}

  /**
   * Resets, deletes or evicts an instance.
   *
   * @param ifGeneration unless null, the request fails with {@link ErrorCode#GENERATION_MISMATCH}
   *     if the instance was created, reset, put, rebuilt or moved to another version after that
   *     generation
   * @param moduleId the id that {@code module} must have, or {@link #UNCHECKED}
   */
  @Operation(roles = ADMIN, effect = CHANGE)
  record ChangeInstance(
      int streamId,
      String module,
      String key,
      Change change,
      @Nullable Long ifGeneration,
      int moduleId)
      implements PartitionRequest<Done> {
    public ChangeInstance(
        int streamId, String module, String key, Change change, @Nullable Long ifGeneration) {
      this(streamId, module, key, change, ifGeneration, UNCHECKED);
    }
  }

  /**
   * Replaces the states of up to {@link #MAX_COUNT} instances, atomically, and creates those that
   * do not exist. Each starts a new lifetime on the version that its key runs, and keeps its
   * timers.
   *
   * @param ifGeneration as in {@link ChangeInstance}, for each of them
   * @param moduleId as in {@link ChangeInstance}
   * @param layout that of the states that name no version, or {@link #UNCHECKED} for the current
   *     one. With a condition, each state has the layout of its instance instead.
   * @param ifState unless null, it replaces {@code ifGeneration}. Pass 0 for that, which no
   *     instance has, so that a node of cluster version 2 refuses the request.
   */
  @Operation(roles = ADMIN, effect = CHANGE)
  record PutInstances(
      int streamId,
      String module,
      List<InstanceState> instances,
      @Nullable Long ifGeneration,
      int moduleId,
      int layout,
      @Nullable StateCondition ifState)
      implements PartitionRequest<Done> {
    public static final int MAX_COUNT = 256;

    /** Of all keys and states together. */
    public static final int MAX_BYTES = 1 << 20;

    public PutInstances(
        int streamId, String module, List<InstanceState> instances, @Nullable Long ifGeneration) {
      this(streamId, module, instances, ifGeneration, UNCHECKED, UNCHECKED, null);
    }

    /** If a state has an etag, a node that would ignore it gets a generation that it refuses. */
    public static PutInstances of(
        int streamId, ModuleDefinition module, List<InstanceState> states) {
      return new PutInstances(
          streamId,
          module.name(),
          states,
          states.stream().anyMatch(state -> state.ifEtag() != null) ? Long.valueOf(0) : null,
          module.id(),
          module.getCurrentVersion().layout(),
          null);
    }
  }

  /** Finds the states whose {@link InstanceState#ifEtag} fails now. Their bytes are not needed. */
  @Operation(roles = ADMIN, effect = NONE)
  record FindConflicts(int streamId, String module, int moduleId, List<InstanceState> instances)
      implements PartitionRequest<Conflicts> {}

  /** {@code indexes} refer to the request's instances, and ascend. */
  record Conflicts(List<Integer> indexes) {}

  /** What a client read: a generation, and the state's hash in lower-case hexadecimal. */
  record StateCondition(long generation, String sha256) {}

  /**
   * The new state of a key.
   *
   * @param moduleVersion a version whose layout the state has, or {@link #UNCHECKED}
   * @param ifEtag the {@link Etag} that the instance must have, {@link Etag#ABSENT}, or null. If
   *     any state of a request has one, the request's own conditions do not count.
   */
  record InstanceState(String key, byte[] state, int moduleVersion, @Nullable String ifEtag) {
    public InstanceState(String key, byte[] state) {
      this(key, state, UNCHECKED);
    }

    public InstanceState(String key, byte[] state, int moduleVersion) {
      this(key, state, moduleVersion, null);
    }

    public InstanceState withEtag(@Nullable String newEtag) {
      return new InstanceState(key, state, moduleVersion, newEtag);
    }

    /**
     * Throws {@link ErrorCode#GENERATION_MISMATCH} unless the key runs the state's layout. The
     * message omits the key, because a partition stores it where no erasure would find it.
     *
     * @param defaultLayout the state's, unless {@code moduleVersion} is a version of {@code module}
     */
    public void checkLayout(ModuleDefinition module, int defaultLayout) {
      Optional<ModuleDefinition.Version> named = module.findVersion(moduleVersion);
      int layout = named.map(ModuleDefinition.Version::layout).orElse(defaultLayout);
      ModuleDefinition.Version target = module.getVersion(module.getTargetVersion(key));
      if (moduleVersion != 0 && named.isEmpty() && target.declaresLayout()) {
        throw new PawlException(
            ErrorCode.GENERATION_MISMATCH,
            "a state has module_version %d, which module %s does not have, so its layout is unknown; if it has layout %d, remove the field"
                .formatted(moduleVersion, module.name(), target.layout()));
      } else if (layout != target.layout()) {
        throw new PawlException(
            ErrorCode.GENERATION_MISMATCH,
            "a state has layout %d, but its key runs version %d of module %s, which has layout %d; %s"
                .formatted(
                    layout,
                    target.number(),
                    module.name(),
                    target.layout(),
                    named.isPresent()
                        ? "convert the state, and change its module_version"
                        : "if the state has that layout, import it with that module_version"));
      }
    }

    /** Returns the size of the key and the state, or throws if either is past its limit. */
    public int checkSize() {
      int keyBytes = Utf8.encode(key, "the key").length;
      if (keyBytes > Limits.MAX_KEY_BYTES || state.length > Limits.MAX_STATE_BYTES) {
        throw new PawlException(
            ErrorCode.TOO_LARGE,
            "the key has %d bytes and the state %d, but the limits are %d and %d"
                .formatted(keyBytes, state.length, Limits.MAX_KEY_BYTES, Limits.MAX_STATE_BYTES));
      }
      return keyBytes + state.length;
    }
  }

  /**
   * Runs the retained inputs of instances through their module's current version, and replaces each
   * one's state and timers with the result. The first request has an empty {@code pageToken} and no
   * effect. Each later one advances the rebuild for a short time, so its page may be empty.
   *
   * @param key null for every instance of the partition
   * @param moduleId as in {@link ChangeInstance}
   * @param sinceMillis the time from whose state the rebuild starts, or 0 for the last creation,
   *     reset or put. With a time, a null {@code key} stands for those that have had a callback
   *     since.
   * @param reportsDeadLetters whether the client reads {@link Rebuilt#removedDeadLetterCount}. One
   *     of release 0.3.0 does not, so it gets a refusal for an instance that would lose any.
   */
  @Operation(roles = ADMIN, effect = IDEMPOTENT)
  record RebuildInstances(
      int streamId,
      String module,
      @Nullable String key,
      boolean isDryRun,
      byte[] pageToken,
      int moduleId,
      RebuildConfig config,
      long sinceMillis,
      boolean isHistoryCheck,
      boolean reportsDeadLetters)
      implements PartitionRequest<RebuildPage> {
    public RebuildInstances(
        int streamId,
        String module,
        @Nullable String key,
        boolean isDryRun,
        byte[] pageToken,
        int moduleId,
        RebuildConfig config) {
      this(streamId, module, key, isDryRun, pageToken, moduleId, config, 0);
    }

    public RebuildInstances(
        int streamId,
        String module,
        @Nullable String key,
        boolean isDryRun,
        byte[] pageToken,
        int moduleId,
        RebuildConfig config,
        long sinceMillis) {
      this(streamId, module, key, isDryRun, pageToken, moduleId, config, sinceMillis, false, true);
    }

    public RebuildInstances(int streamId, String module, @Nullable String key, boolean isDryRun) {
      this(streamId, module, key, isDryRun, Bytes.EMPTY, UNCHECKED, RebuildConfig.UNSPECIFIED);
    }

    public RebuildInstances withConfig(RebuildConfig newConfig) {
      return new RebuildInstances(
          streamId,
          module,
          key,
          isDryRun,
          pageToken,
          moduleId,
          newConfig,
          sinceMillis,
          isHistoryCheck,
          reportsDeadLetters);
    }

    public RebuildInstances withSinceMillis(long newSinceMillis) {
      return new RebuildInstances(
          streamId,
          module,
          key,
          isDryRun,
          pageToken,
          moduleId,
          config,
          newSinceMillis,
          isHistoryCheck,
          reportsDeadLetters);
    }

    public RebuildInstances withPageToken(byte[] newPageToken) {
      return new RebuildInstances(
          streamId,
          module,
          key,
          isDryRun,
          newPageToken,
          moduleId,
          config,
          sinceMillis,
          isHistoryCheck,
          reportsDeadLetters);
    }

    /**
     * Returns a request that only fails if the history does not reach {@code sinceMillis}. Release
     * 0.3.0 answers it with a whole dry run.
     */
    public RebuildInstances createHistoryCheck() {
      return new RebuildInstances(
          streamId, module, null, true, Bytes.EMPTY, moduleId, config, sinceMillis, true, true);
    }
  }

  /**
   * The configuration with which a rebuild runs an input that ran with another than the current.
   */
  enum RebuildConfig {
    /** The instance is refused with {@link ErrorCode#CONFIRMATION_REQUIRED}. */
    UNSPECIFIED,
    RECORDED,
    CURRENT;

    /** Parses a user's choice, which is null if there is none. */
    public static Optional<RebuildConfig> parse(@Nullable String name) {
      return name == null
          ? Optional.of(UNSPECIFIED)
          : Stream.of(RECORDED, CURRENT).filter(it -> it.name().equalsIgnoreCase(name)).findAny();
    }

    /** Returns the refusal of {@link #RECORDED} by a cluster in which a node would ignore it. */
    public static PawlException createUnsupportedError() {
      return new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "a rebuild with the recorded configurations needs cluster version 4; finish the upgrade of every node");
    }
  }

  /**
   * {@code nextPageToken} is empty after the last page.
   *
   * @param config the request's, which a node before release 0.3.0 neither reads nor returns
   * @param sinceMillis likewise
   */
  record RebuildPage(
      List<RebuildResult> results, byte[] nextPageToken, RebuildConfig config, long sinceMillis) {
    public RebuildPage(List<RebuildResult> results, byte[] nextPageToken) {
      this(results, nextPageToken, RebuildConfig.UNSPECIFIED, 0);
    }
  }

  /** What a rebuild did with one instance. */
  sealed interface RebuildResult {}

  /**
   * An instance just before and just after its rebuild. In a dry run, both have one generation.
   *
   * @param inputCount the messages and timers that ran again
   * @param skippedCount the dead letters on which this version traps too, and timers that were not
   *     due with it
   * @param wasChangedEarlier whether an earlier leader changed it in this rebuild, and could not
   *     answer. {@code before} is then the instance before the repetition.
   * @param removedDeadLetterCount the dead letters that the rebuild has removed, or would, because
   *     its result includes their inputs
   */
  record Rebuilt(
      Instance before,
      Instance after,
      long inputCount,
      long skippedCount,
      boolean wasChangedEarlier,
      long removedDeadLetterCount)
      implements RebuildResult {
    public Rebuilt(Instance before, Instance after, long inputCount, long skippedCount) {
      this(before, after, inputCount, skippedCount, false, 0);
    }

    /** Returns whether the rebuild has changed the state or the timers. */
    public boolean isChanged() {
      return wasChangedEarlier
          || !Arrays.equals(before.state(), after.state())
          || !Set.copyOf(before.timers()).equals(Set.copyOf(after.timers()));
    }
  }

  /** An instance that was left as it was, unless the code is {@link ErrorCode#OUTCOME_UNKNOWN}. */
  record NotRebuilt(String key, Failure failure) implements RebuildResult {
    /** Returns whether the instance was reset, deleted or replaced during the rebuild. */
    public boolean isAborted() {
      return failure.code() == ErrorCode.GENERATION_MISMATCH;
    }
  }

  /**
   * Runs code that is not deployed over a module's inputs, from each instance's state at {@code
   * sinceMillis} until the first request, and compares its outputs with the recorded ones. Each
   * request advances the backtest for a short time, so its page may be empty.
   *
   * @param codeId random. A node keeps the code under it for as long as requests name it.
   * @param code null unless the last page {@link BacktestPage#needsCode}
   * @param pageToken empty for the first page
   */
  @Operation(roles = ADMIN, effect = NONE)
  record BacktestModule(
      int streamId,
      String module,
      int moduleId,
      long sinceMillis,
      long codeId,
      @Nullable CandidateCode code,
      byte[] pageToken)
      implements PartitionRequest<BacktestPage> {
    /** Returns the refusal of a start time by a cluster with a node of an earlier release. */
    public static PawlException createUnsupportedError() {
      return new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "a backtest, or a rebuild from a time, needs cluster version 4; finish the upgrade of every node");
    }

    /** Returns the request that follows {@code page}. */
    public BacktestModule createNext(BacktestPage page, CandidateCode candidate) {
      return new BacktestModule(
          streamId,
          module,
          moduleId,
          sinceMillis,
          codeId,
          page.needsCode() ? candidate : null,
          page.nextPageToken());
    }
  }

  /** What a backtest runs. */
  record CandidateCode(byte[] binary, byte[] config) {
    /** Throws if a deploy would refuse either as too large. */
    public void checkSizes() {
      if (binary.length > Limits.MAX_MODULE_BYTES || config.length > Limits.MAX_CONFIG_BYTES) {
        throw new PawlException(
            ErrorCode.TOO_LARGE,
            "the module has %d bytes and its configuration %d, but the limits are %d and %d"
                .formatted(
                    binary.length,
                    config.length,
                    Limits.MAX_MODULE_BYTES,
                    Limits.MAX_CONFIG_BYTES));
      }
    }
  }

  /**
   * {@code nextPageToken} is empty after the last page.
   *
   * @param findings by key, and then in the order of their callbacks
   * @param counts what this page adds to the backtest's
   */
  record BacktestPage(
      List<BacktestFinding> findings,
      BacktestCounts counts,
      boolean needsCode,
      byte[] nextPageToken) {}

  /** What a backtest reports about one instance. */
  sealed interface BacktestFinding {
    int OVERHEAD_BYTES = 128;

    String key();

    /** Estimates its memory, and its size in a reply. */
    int getSizeBytes();
  }

  /**
   * An output or forwarded message that only the tested code, or only the recorded callback, has.
   *
   * @param callback {@code message}, {@code timer} or {@code upgrade}
   * @param destination null for an output
   */
  record OutputDifference(
      String key,
      long timeMillis,
      String callback,
      boolean isAdded,
      byte[] payload,
      @Nullable Destination destination)
      implements BacktestFinding {
    @Override
    public int getSizeBytes() {
      return BacktestFinding.OVERHEAD_BYTES
          + payload.length
          + 3 * (key.length() + (destination == null ? 0 : destination.key().length()));
    }
  }

  /** Where a forwarded message goes. {@code stream} is empty if that has been removed. */
  record Destination(String stream, String key) {}

  /** A callback in which the tested code traps, although no recorded callback did there. */
  record NewTrap(String key, long timeMillis, String callback, byte[] input, String reason)
      implements BacktestFinding {
    @Override
    public int getSizeBytes() {
      return BacktestFinding.OVERHEAD_BYTES + input.length + 3 * (key.length() + reason.length());
    }
  }

  /** An instance that was not tested to the end. The findings before this one are valid. */
  record SkippedInstance(String key, Failure failure) implements BacktestFinding {
    @Override
    public int getSizeBytes() {
      return BacktestFinding.OVERHEAD_BYTES + 3 * (key.length() + failure.message().length());
    }
  }

  /**
   * The totals of a backtest, or of a part of one. Outputs include forwarded messages, and a
   * changed one counts as added and as removed.
   *
   * @param instanceCount those that were tested to the end, which excludes the skipped ones
   * @param inputCount the recorded callbacks
   * @param trapCount the callbacks in which the tested code traps, as it may where a recorded one
   *     did
   * @param maxFuel that of the costliest callback
   */
  record BacktestCounts(
      long instanceCount,
      long skippedInstanceCount,
      long inputCount,
      long unchangedOutputCount,
      long addedOutputCount,
      long removedOutputCount,
      long trapCount,
      long recordedTrapCount,
      long totalFuel,
      long maxFuel) {
    public static final BacktestCounts ZERO = new BacktestCounts(0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

    public BacktestCounts add(BacktestCounts other) {
      return new BacktestCounts(
          instanceCount + other.instanceCount,
          skippedInstanceCount + other.skippedInstanceCount,
          inputCount + other.inputCount,
          unchangedOutputCount + other.unchangedOutputCount,
          addedOutputCount + other.addedOutputCount,
          removedOutputCount + other.removedOutputCount,
          trapCount + other.trapCount,
          recordedTrapCount + other.recordedTrapCount,
          totalFuel + other.totalFuel,
          Math.max(maxFuel, other.maxFuel));
    }
  }

  /** Evicts a page of a module's instances. {@code pageToken} is empty for the first page. */
  @Operation(roles = ADMIN, effect = IDEMPOTENT)
  record EvictInstances(int streamId, String module, byte[] pageToken, int moduleId)
      implements PartitionRequest<EvictionPage> {
    public EvictInstances(int streamId, String module, byte[] pageToken) {
      this(streamId, module, pageToken, UNCHECKED);
    }
  }

  /** {@code nextPageToken} is empty after the last page. */
  record EvictionPage(int evictedCount, byte[] nextPageToken) {}

  /** An administrative write. A reset leaves an empty instance; a delete leaves none. */
  enum Change {
    RESET,
    DELETE,
    EVICT
  }

  /**
   * Executes an instance's retained history again, and compares it with what was recorded.
   *
   * @param replayId random. Each request with that id advances the replay for a short time, until
   *     its result is no longer {@link Replay#isUnfinished}. With 0, one request runs all of it.
   * @param isVerbose whether each step has its {@link StepDetails}
   * @param outputSequence unless 0, {@code key} is ignored, and the only step is the callback that
   *     made the partition's output or dead letter with this sequence
   */
  @Operation(roles = READ, effect = NONE)
  record ReplayInstance(
      int streamId,
      String module,
      String key,
      long replayId,
      boolean isVerbose,
      long outputSequence)
      implements PartitionRequest<Replay> {
    public ReplayInstance(int streamId, String module, String key, long replayId) {
      this(streamId, module, key, replayId, false, 0);
    }

    public ReplayInstance(int streamId, String module, String key) {
      this(streamId, module, key, 0);
    }
  }

  /**
   * The result of a replay.
   *
   * @param isFromCreation whether history reaches the instance's creation or last reset
   * @param steps the last of the {@code stepCount} steps, as many as fit in a reply
   * @param isMatch whether every step, and the final state, equals the recorded one
   * @param skippedCount the retained callbacks before the first step. They were not replayed,
   *     because no reachable replica has the inputs of the last of them
   * @param isUnfinished whether the request must be repeated. No other field has a meaning then.
   * @param origin null unless the request names an output. {@code storedState} is then the recorded
   *     result of its callback.
   */
  record Replay(
      boolean isFromCreation,
      long stepCount,
      List<ReplayStep> steps,
      byte[] replayedState,
      byte[] storedState,
      boolean isMatch,
      long skippedCount,
      boolean isUnfinished,
      @Nullable StepOrigin origin) {
    public Replay(
        boolean isFromCreation,
        long stepCount,
        List<ReplayStep> steps,
        byte[] replayedState,
        byte[] storedState,
        boolean isMatch,
        long skippedCount,
        boolean isUnfinished) {
      this(
          isFromCreation,
          stepCount,
          steps,
          replayedState,
          storedState,
          isMatch,
          skippedCount,
          isUnfinished,
          null);
    }
  }

  /** The instance on which the callback of an output ran. */
  record StepOrigin(String key, byte[] previousState) {}

  /** {@code callback} is {@code message}, {@code timer} or {@code upgrade}. */
  record ReplayStep(
      String callback,
      int argument,
      long timeMillis,
      int moduleVersion,
      byte[] input,
      int stateSize,
      int outputCount,
      @Nullable String trap,
      boolean isMatch,
      @Nullable StepDetails details) {
    public ReplayStep(
        String callback,
        int argument,
        long timeMillis,
        int moduleVersion,
        byte[] input,
        int stateSize,
        int outputCount,
        @Nullable String trap,
        boolean isMatch) {
      this(
          callback,
          argument,
          timeMillis,
          moduleVersion,
          input,
          stateSize,
          outputCount,
          trap,
          isMatch,
          null);
    }
  }

  /** What a replayed callback has left, emitted or forwarded, and last logged. */
  record StepDetails(
      byte[] state, List<Timer> timers, List<StepOutput> outputs, List<String> logLines) {}

  /** {@code destination} is null unless it is a forwarded message. */
  record StepOutput(byte[] payload, @Nullable Destination destination) {}

  /**
   * Reads outputs in order.
   *
   * @param subscription whose cursor {@link #STORED_CURSOR} stands for, or null
   * @param cursor the sequence of the last output seen, 0 before the first, or {@link
   *     #STORED_CURSOR}
   * @param waitMillis how long to wait if there is none; with 0, or from the stored cursor, the
   *     read does not wait and is linearizable
   * @param checkedPosition from the page that gave the cursor, or 0. Streams are trimmed one by
   *     one, so a reader of all streams may start before outputs that are gone. Those that were
   *     dropped up to this position of the partition do not make the cursor expire.
   * @param subscriptionId the id that {@code subscription} must have, or {@link #UNCHECKED}
   */
  @Operation(roles = READ, effect = NONE)
  record ReadOutputs(
      int streamId,
      @Nullable String subscription,
      long cursor,
      int waitMillis,
      long checkedPosition,
      int subscriptionId)
      implements PartitionRequest<OutputPage> {
    public ReadOutputs(
        int streamId,
        @Nullable String subscription,
        long cursor,
        int waitMillis,
        long checkedPosition) {
      this(streamId, subscription, cursor, waitMillis, checkedPosition, UNCHECKED);
    }

    public ReadOutputs(int streamId, @Nullable String subscription, long cursor, int waitMillis) {
      this(streamId, subscription, cursor, waitMillis, 0);
    }
  }

  /**
   * Outputs, and the cursor for the next read.
   *
   * @param lastSequence the partition's newest output; all are read once the cursor reaches it
   * @param startCursor the request's cursor, or what {@link #STORED_CURSOR} stood for
   * @param checkedPosition to pass with any cursor from {@code startCursor} to {@code nextCursor}
   * @param subscriptionId that of the request's subscription, or {@link #UNCHECKED}
   * @param partitionCount the cluster's, from which a reader of all streams learns of added
   *     partitions; 0 if it is not known
   */
  record OutputPage(
      List<Output> outputs,
      long nextCursor,
      long lastSequence,
      long startCursor,
      long checkedPosition,
      int subscriptionId,
      int partitionCount) {
    public OutputPage(
        List<Output> outputs,
        long nextCursor,
        long lastSequence,
        long startCursor,
        long checkedPosition,
        int subscriptionId) {
      this(outputs, nextCursor, lastSequence, startCursor, checkedPosition, subscriptionId, 0);
    }
  }

  /**
   * Waits up to {@code waitMillis} for an output after {@code cursor}, and tells which streams have
   * one. With {@link #STORED_CURSOR}, it returns the cursor of the newest output at once.
   *
   * @param checkedReads with {@link #STORED_CURSOR}, reads of single streams to answer if they
   *     would find no output, so that idle readers share one call
   */
  @Operation(roles = READ, isClusterWide = true, effect = NONE)
  record WatchOutputs(long cursor, int waitMillis, List<ReadOutputs> checkedReads)
      implements PartitionRequest<OutputActivity> {
    public static final int MAX_CHECKED_READS = 256;

    public WatchOutputs(long cursor, int waitMillis) {
      this(cursor, waitMillis, List.of());
    }
  }

  /**
   * With {@code coversAllStreams}, any stream may have outputs up to {@code nextCursor}.
   *
   * @param idleReads ascending. A checked read that is absent must be sent by itself.
   */
  record OutputActivity(
      List<Integer> streamIds,
      boolean coversAllStreams,
      long nextCursor,
      List<IdleRead> idleReads) {
    public OutputActivity(List<Integer> streamIds, boolean coversAllStreams, long nextCursor) {
      this(streamIds, coversAllStreams, nextCursor, List.of());
    }
  }

  /** The fields of the empty {@link OutputPage} of the checked read with this index. */
  record IdleRead(int index, long startCursor, long checkedPosition, int subscriptionId) {}

  /**
   * Measures a page of the outputs that a subscription has not committed.
   *
   * @param cursor from the previous page, or {@link #STORED_CURSOR} for the first
   */
  @Operation(roles = READ, effect = NONE)
  record MeasureLag(int streamId, String subscription, long cursor)
      implements PartitionRequest<LagPage> {}

  /** The cursors are those of an {@link OutputPage}. */
  record LagPage(
      int outputCount, long sizeBytes, long oldestAgeMillis, long nextCursor, long lastSequence) {}

  /** Measures the outputs that no other subscription retains, so that a deletion discards them. */
  @Operation(roles = READ, effect = NONE)
  record GetSoleBacklog(int streamId, String subscription)
      implements PartitionRequest<SoleBacklog> {}

  record SoleBacklog(long sizeBytes) {}

  /**
   * Finds what a removal would discard, for the catalog's leader.
   *
   * @param streamId a stream, or {@link #ALL_STREAMS}
   * @param subscriptionId a subscription of that scope, or {@link #UNCHECKED} for any
   * @param tenantId limits the scope to one tenant, unless it is {@link Principal#ALL_TENANTS}
   * @param selectsDefault selects each stream's {@code default} instead of {@code subscriptionId}
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = NONE)
  record FindUndelivered(int streamId, int subscriptionId, int tenantId, boolean selectsDefault)
      implements PartitionRequest<Undelivered> {
    public FindUndelivered(int streamId, int subscriptionId) {
      this(streamId, subscriptionId, Principal.ALL_TENANTS, false);
    }
  }

  /**
   * What one partition has yet to deliver.
   *
   * @param unreadStreamIds the streams with outputs that the subscription has not committed
   * @param forwardedCount the messages between a stream in scope and another stream
   * @param passedOutputs for some of {@code unreadStreamIds}
   */
  record Undelivered(
      List<Integer> unreadStreamIds,
      long forwardedCount,
      long deadLetterCount,
      List<PassedOutputs> passedOutputs) {}

  /** The subscriptions that have committed an output of a stream that the selected one has not. */
  record PassedOutputs(int streamId, List<Integer> subscriptionIds) {}

  /** Declares that a subscription has processed all outputs up to {@code cursor}. */
  @Operation(roles = CONSUME, effect = IDEMPOTENT)
  record CommitCursor(int streamId, String subscription, long cursor, int subscriptionId)
      implements PartitionRequest<Done> {
    public CommitCursor(int streamId, String subscription, long cursor) {
      this(streamId, subscription, cursor, UNCHECKED);
    }
  }

  /** Lists the dead letters that follow the sequence {@code cursor}; the last page is empty. */
  @Operation(roles = READ, effect = NONE)
  record ListDeadLetters(int streamId, long cursor) implements PartitionRequest<DeadLetters> {}

  record DeadLetters(List<DeadLetter> deadLetters) {}

  /**
   * Removes a dead letter and, unless {@code isDiscarded}, runs its callback again on its module,
   * atomically. If that traps too, there is a new dead letter, and the request fails with {@link
   * ErrorCode#CALLBACK_TRAPPED}.
   */
  @Operation(roles = ADMIN, effect = CHANGE)
  record ResubmitDeadLetter(int streamId, long sequence, boolean isDiscarded)
      implements PartitionRequest<Done> {}

  /** Changes nothing. Its remembered result shows that a change of many steps has completed. */
  @Operation(roles = ADMIN, effect = CHANGE)
  record RecordCompletion(int streamId) implements PartitionRequest<Done> {}

  /**
   * Erases what this partition has of a key: its instances, outputs, dead letters and log lines,
   * and the messages from and to it that wait in an outbox.
   */
  @Operation(roles = ADMIN, effect = CHANGE)
  record EraseKey(int streamId, String key) implements PartitionRequest<Done> {
    /** Returns the key's bytes, or throws if it is past its limit. */
    public byte[] encodeKey() {
      byte[] bytes = Utf8.encode(key, "the key");
      if (bytes.length > Limits.MAX_KEY_BYTES) {
        throw new PawlException(
            ErrorCode.TOO_LARGE,
            "the key has %d bytes, but the limit is %d"
                .formatted(bytes.length, Limits.MAX_KEY_BYTES));
      }
      return bytes;
    }
  }

  /** Counts the messages that wait in this partition's outboxes for one stream and partition. */
  @Operation(roles = ADMIN, effect = NONE)
  record CountForwarded(int streamId, int partition) implements PartitionRequest<ForwardedCount> {}

  record ForwardedCount(long messageCount) {}

  /** Reads the recent guest log lines that this leader holds in memory. */
  @Operation(roles = READ, effect = NONE)
  record ReadLogs(int streamId) implements PartitionRequest<LogLines> {}

  record LogLines(List<LogLine> lines) {}

  record LogLine(long timeMillis, String module, String key, String text) {}

  /** Fails with {@link ErrorCode#NOT_FOUND} if the stream's removal is in force here. */
  @Operation(
      roles = {SEND, READ},
      effect = NONE)
  record CheckStream(int streamId) implements PartitionRequest<CheckedStream> {}

  /** {@code definition} has every deploy that has succeeded. It is null from release 0.2.0. */
  record CheckedStream(@Nullable StreamDefinition definition) {}

  /** Reports what one stream, or each of {@link #ALL_STREAMS}, holds in this partition. */
  @Operation(roles = READ, effect = NONE)
  record GetUsage(int streamId) implements PartitionRequest<Usage> {}

  record Usage(List<StreamUsage> streams) {}

  /**
   * Reads the totals of one tenant's streams, or of {@link Principal#ALL_TENANTS}, removed streams
   * included.
   *
   * @param includesHistory asks for {@link Totals#historyStarts}, which takes a read of the disk
   */
  @Operation(roles = READ, effect = NONE)
  record GetTotals(int tenantId, boolean includesHistory) implements PartitionRequest<Totals> {}

  record Totals(List<StreamTotals> streams, List<HistoryStart> historyStarts) {}

  /** Of a stream whose history before {@code startMillis} may have expired. */
  record HistoryStart(int streamId, long startMillis) {}

  /**
   * Searches for traces of the positions that {@link Definitions#getLosses} lists as unchecked. The
   * partition first logs the catalog's {@code revision}, so that it gets no more such traces.
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record CheckLosses(long revision) implements PartitionRequest<LossReport> {}

  /**
   * The reply to {@link CheckLosses}.
   *
   * @param lostPositions the partition's own, since the history epoch that the catalog has for it
   * @param pipelines all that it knows, if a loss is unchecked
   * @param brokenPipelines those with a message whose sending or application another partition
   *     lost, or with a stream that the catalog lost
   * @param removals those that an unchecked loss of the catalog may have undone
   */
  record LossReport(
      long historyEpoch,
      List<PartitionLoss.Range> lostPositions,
      List<Pipeline> pipelines,
      List<Pipeline> brokenPipelines,
      List<Removal> removals) {}

  record Pipeline(int sendingStreamId, int destinationStreamId) {}

  /** Every applied message counts once, and every logged callback's fuel. */
  record StreamTotals(int tenantId, int streamId, long appliedMessageCount, long fuelUsed) {
    public StreamTotals add(StreamTotals other) {
      return new StreamTotals(
          tenantId,
          streamId,
          appliedMessageCount + other.appliedMessageCount,
          fuelUsed + other.fuelUsed);
    }
  }

  /**
   * {@code failedUpgradeCount} instances are left on an old version, because {@code on_upgrade}
   * trapped or a rollback withdrew their layout.
   */
  record StreamUsage(
      int streamId,
      long instanceCount,
      long stateBytes,
      long timerCount,
      long backlogBytes,
      long deadLetterCount,
      long failedUpgradeCount,
      long deadLetterBytes) {
    public StreamUsage(
        int streamId,
        long instanceCount,
        long stateBytes,
        long timerCount,
        long backlogBytes,
        long deadLetterCount,
        long failedUpgradeCount) {
      this(
          streamId,
          instanceCount,
          stateBytes,
          timerCount,
          backlogBytes,
          deadLetterCount,
          failedUpgradeCount,
          0);
    }
  }

  /**
   * One round of the lending of quotas, for the catalog's leader.
   *
   * @param round one more than the round before it, whose sums are {@code totals}
   * @param keys the quotas whose use the partition is to report
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record ExchangeQuotaUse(long round, List<QuotaUse> totals, List<QuotaKey> keys)
      implements PartitionRequest<QuotaReport> {
    public static final int MAX_KEY_COUNT = 64;
  }

  record QuotaKey(int tenantId, StoredQuota quota) {}

  /** What is unused of a quota is divided in proportion to {@code weight}. */
  record QuotaUse(QuotaKey key, long amount, long weight) {
    public QuotaUse add(QuotaUse other) {
      return new QuotaUse(key, amount + other.amount, weight + other.weight);
    }
  }

  /**
   * One partition's part of a round.
   *
   * @param uses omits the quotas of which it uses nothing
   * @param requestedKeys the quotas that it needs in a later round
   * @param isUrgent whether work waits for one of them
   */
  record QuotaReport(List<QuotaUse> uses, List<QuotaKey> requestedKeys, boolean isUrgent) {}

  /** Reports on the versions of some modules. It omits those that the token does not reach. */
  @Operation(roles = READ, effect = NONE)
  record GetModuleUsage(List<ModuleId> modules) implements PartitionRequest<ModuleUsages> {
    public static final int MAX_COUNT = 128;
  }

  record ModuleId(int streamId, int moduleId) {}

  record ModuleUsages(List<ModuleUsage> modules) {}

  /**
   * One module in one partition.
   *
   * @param rolloutCounts of the last rollout that has had a callback here
   * @param areDeadLettersExcessive whether the partition refuses the messages of that rollout's new
   *     version, so that its dead letters leave room for the tenant's other keys
   */
  record ModuleUsage(
      int moduleId,
      List<VersionUsage> versions,
      RolloutCounts rolloutCounts,
      boolean areDeadLettersExcessive) {}

  /**
   * The instances on one version.
   *
   * @param leftBehindCount those that count toward {@link StreamUsage#failedUpgradeCount}
   */
  record VersionUsage(int version, long instanceCount, int layout, long leftBehindCount) {
    /** The {@code layout} of a version that an accepted loss has removed without a trace. */
    public static final int UNKNOWN_LAYOUT = 0;
  }

  /**
   * Converts a page of a module's instances, as a read of each would. {@code pageToken} is empty
   * for the first page.
   */
  @Operation(roles = ADMIN, effect = IDEMPOTENT)
  record MigrateInstances(int streamId, String module, byte[] pageToken, int moduleId)
      implements PartitionRequest<MigrationPage> {}

  /** {@code nextPageToken} is empty after the last page. */
  record MigrationPage(MigrationCounts counts, byte[] nextPageToken) {}

  /**
   * What a migration did.
   *
   * @param convertedCount the instances whose layout it changed
   * @param failedCount those on which {@code on_upgrade} has trapped, now or earlier
   * @param leftBehindCount those whose layout the version that their key runs does not accept
   */
  record MigrationCounts(long convertedCount, long failedCount, long leftBehindCount) {
    public static final MigrationCounts ZERO = new MigrationCounts(0, 0, 0);

    public MigrationCounts add(MigrationCounts other) {
      return new MigrationCounts(
          convertedCount + other.convertedCount,
          failedCount + other.failedCount,
          leftBehindCount + other.leftBehindCount);
    }
  }

  /**
   * Moves a page of idle instances off the versions before {@code firstKept}, for the catalog's
   * leader. Each passes to the last version of its layout. None is converted, so that a rollback
   * still finds it unchanged.
   *
   * @param currentVersion the module's, or else the request fails
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record RetireVersions(
      int streamId, int moduleId, int currentVersion, int firstKept, byte[] pageToken)
      implements PartitionRequest<VersionsInUse> {}

  /** The versions that instances are on. {@code nextPageToken} is empty after the last page. */
  record VersionsInUse(List<Integer> numbers, byte[] nextPageToken) {}

  /**
   * A backup's first step: the outboxes neither deliver nor remove a message, for at most 30
   * seconds. The later steps fail with {@link ErrorCode#NOT_FOUND} if the backup must start again.
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record PauseForwarding(long backupId) implements PartitionRequest<Pause> {}

  /** {@code startIndex} is the partition's last entry before the pause. */
  record Pause(long startIndex) {}

  /**
   * Keeps a snapshot of a new flush. Every partition must have paused.
   *
   * @param pause the answered one; a late copy of its request may have begun another at a new
   *     leader
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record TakeCut(long backupId, Pause pause) implements PartitionRequest<CutHolder> {}

  /**
   * Where a cut is held.
   *
   * @param unusedEpoch a history epoch above the cut's generations and output ids
   * @param version null from a node before release 0.3.0
   * @param pausePosition the partition's position at its pause, which precedes every partition's
   *     cut; 0 from a node before release 0.4.0
   */
  record CutHolder(
      int nodeId,
      long unusedEpoch,
      long recordedMillis,
      @Nullable CutVersion version,
      long pausePosition) {
    public CutHolder(int nodeId, long unusedEpoch, long recordedMillis) {
      this(nodeId, unusedEpoch, recordedMillis, null, 0);
    }
  }

  /** Two cuts of one partition that have the same version have the same items. */
  record CutVersion(long historyEpoch, long appliedIndex, long definitionsRevision) {}

  /** Confirms that the pause has lasted, and ends it. Every partition must have taken its cut. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record ResumeForwarding(long backupId) implements PartitionRequest<Done> {}

  /** Reads from the {@link CutHolder}. {@code pageToken} is empty for the first page. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = NONE)
  record ReadCut(long backupId, byte[] pageToken) implements PartitionRequest<BackupPage> {}

  /** See {@code BackupItems.encodeAll}. {@code nextPageToken} is empty after the last page. */
  record BackupPage(byte[] items, byte[] nextPageToken) {}

  /** Has the {@link CutHolder} keep the cut for another minute, or release it. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record HoldCut(long backupId, boolean isNeeded) implements PartitionRequest<Done> {}

  /**
   * Makes generations and output ids skip to the history epoch of the present time, and at least to
   * {@code minEpoch}. So a restore reuses none that its original has issued, even after the backup.
   * The time of callbacks skips to at least {@code minTimeMillis}.
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record SkipCounters(long minEpoch, long minTimeMillis)
      implements PartitionRequest<UnusedSequences> {}

  /** Sequences that no output of the partition has had; none from a node before release 0.4.0. */
  record UnusedSequences(List<PartitionLoss.Range> ranges) {}

  /** Adds items to streams that are being restored, atomically. They have this cluster's ids. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE)
  record RestoreItems(List<BackupItem> items) implements PartitionRequest<Done> {
    public static final int MAX_COUNT = 512;
  }

  /**
   * The prepare phase of a catalog change, for operators only: once it is answered, this and every
   * later leader of the partition works with {@link Definitions} of at least {@code revision}.
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record AwaitRevision(long revision) implements PartitionRequest<Done> {}
}
