package dev.pawl.engine.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.ErasureFilter;
import dev.pawl.engine.state.OutboxMessage;
import dev.pawl.engine.state.OutboxQueue;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.Retained;
import dev.pawl.engine.state.RetainedBodies;
import dev.pawl.engine.state.RetainedRows;
import dev.pawl.engine.state.UsageTotals;
import dev.pawl.engine.state.instances.InstanceRows;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Streams;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.engine.state.sources.ProducerSequences;
import dev.pawl.engine.state.sources.SourceGaps;
import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.BackupItem.SavedBody;
import dev.pawl.protocol.BackupItem.SavedInstance;
import dev.pawl.protocol.BackupItem.SavedSequences;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.BackupPage;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.BackupItems;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import java.util.stream.Stream;

/**
 * Turns the rows of one flush into {@link BackupItem}s, marks first. It is created when the flush
 * is collected, and reads on the store's threads. A page token is the key of the last row read.
 */
final class BackupReader {
  private static final int PAGE_BYTES = 512 << 10;
  private static final int SCAN_BYTES = 64 << 10;
  private static final int ITEM_OVERHEAD_BYTES = 32;
  private static final List<Table> TABLES =
      Stream.of(Table.values())
          .filter(table -> getTreatment(table) == Treatment.SCANNED)
          .sorted(Comparator.comparing(table -> table == Table.OUTBOX_MESSAGES))
          .toList();

  /** What a backup keeps of a table. */
  private enum Treatment {
    /** Each row gives items. */
    SCANNED,
    /** Its content is part of the items of a scanned table. */
    INCLUDED,
    /** A restore computes it from the items. */
    DERIVED,
    /** The manual lists it as not kept, or it has no meaning in another partition. */
    DROPPED
  }

  /** The sequences up to which a stream's rows only wait to be deleted. */
  private record Released(long outputSequence, long deadLetterSequence) {}

  private final Map<Integer, Integer> streamIdsByModuleId = new HashMap<>();
  private final Map<Integer, Released> releasedByStreamId = new HashMap<>();

  private final int partitionId;
  private final ErasureFilter erasures;
  private final SourceGaps sourceGaps;
  private final Definitions definitions;
  private final IntBinaryOperator resolveVersion;

  /** {@code resolveVersion} maps a module's id and an instance's version to the one to save. */
  BackupReader(
      int partitionId,
      PartitionState state,
      Definitions definitions,
      IntBinaryOperator resolveVersion) {
    this.partitionId = partitionId;
    this.definitions = definitions;
    this.resolveVersion = resolveVersion;
    erasures = state.getErasures().getFilter();
    sourceGaps = state.getSourceGaps().createCopy();
    for (StreamState stream : state.getStreams().list()) {
      stream.getModuleIds().forEach(moduleId -> streamIdsByModuleId.put(moduleId, stream.getId()));
      releasedByStreamId.put(
          stream.getId(),
          new Released(
              stream.getLastReleasedSequence(false), stream.getLastReleasedSequence(true)));
    }
  }

  /** It has no default, so that a new table cannot be left out of backups by mistake. */
  private static Treatment getTreatment(Table table) {
    return switch (table) {
      case MARKS, TOTALS, INSTANCES, RETAINED_INDEX, OUTBOX_MESSAGES -> Treatment.SCANNED;
      case SOURCE_GAPS, LOGGED_STATES, PAGES, RETAINED_BODIES, STREAM_DEAD_LETTERS, ERASURES ->
          Treatment.INCLUDED;
      case STREAMS, VERSION_COUNTS, VERSION_LAYOUTS, WAKEUPS, OUTBOX_QUEUES, STREAM_OUTPUTS ->
          Treatment.DERIVED;
      case HEADER, CHANGES, LOSS_NOTES, SOURCE_NAMES, ROLLOUT_TOTALS -> Treatment.DROPPED;
    };
  }

  /** Reads the page that follows {@code pageToken}, which is empty for the first. */
  BackupPage readPage(StoreReader.View store, byte[] pageToken) {
    List<BackupItem> items = new ArrayList<>();
    long sizeBytes = 0;
    boolean isStarted = pageToken.length == 0;
    for (Table table : TABLES) {
      KeyRange range = table.getRange();
      if (!isStarted && range.start()[0] != pageToken[0]) {
        continue;
      }
      List<KeyValue> rows = store.scan(isStarted ? range : range.startAfter(pageToken), SCAN_BYTES);
      isStarted = true;
      for (;
          !rows.isEmpty();
          rows = store.scan(range.startAfter(rows.getLast().key()), SCAN_BYTES)) {
        for (KeyValue row : rows) {
          sizeBytes += ITEM_OVERHEAD_BYTES + row.key().length + addItems(store, table, row, items);
          if (sizeBytes >= PAGE_BYTES) {
            return createPage(items, row.key());
          }
        }
      }
    }
    return createPage(items, Bytes.EMPTY);
  }

