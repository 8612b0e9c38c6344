package dev.pawl.engine.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.LogRecord;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.RecordApplier;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Streams;
import dev.pawl.engine.state.sources.ProducerSequences;
import dev.pawl.protocol.values.SequenceGap;

/** Applies the records that open, name and expire sources. */
final class SourceRecords {
  private final PartitionState state;
  private final RecordApplier applier;
  private final Streams streams;
  private final ProducerSequences marks;

  SourceRecords(PartitionState state, RecordApplier applier) {
    this.state = state;
    this.applier = applier;
    streams = state.getStreams();
    marks = state.getMarks();
  }

  void setHandlers() {
    applier.setHandler((record, _) -> openOrDropSource(record), RecordType.OPEN_SOURCE);
    applier.setHandler((record, _) -> expireSources(record.getValue()), RecordType.EXPIRE_SOURCES);
    applier.setHandler((record, _) -> addGap(record), RecordType.NOTE_SOURCE_GAP);
    applier.setHandler((record, _) -> claimKey(record), RecordType.CLAIM_IDEMPOTENCY_KEY);
    applier.setHandler(this::addName, RecordType.NAME_SOURCE);
  }

  private void addName(LogRecord record, byte[] entry) {
    state.getSourceNames().add((int) record.getId(), new String(record.copyEffects(entry), UTF_8));
  }

  private void addGap(LogRecord record) {
    long marked = marks.getSequence(marks.find(record.getStreamId(), record.getId()));
    SequenceGap gap = new SequenceGap(marked, record.getValue());
    state.getSourceGaps().add(record.getTenantId(), record.getStreamId(), record.getId(), gap);
  }

  private void claimKey(LogRecord record) {
    if (marks.find(record.getStreamId(), record.getId()) == ProducerSequences.NO_SLOT) {
      applier.moveMark(
          record.getTenantId(), record.getStreamId(), record.getId(), record.getValue(), 0);
    }
  }

  private void openOrDropSource(LogRecord record) {
    int slot = applier.findOrAddMark(record.getTenantId(), record.getStreamId(), record.getId());
    if (record.getValue() != 0) {
      marks.setEpoch(slot, record.getValue());
      return;
    }
    marks.remove(slot);
    state.getSourceGaps().remove(record.getStreamId(), record.getId());
    applier.editStream(record).getUsage().add(Resource.SOURCES, -1);
    if (state.getSourceNames().find(record.getId()) != null) {
      state.getSourceNames().dropUnused();
    }
  }

  private void expireSources(long beforeMillis) {
    marks.retain(
        slot -> {
          if (!marks.isExpired(slot, beforeMillis)) {
            return true;
          }
          StreamState stream = requireNonNull(streams.find(marks.getStreamId(slot)));
          streams.edit(stream).getUsage().add(Resource.SOURCES, -1);
          return false;
        });
  }
}
