package dev.pawl.engine.intake;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.sources.ProducerSequences;
import dev.pawl.engine.state.sources.SourceNames;
import dev.pawl.engine.timers.StreamOutages;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.Claim;
import dev.pawl.protocol.PartitionRequest.ClaimIdempotencyKey;
import dev.pawl.protocol.PartitionRequest.DeleteSource;
import dev.pawl.protocol.PartitionRequest.HistoryEpoch;
import dev.pawl.protocol.PartitionRequest.ListSources;
import dev.pawl.protocol.PartitionRequest.ListedSource;
import dev.pawl.protocol.PartitionRequest.ListedSources;
import dev.pawl.protocol.PartitionRequest.OpenMarks;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.PartitionRequest.OpenedMarks;
import dev.pawl.protocol.PartitionRequest.SourceEpoch;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PartitionRequest.StreamMark;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.SourceFilter;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Issues epochs, opens named sources, and claims idempotency keys. */
final class SourceRequests {
  private static final int STREAM_MARK_BYTES = 32;

  private final int partitionId;
  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final StreamDirectory directory;
  private final SourceFilters filters;
  private final SourceFloors floors;
  private final StorageQuotas quotas;
  private final StreamOutages outages;

  SourceRequests(
      int partitionId,
      Replica replica,
      PartitionState state,
      LeaderLog log,
      StreamDirectory directory,
      StorageQuotas quotas,
      StreamOutages outages,
      SourceFilters filters) {
    this.outages = outages;
    this.partitionId = partitionId;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.directory = directory;
    this.filters = filters;
    this.quotas = quotas;
    floors = new SourceFloors(state, log, directory);
  }

  void issueEpoch(Call call) {
    if (log.readElapsedMillis() > state.getElapsedMillis()) {
      log.append(RecordType.NOTE_REVISION, 0, 0, 0, 0);
    }
    call.replyAfterCommit(new SourceEpoch(state.getElapsedMillis()));
  }

  /** Fences the source's older producers, and answers with the mark to resume from. */
  void openSource(Call call, ActiveStream stream, OpenSource request) {
    requireNamedSource(request.sourceId(), request.epoch());
    ProducerSequences marks = state.getMarks();
    int mark = findMarkWithinQuota(stream, request.sourceId());
    // Logged even if the epoch stays, so that the commit confirms this leader.
    long epoch =
        mark == ProducerSequences.NO_SLOT
            ? request.epoch()
            : Math.max(request.epoch(), marks.getEpoch(mark));
    log.append(
        RecordType.OPEN_SOURCE, stream.tenant().getId(), stream.id(), request.sourceId(), epoch);
    keepName(call, request.sourceId(), request.name());
    mark = marks.find(stream.id(), request.sourceId());
    List<SourceFilter> ownFilters = filters.listFilters(stream.id(), request.sourceId());
    call.replyAfterCommit(
        new SourceMark(
            epoch,
            marks.getSequence(mark),
            marks.getChecksum(mark),
            getHistoryEpoch(),
            ownFilters,
            state.getSourceGaps().listGaps(stream.id(), request.sourceId()),
            directory.getDefinitions().isEnabled(ClusterFeature.SEQUENCE_EPOCHS),
            floors.getFloor(stream.id(), request.sourceId(), ownFilters)));
  }

  private boolean canReach(Principal principal, StreamState stream) {
    StreamDefinition definition = directory.getDefinitions().findStream(stream.getId());
    return definition == null
        ? principal.canReach(stream.getTenantId())
        : principal.canReach(definition);
  }

