package dev.pawl.engine.log;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.Replica;
import dev.pawl.storage.HistorySplitter;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/**
 * Splits an entry into an <i>extract</i> for each tenant, which has the records from which {@link
 * HistoryParser} makes events, and their inputs. No replica can apply it.
 *
 * <pre>
 * | {@link #FORMAT} u8 | sized: each record's index in the whole entry | sized: entry |
 * </pre>
 */
public final class TenantExtracts implements HistorySplitter {
  /** Is no format version of an entry. */
  static final byte FORMAT = (byte) 0x81;

  /** An estimate for the fields of a record. */
  private static final int RECORD_BYTES = 12;

  /** An estimate for the fields of a merged message. */
  private static final int MERGED_BYTES = 3;

  /** An estimate for the headers of an extract. */
  private static final int EXTRACT_BYTES = 48;

  /** Returns the entry inside an extract, or {@code payload} if that is no extract. */
  public static byte[] unwrapEntry(byte[] payload) {
    WireReader reader = new WireReader(payload);
    if ((byte) reader.readByte() != FORMAT) {
      return payload;
    }
    reader.skip(reader.readCount());
    return reader.readSized();
  }

  @Override
  public void measureCommand(int groupId, byte[] payload, SizeConsumer sizes) {
    if (groupId == Replica.CATALOG_GROUP_ID) {
      return;
    }
    if (CompressedInputs.isCompressed(payload)) {
      CompressedInputs.readTenantSizes(payload, sizes);
    } else {
      measureEntry(Format1Entry.translate(payload, 0), sizes);
    }
  }

  static void measureEntry(byte[] entry, SizeConsumer sizes) {
    InputCursor inputs = new InputCursor(entry);
    IntArrayList subjectTenantIds = new IntArrayList();
    int tenantId = -1;
    int sizeBytes = 0;
    for (RecordCursor record = new RecordCursor().openEntry(entry); record.advance(); ) {
      inputs.follow(record);
      if (record.getType() == RecordType.SUBJECT) {
        if (record.tenantId != tenantId) {
          reportSize(sizes, tenantId, sizeBytes);
          tenantId = record.tenantId;
          sizeBytes = EXTRACT_BYTES;
        }
        sizeBytes += record.keyLength + inputs.getPayload().getLength();
        subjectTenantIds.addInt(tenantId);
      } else if (HistoryParser.hasEvents(record)) {
        sizeBytes += RECORD_BYTES + (hasEffects(record) ? record.effectsLength : 0);
      }
    }
    reportSize(sizes, tenantId, sizeBytes);
    inputs.visitMergedPayloads(
        (merged, subject) ->
            sizes.addBytes(subjectTenantIds.getInt(subject), MERGED_BYTES + merged.getLength()));
  }

  private static void reportSize(SizeConsumer sizes, int tenantId, int sizeBytes) {
    if (tenantId >= 0) {
      sizes.addBytes(tenantId, sizeBytes);
    }
  }

  private static boolean hasEffects(RecordCursor record) {
    return switch (record.getType()) {
      case CHECKPOINT, PUT, NOTE_REPLACED -> true;
      default -> false;
    };
  }

  @Override
  public Map<Integer, byte[]> splitCommand(int groupId, byte[] payload, IntPredicate ownerFilter) {
    Map<Integer, byte[]> extractsByTenantId = new TreeMap<>();
    if (groupId == Replica.CATALOG_GROUP_ID) {
      return extractsByTenantId;
    }
    byte[] entry = Format1Entry.translate(payload, 0);
    if (CompressedInputs.isCompressed(entry)
        && !RecordCursor.hasRecord(
            entry, it -> it.getType() == RecordType.SUBJECT && ownerFilter.test(it.tenantId))) {
      return extractsByTenantId;
    }
    Map<Integer, ExtractWriter> writersByTenantId = new TreeMap<>();
    RecordCursor record = new RecordCursor().openEntry(entry);
    InputCursor inputs = new InputCursor(entry);
    ExtractWriter writer = null;
    Int2ObjectHashMap<ExtractedSubject> subjectsByIndex = new Int2ObjectHashMap<>();
    int subjectCount = 0;
    for (int recordIndex = 0; record.advance(); recordIndex++) {
      inputs.follow(record);
      if (record.getType() == RecordType.SUBJECT) {
        writer =
            ownerFilter.test(record.tenantId)
                ? writersByTenantId.computeIfAbsent(
                    record.tenantId, _ -> new ExtractWriter(record.getHeader()))
                : null;
        if (writer != null) {
          subjectsByIndex.put(
              subjectCount, new ExtractedSubject(writer.entry, writer.entry.getSubjectCount()));
        }
        subjectCount++;
      }
      if (writer != null
          && (record.getType() == RecordType.SUBJECT || HistoryParser.hasEvents(record))) {
        writer.addRecord(recordIndex, record, inputs);
      } else if (record.getType() == RecordType.NOTE_HOLD) {
        ExtractWriter owner = writersByTenantId.get(record.tenantId);
        if (owner != null) {
          owner.addRecord(recordIndex, record, inputs);
        }
      }
    }
    inputs.visitMergedPayloads(
        (merged, subjectIndex) -> {
          ExtractedSubject subject = subjectsByIndex.get(subjectIndex);
          if (subject != null) {
            subject.entry.writeMergedInput(subject.index, merged);
          }
        });
    writersByTenantId.forEach((id, extract) -> extractsByTenantId.put(id, extract.toByteArray()));
    return extractsByTenantId;
  }

  /** A subject's {@code index} among those of an extract's {@code entry}. */
  private record ExtractedSubject(EntryWriter entry, int index) {}

  private static final class ExtractWriter {
    private final WireWriter recordIndexes = new WireWriter();
    private final EntryWriter entry = new EntryWriter();
    private final Checkpoint checkpoint = new Checkpoint();

    ExtractWriter(EntryHeader header) {
      entry.open(header);
    }

    void addRecord(int recordIndex, RecordCursor record, InputCursor inputs) {
      recordIndexes.writeVarint(recordIndex);
      switch (record.getType()) {
        case SUBJECT ->
            entry.writeSubject(
                record.tenantId, record.streamId, record.getKey(), inputs.getPayload());
        case CHECKPOINT -> entry.writeCheckpoint(checkpoint.copyFrom(record, inputs.getSeed()));
        case PUT, NOTE_REPLACED -> entry.copyInstanceRecord(record);
        case ERASE_KEY, NOTE_HOLD ->
            entry.writeStreamRecord(
                record.getType(), record.tenantId, record.streamId, record.id, record.value);
        default ->
            entry.writeInstanceRecord(
                record.getType(), record.moduleId, record.generation, record.moduleVersion);
      }
    }

    byte[] toByteArray() {
      WireWriter extract = new WireWriter().writeByte(FORMAT);
      return extract
          .writeSized(recordIndexes.toByteArray())
          .writeSized(entry.close())
          .toByteArray();
    }
  }
}
