package dev.pawl.control.catalog;

import dev.pawl.control.catalog.Row.ChangeRow;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.values.ChangeId;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** The first results of the catalog's latest changes, within a bound in bytes. Immutable. */
public final class RecentChanges {
  /** About 25,000 changes of the usual size. */
  static final long MAX_BYTES = 8 << 20;

  static final RecentChanges EMPTY = new RecentChanges(TreePMap.empty(), TreePMap.empty(), 0);

  private final TreePMap<Long, ChangeRow> rowsByVersion;
  private final TreePMap<Long, ChangeRow> rowsByNonce;
  private final long sizeBytes;

  private RecentChanges(
      TreePMap<Long, ChangeRow> rowsByVersion,
      TreePMap<Long, ChangeRow> rowsByNonce,
      long sizeBytes) {
    this.rowsByVersion = rowsByVersion;
    this.rowsByNonce = rowsByNonce;
    this.sizeBytes = sizeBytes;
  }

  public @Nullable ChangeRow find(ChangeId changeId) {
    return rowsByNonce.get(changeId.nonce());
  }

  /** Returns whether a change that {@link #find} lacks may have been decided nevertheless. */
  public boolean mayHaveForgotten(ChangeId changeId) {
    return changeId.position() < getForgottenVersion();
  }

  /**
   * Returns whether a change may have added a version to a module since {@code changeId} was
   * issued.
   */
  public boolean hasLaterVersion(int moduleId, ChangeId changeId) {
    return rowsByVersion.tailMap(changeId.position(), false).values().stream()
        .anyMatch(
            row ->
                row.failure() == null
                    && Objects.requireNonNullElse(row.versionedModuleId(), moduleId) == moduleId);
  }

  /**
   * Adds a change's result to the {@code transaction} that decides it, and deletes the oldest
   * results that exceed the bound.
   */
  public ChangeRow remember(
      Transaction transaction,
      ChangeId changeId,
      byte[] reply,
      @Nullable Failure failure,
      long awaitedVersion,
      int versionedModuleId) {
    long forgottenVersion = getForgottenVersion();
    long keptBytes = sizeBytes + reply.length;
    for (ChangeRow oldest : rowsByVersion.values()) {
      if (keptBytes <= MAX_BYTES) {
        break;
      }
      transaction.delete(oldest);
      keptBytes -= oldest.getSizeBytes();
      forgottenVersion = oldest.version();
    }
    ChangeRow row =
        new ChangeRow(
            transaction.getVersion(),
            changeId.nonce(),
            reply,
            failure,
            awaitedVersion,
            forgottenVersion,
            versionedModuleId);
    transaction.put(row);
    return row;
  }

  Collection<ChangeRow> getRows() {
    return rowsByVersion.values();
  }

  RecentChanges plus(ChangeRow row) {
    RecentChanges others = minus(row);
    return new RecentChanges(
        others.rowsByVersion.plus(row.version(), row),
        others.rowsByNonce.plus(row.nonce(), row),
        others.sizeBytes + row.getSizeBytes());
  }

  RecentChanges minus(ChangeRow tombstone) {
    ChangeRow row = rowsByVersion.get(tombstone.version());
    return row == null
        ? this
        : new RecentChanges(
            rowsByVersion.minus(row.version()),
            rowsByNonce.minus(row.nonce()),
            sizeBytes - row.getSizeBytes());
  }

  private long getForgottenVersion() {
    var newest = rowsByVersion.floorEntry(Long.MAX_VALUE);
    return newest == null ? 0 : newest.getValue().forgottenVersion();
  }
}