  void openMarks(Call call, OpenMarks request) {
    if (request.streamId() != PartitionRequest.ALL_STREAMS) {
      ActiveStream target = directory.authorize(request.streamId(), call.getPrincipal());
      if (request.isRetry()) {
        // The producer has to retry, so its messages go before the stream's timers.
        outages.onRefusal(target);
      }
    }
    requireNamedSource(request.sourceId(), request.epoch());
    ProducerSequences marks = state.getMarks();
    Definitions definitions = directory.getDefinitions();
    List<StreamState> streams =
        state.getStreams().select(request.streamId()).stream()
            .filter(stream -> !definitions.isRestoring(stream.getId()))
            .filter(stream -> canReach(call.getPrincipal(), stream))
            .filter(
                stream ->
                    marks.find(stream.getId(), request.sourceId()) != ProducerSequences.NO_SLOT)
            .toList();
    call.reserveReply((long) STREAM_MARK_BYTES * streams.size());
    keepName(call, request.sourceId(), request.name());
    List<StreamMark> opened = new ArrayList<>();
    long highestEpoch = request.epoch();
    for (StreamState stream : streams) {
      int mark = marks.find(stream.getId(), request.sourceId());
      List<SourceFilter> ownFilters = filters.listFilters(stream.getId(), request.sourceId());
      opened.add(
          new StreamMark(
              stream.getId(),
              marks.getSequence(mark),
              marks.getChecksum(mark),
              ownFilters,
              state.getSourceGaps().listGaps(stream.getId(), request.sourceId()),
              floors.getFloor(stream.getId(), request.sourceId(), ownFilters)));
      highestEpoch = Math.max(highestEpoch, marks.getEpoch(mark));
      if (marks.getEpoch(mark) < request.epoch()) {
        log.append(RecordType.OPEN_SOURCE, stream, request.sourceId(), request.epoch());
      }
    }
    call.replyAfterConfirmation(
        new OpenedMarks(
            opened,
            highestEpoch,
            getHistoryEpoch(),
            definitions.getFinishedStreamId(),
            definitions.isEnabled(ClusterFeature.SOURCE_FENCES),
            getOverrideEpoch()));
  }

  void reportHistoryEpoch(Call call) {
    call.replyAfterCommit(new HistoryEpoch(getHistoryEpoch(), log.readTimeMillis()));
  }

  /** Returns a number that changes whenever acknowledged messages may have been lost. */
  private long getHistoryEpoch() {
    return getOverrideEpoch() + (isOriginal() ? directory.getDefinitions().getRestoreEpoch() : 0);
  }

  /** Kafka sources sum the epochs, and must not take an added partition for a loss. */
  private long getOverrideEpoch() {
    return replica.getHistoryEpoch()
        - (isOriginal() ? 0 : directory.getDefinitions().getFirstHistoryEpoch(partitionId));
  }

  private boolean isOriginal() {
    return partitionId <= directory.getDefinitions().getPartitioner().partitionCount();
  }

