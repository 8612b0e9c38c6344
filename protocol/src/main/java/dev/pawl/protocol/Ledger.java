package dev.pawl.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.ConnectorBinding;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.Sha256;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the catalog's record of erased keys and revoked tokens, which a restore applies to an
 * earlier backup. It has every entry up to {@code catalogVersion}, and maybe later ones.
 *
 * @param lossIdFloor changes whenever the catalog accepts a loss, which may undo entries
 */
public record Ledger(long catalogVersion, int lossIdFloor, long timeMillis, List<Entry> entries) {
  /** It exceeds every order that consists of a history epoch and a count of changes. */
  private static final long POSITION_ORDER_FLAG = 1L << 62;

  /** Returns the order of a change that its partition has decided at {@code position}. */
  public static long getOrderOfPosition(long position) {
    return POSITION_ORDER_FLAG | position;
  }

  public sealed interface Entry {
    /** Returns what identifies the entry in the catalog, and orders the pages of a copy. */
    String getKey();
  }

  /** The two keyed hashes of a stream's key. A restored stream keeps them. */
  public record KeyDigest(long firstHash, long secondHash) {
    public static KeyDigest compute(Partitioner partitioner, int streamId, byte[] key) {
      return new KeyDigest(
          partitioner.computeKeyHash(streamId, key, 0, key.length),
          partitioner.computeSecondKeyHash(streamId, key, 0, key.length));
    }

    /** Returns the {@link Entry#getKey} of the key's erasure. */
    public String getEntryKey() {
      return "ledger/erased/" + firstHash + "/" + secondHash;
    }

    /** Returns the form that the audit log shows. */
    public String formatHex() {
      return "%016x%016x".formatted(firstHash, secondHash);
    }
  }

  /** Identifies a stream's name, and its hash function, which a later namesake does not share. */
  public record StreamDigest(long nameHash, long functionHash) {
    public static StreamDigest compute(Partitioner partitioner, StreamDefinition stream) {
      return new StreamDigest(
          ConnectorBinding.hashName(stream.tenant() + "/" + stream.name()),
          partitioner.computeSecondKeyHash(stream.id(), Bytes.EMPTY, 0, 0));
    }
  }

  /**
   * The last erasure of a key. It is recorded after its partition has committed it.
   *
   * @param tenantHash from {@link ConnectorBinding#hashName}
   * @param nonce of the erasure's {@link ChangeId}
   * @param order see {@link CatalogRequest.RecordErasure}
   * @param streamId within which orders compare, since a restore may move the key to another
   *     partition; 0 before cluster version 6
   */
  public record ErasedKey(
      long tenantHash,
      KeyDigest digest,
      long catalogVersion,
      long timeMillis,
      long nonce,
      StreamDigest stream,
      long order,
      int streamId)
      implements Entry {
    /** Returns the position at which the key's partition has erased it, or 0 if that is unknown. */
    public long getPosition() {
      return order > POSITION_ORDER_FLAG ? order - POSITION_ORDER_FLAG : 0;
    }

    /** Returns whether the key's partition is known to have erased it by {@code position}. */
    public boolean isDecidedBy(long position) {
      return order > POSITION_ORDER_FLAG && order <= getOrderOfPosition(position);
    }

    @Override
    public String getKey() {
      return digest.getEntryKey();
    }
  }

  /** The newest {@link ErasedKey} that the ledger has evicted, of the tenants in one bucket. */
  public record Eviction(int bucket, long catalogVersion, long timeMillis) implements Entry {
    private static final int BUCKET_COUNT = 4_096;

    public static int getBucket(long tenantHash) {
      return Math.floorMod(tenantHash, BUCKET_COUNT);
    }

    /** It follows those of erased keys, so a copy also shows an eviction between its pages. */
    @Override
    public String getKey() {
      return "ledger/eviction/" + bucket;
    }
  }

  /**
   * The last revoked tokens of every tenant that has had one name.
   *
   * @param tokenIds newest first
   * @param removedTenantId the first such tenant whose removal the catalog remembers, or 0
   */
  public record RevokedTokens(String scope, List<String> tokenIds, int removedTenantId)
      implements Entry {
    /** A list has at most 17 KB. */
    public static final int MAX_TOKEN_COUNT = 1_000;

    /** Returns the SHA-256 of a tenant's name, or the empty scope of cluster-wide tokens. */
    public static String computeScope(@Nullable String tenant) {
      return tenant == null ? "" : Sha256.computeHex(tenant.getBytes(UTF_8));
    }

    @Override
    public String getKey() {
      return "revocations/" + scope;
    }

    /**
     * Returns whether the catalog knows every revocation that followed a backup of a tenant, which
     * was removed since.
     *
     * @param earlier this entry in the backup's ledger, if that has one
     */
    public boolean isCompleteSince(int savedTenantId, @Nullable RevokedTokens earlier) {
      boolean overlaps =
          earlier != null && earlier.tokenIds.stream().limit(1).anyMatch(tokenIds::contains);
      return removedTenantId != 0
          && removedTenantId <= savedTenantId
          && (tokenIds.size() < MAX_TOKEN_COUNT || overlaps);
    }
  }
}
