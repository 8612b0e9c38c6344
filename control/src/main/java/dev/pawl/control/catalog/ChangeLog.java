package dev.pawl.control.catalog;

import dev.pawl.protocol.node.Definitions.Changes;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The streams and tenants that the latest transactions changed, so that a reader of the catalog
 * visits only those. Immutable, and not stored.
 */
final class ChangeLog {
  /** A reader that is further behind visits everything. */
  static final int MAX_ENTRY_COUNT = 4096;

  private static final int NO_ID = -1;

  /** Its identity shows that two logs have one ancestry. */
  private static final class Entry {
    final int streamId;
    final int tenantId;
    final boolean isRemoval;

    Entry(int streamId, int tenantId, boolean isRemoval) {
      this.streamId = streamId;
      this.tenantId = tenantId;
      this.isRemoval = isRemoval;
    }
  }

  private final TreePMap<Long, Entry> entriesByNumber;

  /** Starts a log that continues no other. */
  ChangeLog() {
    this(TreePMap.singleton(0L, new Entry(NO_ID, NO_ID, false)));
  }

  private ChangeLog(TreePMap<Long, Entry> entriesByNumber) {
    this.entriesByNumber = entriesByNumber;
  }

  ChangeLog append(Mutation mutation) {
    return switch (mutation.row()) {
      case Row.StreamRow row ->
          append(new Entry(row.definition().id(), NO_ID, mutation.isDeletion()));
      case Row.TenantRow row -> append(new Entry(NO_ID, row.id(), mutation.isDeletion()));
      case Row.CountersRow _,
          Row.EnforcementRow _,
          Row.ChangeRow _,
          Row.NodeRow _,
          Row.CertificatesRow _,
          Assignment _,
          Row.TakeoverRow _,
          Row.TokenRow _,
          Row.RevocationsRow _,
          Row.LedgerRow _,
          Row.AuditRow _,
          Row.BackupRow _,
          Row.BinaryRow _,
          Row.ConnectorRow _ ->
          this;
      // Any other row may change the definition of every stream.
      default -> new ChangeLog();
    };
  }

  private ChangeLog append(Entry entry) {
    TreePMap<Long, Entry> entries = entriesByNumber.plus(entriesByNumber.lastKey() + 1, entry);
    return new ChangeLog(entries.size() > MAX_ENTRY_COUNT ? entries.minusFirstEntry() : entries);
  }

  /** Returns null unless this log continues {@code earlier}, and still has all later entries. */
  @Nullable Changes findChangesSince(ChangeLog earlier) {
    long number = earlier.entriesByNumber.lastKey();
    if (entriesByNumber.get(number) != earlier.entriesByNumber.get(number)) {
      return null;
    }
    Set<Integer> streamIds = new TreeSet<>();
    Set<Integer> tenantIds = new TreeSet<>();
    boolean hasRemoval = false;
    for (Entry entry : entriesByNumber.tailMap(number, /* inclusive= */ false).values()) {
      if (entry.streamId == NO_ID) {
        tenantIds.add(entry.tenantId);
      } else {
        streamIds.add(entry.streamId);
      }
      hasRemoval |= entry.isRemoval;
    }
    return new Changes(streamIds, tenantIds, hasRemoval);
  }
}
