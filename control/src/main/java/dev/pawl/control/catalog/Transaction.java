package dev.pawl.control.catalog;

import dev.pawl.control.catalog.Row.AuditRow;
import dev.pawl.control.catalog.Row.BackupRow;
import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.CertificatesRow;
import dev.pawl.control.catalog.Row.ChangeRow;
import dev.pawl.control.catalog.Row.ClusterRow;
import dev.pawl.control.catalog.Row.ConnectorRow;
import dev.pawl.control.catalog.Row.CountersRow;
import dev.pawl.control.catalog.Row.DefaultQuotasRow;
import dev.pawl.control.catalog.Row.EnforcementRow;
import dev.pawl.control.catalog.Row.IncarnationsRow;
import dev.pawl.control.catalog.Row.LedgerRow;
import dev.pawl.control.catalog.Row.LossesRow;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.catalog.Row.ReplacedDefaultsRow;
import dev.pawl.control.catalog.Row.RestoresRow;
import dev.pawl.control.catalog.Row.RevocationsRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.SubscriptionRow;
import dev.pawl.control.catalog.Row.TakeoverRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Row.TokenRow;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Removal;
import dev.pawl.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes to the catalog that become one log entry. One that is not finished has no effect. */
public final class Transaction {
  /**
   * The bound on what one request or one step of the controller writes. It is a quarter of the
   * WAL's limit on an entry, which leaves room for the remembered result.
   */
  public static final int MAX_BYTES = 16 << 20;

  /** A partition remembers more. They accumulate while a partition has no leader. */
  private static final int MAX_PENDING_REMOVAL_COUNT = 256;

  private final Catalog before;
  private final List<Mutation> mutations = new ArrayList<>();
  private final List<Removal> removals = new ArrayList<>();
  private CountersRow base;
  private Catalog catalog;
  private int lastStreamId;
  private int lastObjectId;
  private long sizeBytes;

  public Transaction(Catalog catalog) {
    this.catalog = catalog;
    before = catalog;
    base = catalog.getCounters();
    lastStreamId = base.lastStreamId();
    lastObjectId = base.lastObjectId();
  }

  /** Returns the catalog with the changes so far. */
  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns the version that this transaction creates. */
  public long getVersion() {
    return base.version() + 1;
  }

  /** Returns the size of the mutations so far, as the log entry encodes them. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns whether a node that lacks these mutations would give answers that they contradict. */
  public boolean needsEnforcement() {
    return mutations.stream().anyMatch(this::needsEnforcement);
  }

  /** Records that this transaction must be brought into force, and returns on which partitions. */
  public BitSet requireEnforcement() {
    BitSet affected = new BitSet();
    mutations.stream()
        .filter(this::needsEnforcement)
        .map(this::findAffectedPartitions)
        .forEach(affected::or);
    List<Removal> pending =
        Stream.concat(catalog.listPendingRemovals().stream(), removals.stream()).toList();

    put(
        new EnforcementRow(
            getVersion(),
            catalog.getEnforcement().enforcedVersion(),
            PartitionSet.of(catalog.getPendingPartitions()).withPartitions(affected),
            pending.subList(
                Math.max(0, pending.size() - MAX_PENDING_REMOVAL_COUNT), pending.size())));
    return affected;
  }

  /** Has the partitions that enforce this transaction remember {@code removal}. */
  public void addRemoval(Removal removal) {
    if (catalog.isEnabled(ClusterFeature.LASTING_REMOVALS)) {
      removals.add(removal);
    }
  }

  /** Any stream of a tenant may {@code send} to one that is created or removed. */
  private BitSet findAffectedPartitions(Mutation mutation) {
    if (mutation.row() instanceof StreamRow(StreamDefinition stream)) {
      return mutation.isDeletion() || before.findStream(stream.id()) == null
          ? getTenantPartitions(stream.tenantId())
          : before.getStreamPartitions(stream.id());
    }
    return mutation.row() instanceof TenantRow tenant
        ? getTenantPartitions(tenant.id())
        : catalog.getPartitions();
  }

  private BitSet getTenantPartitions(int tenantId) {
    BitSet partitions = before.getTenantPartitions(tenantId);
    partitions.or(catalog.getTenantPartitions(tenantId));
    return partitions;
  }

  /** Returns whether partitions delete or convert data because of these mutations. */
  boolean isDestructive() {
    return mutations.stream().anyMatch(this::isDestructiveMutation);
  }

  public int allocateStreamId() {
    return allocateStreamIds(1);
  }

