package dev.pawl.control.catalog;

import dev.pawl.control.catalog.Row.ChangeRow;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Webhook;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.MalformedDataException;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** The first results of the catalog's latest changes, within a bound in bytes. Immutable. */
public final class RecentChanges {
  /** About 25,000 changes of the usual size. */
  static final long MAX_BYTES = 8 << 20;

  private static final Failure ERASED_REFUSAL =
      Failure.of(
              ErrorCode.INVALID_MODULE, "the module was refused; a removal has erased the reason")
          .asFinal();

  static final RecentChanges EMPTY =
      new RecentChanges(TreePMap.empty(), TreePMap.empty(), TreePMap.empty(), 0);

  private final TreePMap<Long, ChangeRow> rowsByVersion;
  private final TreePMap<Long, ChangeRow> rowsByNonce;

  /** The rows that a removal may have to erase. */
  private final TreePMap<Long, ChangeRow> erasableRowsByVersion;

  private final long sizeBytes;

  private RecentChanges(
      TreePMap<Long, ChangeRow> rowsByVersion,
      TreePMap<Long, ChangeRow> rowsByNonce,
      TreePMap<Long, ChangeRow> erasableRowsByVersion,
      long sizeBytes) {
    this.erasableRowsByVersion = erasableRowsByVersion;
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
   *
   * @param erasableTenantId see {@link ChangeRow}
   */
  public ChangeRow remember(
      Transaction transaction,
      ChangeId changeId,
      byte[] reply,
      @Nullable Failure failure,
      long awaitedVersion,
      int versionedModuleId,
      int erasableTenantId) {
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
            versionedModuleId,
            transaction.getCatalog().isEnabled(ClusterFeature.ERASABLE_RESULTS)
                ? erasableTenantId
                : null);
    transaction.put(row);
    return row;
  }

  /** Erases the tenant's data from its results, and from those whose tenant is unknown. */
  public void eraseResults(Transaction transaction, int tenantId) {
    for (ChangeRow row : erasableRowsByVersion.values()) {
      if (Objects.requireNonNullElse(row.erasableTenantId(), tenantId) == tenantId) {
        transaction.put(
            new ChangeRow(
                row.version(),
                row.nonce(),
                Bytes.EMPTY,
                row.failure() == null ? Failure.ofExpiredChange() : ERASED_REFUSAL,
                row.awaitedVersion(),
                row.forgottenVersion(),
                row.versionedModuleId()));
      }
    }
  }

  /** A guest's error may quote its code or configuration, and a webhook has a URL and a secret. */
  private static boolean isErasable(ChangeRow row) {
    Integer tenantId = row.erasableTenantId();
    Failure failure = row.failure();
    if (tenantId != null) {
      return tenantId != 0;
    } else if (failure != null) {
      return failure.code() == ErrorCode.INVALID_MODULE && !failure.equals(ERASED_REFUSAL);
    }
    try {
      return RecordCodec.decode(Webhook.class, row.reply()).hasValidSecret();
    } catch (MalformedDataException _) {
      return false;
    }
  }

  Collection<ChangeRow> getRows() {
    return rowsByVersion.values();
  }

  RecentChanges plus(ChangeRow row) {
    RecentChanges others = minus(row);
    return new RecentChanges(
        others.rowsByVersion.plus(row.version(), row),
        others.rowsByNonce.plus(row.nonce(), row),
        isErasable(row)
            ? others.erasableRowsByVersion.plus(row.version(), row)
            : others.erasableRowsByVersion,
        others.sizeBytes + row.getSizeBytes());
  }

  RecentChanges minus(ChangeRow tombstone) {
    ChangeRow row = rowsByVersion.get(tombstone.version());
    return row == null
        ? this
        : new RecentChanges(
            rowsByVersion.minus(row.version()),
            rowsByNonce.minus(row.nonce()),
            erasableRowsByVersion.minus(row.version()),
            sizeBytes - row.getSizeBytes());
  }

  private long getForgottenVersion() {
    var newest = rowsByVersion.floorEntry(Long.MAX_VALUE);
    return newest == null ? 0 : newest.getValue().forgottenVersion();
  }
}