  private static void requireNamedSource(long sourceId, long epoch) {
    if (!Sources.isNamed(sourceId) || epoch <= 0) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "only a named source is opened, with a positive epoch");
    }
  }

  private void keepName(Call call, long sourceId, @Nullable String name) {
    SourceNames names = state.getSourceNames();
    int ownerId = call.getPrincipal().tenantId();
    if (name != null
        && names.find(sourceId) == null
        && names.hasRoom(ownerId, name)
        && Sources.getNamedId(name) == sourceId) {
      log.appendSourceName(ownerId, name.getBytes(UTF_8));
    }
  }

  void listSources(Call call, ActiveStream stream, long afterId) {
    ProducerSequences marks = state.getMarks();
    SourceNames names = state.getSourceNames();
    List<ListedSource> sources =
        marks
            .listNamedIds(streamId -> streamId == stream.id())
            .filter(sourceId -> sourceId > afterId)
            .sorted()
            .limit(ListSources.PAGE_SIZE)
            .mapToObj(
                id -> new ListedSource(id, names.find(id), getHighestSequence(stream.id(), id)))
            .toList();
    call.reserveReply((long) STREAM_MARK_BYTES * sources.size());
    call.replyAfterConfirmation(new ListedSources(sources));
  }

  /** A restore into another partition count has moved the earlier sequences into filters. */
  private long getHighestSequence(int streamId, long sourceId) {
    ProducerSequences marks = state.getMarks();
    return filters.listFilters(streamId, sourceId).stream()
        .mapToLong(SourceFilter::sequence)
        .reduce(marks.getSequence(marks.find(streamId, sourceId)), Math::max);
  }

  void deleteSource(Call call, ActiveStream stream, DeleteSource request) {
    requireNamedSource(request.sourceId(), request.epoch());
    ProducerSequences marks = state.getMarks();
    int mark = marks.find(stream.id(), request.sourceId());
    if (mark != ProducerSequences.NO_SLOT && marks.getEpoch(mark) != request.epoch()) {
      throw new PawlException(
          ErrorCode.SOURCE_FENCED, "a producer has opened the source meanwhile");
    }
    log.proposeIfFull();
    if (mark != ProducerSequences.NO_SLOT) {
      dropMark(stream, request.sourceId());
    }
    for (SourceFilter filter : filters.listFilters(stream.id(), request.sourceId())) {
      dropMark(
          stream,
          Sources.getFilterId(request.sourceId(), filter.partitionCount(), filter.partition()));
    }
    call.replyAfterConfirmation(new Done());
  }

  private void dropMark(ActiveStream stream, long sourceId) {
    for (long markId : new long[] {sourceId, Sources.getFloorId(sourceId)}) {
      if (state.getMarks().find(stream.id(), markId) != ProducerSequences.NO_SLOT) {
        log.appendToOpenEntry(
            RecordType.OPEN_SOURCE, stream.tenant().getId(), stream.id(), markId, 0);
      }
    }
  }

  void claimIdempotencyKey(Call call, ActiveStream stream, ClaimIdempotencyKey request) {
    if (Sources.isNamed(request.keyId())) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "keyId " + request.keyId() + " is not an ephemeral id");
    }
    int mark = findMarkWithinQuota(stream, request.keyId());
    if (mark != ProducerSequences.NO_SLOT
        && state.getMarks().getSequence(mark) != request.digest()) {
      throw new PawlException(
          ErrorCode.SOURCE_MISMATCH, "the idempotency key was used for another batch");
    }
    if (mark == ProducerSequences.NO_SLOT
        && directory.getDefinitions().isEnabled(ClusterFeature.RELEASED_NONCES)) {
      // A change's digest is its nonce, whose result may outlast the key's earlier claim.
      log.append(
          RecordType.RELEASE_NONCE, stream.tenant().getId(), stream.id(), request.digest(), 0);
    }
    // Logged even if it repeats a claim, so that the commit confirms this leader.
    log.append(
        RecordType.CLAIM_IDEMPOTENCY_KEY,
        stream.tenant().getId(),
        stream.id(),
        request.keyId(),
        request.digest());
    call.replyAfterCommit(new Claim(/* isRepeat= */ mark != ProducerSequences.NO_SLOT));
  }

  /** Returns a source's slot, or throws if it has none and the quota allows no new source. */
  private int findMarkWithinQuota(ActiveStream stream, long sourceId) {
    int mark = state.getMarks().find(stream.id(), sourceId);
    Failure refusal =
        mark == ProducerSequences.NO_SLOT ? quotas.checkOpen(stream.tenant(), stream.id()) : null;
    if (refusal != null) {
      outages.onRefusal(stream);
      throw refusal.toException();
    }
    return mark;
  }

  void expireSources() {
    long beforeMillis = log.readElapsedMillis() - Sources.MARK_RETENTION_MILLIS;
    if (state.getMarks().hasExpiredSource(beforeMillis)) {
      // Epochs expire by the logged time, and an entry that is already open has an earlier one.
      log.propose();
      log.append(RecordType.EXPIRE_SOURCES, 0, 0, 0, beforeMillis);
    }
  }
}