  private static BackupPage createPage(List<BackupItem> items, byte[] nextPageToken) {
    return new BackupPage(BackupItems.encodeAll(items), nextPageToken);
  }

  /** Returns about how many bytes it has read for the row. */
  private int addItems(StoreReader.View store, Table table, KeyValue row, List<BackupItem> items) {
    switch (table) {
      case MARKS -> ProducerSequences.savePage(row.value(), sourceGaps, items);
      case TOTALS -> UsageTotals.savePage(row.value(), items);
      case OUTBOX_MESSAGES -> {
        OutboxQueue.Id queueId = OutboxQueue.Id.decode(row.key());
        if (!erasures.isErased(queueId, row.value())) {
          items.add(OutboxMessage.toBackupItem(queueId, row.value()));
        }
      }
      case INSTANCES -> {
        return addInstance(InstanceRows.requireState(InstanceRows.read(store, row)), items);
      }
      default -> {
        return addBody(store, RetainedRows.PARTITION_INDEX.decode(row), items);
      }
    }
    return row.value().length;
  }

  private int addInstance(byte[] instance, List<BackupItem> items) {
    int moduleId = Instances.getModuleId(instance);
    int streamId = requireNonNull(streamIdsByModuleId.get(moduleId));
    byte[] key = Instances.viewKey(instance, new Slice()).toByteArray();
    byte[] state = Instances.viewState(instance, new Slice()).toByteArray();
    if (Streams.isSequenceOwnerId(moduleId)) {
      items.add(new SavedSequences(streamId, key, state, /* isErased= */ false));
      return instance.length;
    }
    int version = Instances.getModuleVersion(instance);
    int attemptedVersion = Instances.getAttemptedVersion(instance);
    int savedVersion = resolveVersion.applyAsInt(moduleId, version);
    items.add(
        new SavedInstance(
            streamId,
            moduleId,
            key,
            savedVersion,
            attemptedVersion == version ? savedVersion : attemptedVersion,
            state,
            Instances.viewTimers(instance, new Slice()).toByteArray()));
    return instance.length;
  }

  private int addBody(StoreReader.View store, Retained entry, List<BackupItem> items) {
    Released released = releasedByStreamId.get(entry.streamId);
    if (released == null
        || entry.sequence
            <= (entry.isDeadLetter ? released.deadLetterSequence() : released.outputSequence())) {
      return 0;
    }
    int moduleId = 0;
    if (entry.isDeadLetter) {
      byte[] indexKey = RetainedRows.DEAD_LETTER_INDEX.createKey(entry);
      KeyValue indexRow = new KeyValue(indexKey, requireNonNull(store.get(indexKey)));
      moduleId = RetainedRows.DEAD_LETTER_INDEX.decode(indexRow).moduleId;
    }
    byte[] body = requireNonNull(store.get(Table.RETAINED_BODIES.createKey(entry.sequence)));
    String key = RetainedBodies.decodeKey(body);
    if (!erasures.isErased(entry, key)) {
      if (moduleId != Retained.UNKNOWN_MODULE_ID && isOfRemovedModule(entry, moduleId, body)) {
        moduleId = SavedBody.REMOVED_MODULE_ID;
      }
      String outputId = entry.isDeadLetter ? "" : RetainedBodies.decodeOutput(body).originalId();
      if (!outputId.isEmpty()) {
        body = RetainedBodies.replaceOriginalId(body, "");
      } else if (!entry.isDeadLetter) {
        outputId = Output.formatId(partitionId, entry.sequence);
      }
      items.add(
          new SavedBody(
              entry.streamId, entry.isDeadLetter, moduleId, key.getBytes(UTF_8), body, outputId));
    }
    return key.length() + body.length;
  }

  /** A restore replaces the ids, after which their order no longer shows this. */
  private boolean isOfRemovedModule(Retained deadLetter, int moduleId, byte[] body) {
    StreamDefinition stream = definitions.findStream(deadLetter.streamId);
    return stream != null
        && stream.modules().stream()
            .filter(module -> moduleId < module.firstId())
            .anyMatch(
                module -> module.name().equals(RetainedBodies.decodeDeadLetter(body).module()));
  }
}