  /** Returns the first of {@code count} consecutive ids. */
  public int allocateStreamIds(int count) {
    if (count < 1 || count > Integer.MAX_VALUE - lastStreamId) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "cannot allocate " + count + " stream ids");
    }
    lastStreamId += count;
    return lastStreamId - count + 1;
  }

  public int allocateObjectId() {
    lastObjectId = Math.incrementExact(lastObjectId);
    return lastObjectId;
  }

  /** Returns the number of a module's next version, which no lost transaction has used. */
  public int allocateVersionNumber(int moduleId, int lastNumber) {
    return Math.max(lastNumber, EpochStart.computeVersionNumberFloor(moduleId, base.lossIdFloor()))
        + 1;
  }

  void skipIds(int count) {
    lastStreamId += count;
    lastObjectId += count;
    // Only a transaction with a mutation writes its counters.
    put(base);
  }

  /** Continues the version and the revision from {@code version}, and ids from {@code idFloor}. */
  void skipCounters(long version, int idFloor, boolean isLossAccepted) {
    lastStreamId = Math.max(lastStreamId, idFloor);
    lastObjectId = Math.max(lastObjectId, idFloor);
    base =
        new CountersRow(
            version,
            version,
            version,
            lastStreamId,
            lastObjectId,
            isLossAccepted ? idFloor : base.lossIdFloor());
  }

  public void put(Row row) {
    add(new Mutation(row, false));
  }

  public void delete(Row row) {
    add(new Mutation(row.toTombstone(), true));
  }

  /** Advances the counters if anything changed, and returns every mutation. */
  public List<Mutation> finish() {
    if (mutations.isEmpty()) {
      return List.of();
    }
    boolean hasDefinitions = false;
    boolean hasRouting = false;
    for (Mutation mutation : mutations) {
      switch (mutation.row()) {
        case ClusterRow _, StreamRow _, SubscriptionRow _, ReplacedDefaultsRow _ ->
            hasDefinitions = true;
        case RestoresRow _ -> hasDefinitions = hasRouting = true;
        case LossesRow _, IncarnationsRow _ -> hasDefinitions = true;
        case TokenRow _ -> hasDefinitions |= mutation.isDeletion();
        case TenantRow tenant -> hasDefinitions |= changesQuotas(tenant, mutation);
        case NodeRow _, Assignment _, TakeoverRow _ -> hasRouting = true;
        case CountersRow _,
            AuditRow _,
            BackupRow _,
            BinaryRow _,
            CertificatesRow _,
            ChangeRow _,
            ConnectorRow _,
            DefaultQuotasRow _,
            EnforcementRow _,
            LedgerRow _,
            RevocationsRow _ -> {}
      }
    }
    put(
        new CountersRow(
            getVersion(),
            base.revision() + (hasDefinitions ? 1 : 0),
            hasRouting ? getVersion() : base.routingRevision(),
            lastStreamId,
            lastObjectId,
            base.lossIdFloor()));
    return List.copyOf(mutations);
  }

  /**
   * A node that meets an unknown stream or token waits for the catalog, so new ones need none. A
   * callback's {@code send} cannot wait, so a stream does if its tenant has another.
   */
  private boolean needsEnforcement(Mutation mutation) {
    return switch (mutation.row()) {
      case StreamRow stream ->
          stream.definition().id() <= base.lastStreamId()
              || hadStreams(stream.definition().tenant());
      case TenantRow tenant -> !before.getStreams(tenant).isEmpty();
      case TokenRow _ -> mutation.isDeletion();
      case TakeoverRow _ -> false;
      case LossesRow _, IncarnationsRow _, LedgerRow _, CertificatesRow _ -> false;
      case SubscriptionRow _, ReplacedDefaultsRow _, RestoresRow _ -> true;
      case Assignment assignment ->
          !before.isEmpty() && assignment.groupId() > before.getPartitionCount();
      case ClusterRow _, CountersRow _, NodeRow _, ConnectorRow _, AuditRow _, BackupRow _ -> false;
      case BinaryRow _, ChangeRow _, DefaultQuotasRow _, EnforcementRow _, RevocationsRow _ ->
          false;
    };
  }

  private boolean isDestructiveMutation(Mutation mutation) {
    return switch (mutation.row()) {
      case StreamRow stream -> mutation.isDeletion() || replacesModuleOrSubscription(stream);
      case TenantRow _ -> mutation.isDeletion();
      case SubscriptionRow row -> mutation.isDeletion() || row.replacesDefault();
      case ReplacedDefaultsRow _ -> true;
      case TakeoverRow _ -> false;
      case LossesRow _, IncarnationsRow _, LedgerRow _, CertificatesRow _ -> false;
      case ConnectorRow _, AuditRow _, BackupRow _ -> false;
      case ClusterRow _, CountersRow _, NodeRow _, Assignment _, TokenRow _, RestoresRow _ -> false;
      case BinaryRow _, ChangeRow _, DefaultQuotasRow _, EnforcementRow _, RevocationsRow _ ->
          false;
    };
  }

  private boolean replacesModuleOrSubscription(StreamRow stream) {
    StreamDefinition next = stream.definition();
    StreamRow previous = before.findStreamRow(next.id());
    return previous != null
        && !(next.modules().containsAll(previous.definition().modules())
            && next.subscriptions().containsAll(previous.definition().subscriptions()));
  }

  private boolean hadStreams(String tenantName) {
    TenantRow tenant = before.findTenant(tenantName);
    return tenant != null && !before.getStreams(tenant).isEmpty();
  }

  /** A tenant that does not exist has the default quotas. */
  private boolean changesQuotas(TenantRow tenant, Mutation mutation) {
    boolean isCreatedOrDeleted = tenant.id() > base.lastObjectId() || mutation.isDeletion();
    return !isCreatedOrDeleted || !tenant.quotas().equals(Quotas.DEFAULT);
  }

  private void add(Mutation mutation) {
    Catalog previous = catalog;
    mutations.add(mutation);
    sizeBytes += CatalogFormat.computeSizeBytes(mutation);
    catalog = catalog.apply(List.of(mutation));
    if (mutation.row() instanceof StreamRow stream) {
      deleteUnreferencedBinaries(previous.findStreamRow(stream.definition().id()));
    }
    if (mutation.row() instanceof TenantRow tenant && mutation.isDeletion()) {
      catalog.getAuditLog().getRows(tenant.id()).forEach(this::delete);
    }
    ConnectorBindings.followMutation(this, previous, mutation);
  }

  private void deleteUnreferencedBinaries(@Nullable StreamRow replaced) {
    if (replaced == null) {
      return;
    }
    for (String sha256 : replaced.listBinaryHashes()) {
      if (!catalog.isBinaryReferenced(sha256) && catalog.findBinary(sha256) != null) {
        delete(new BinaryRow(sha256, Bytes.EMPTY));
      }
    }
  }
}
