package dev.pawl.protocol;

import static dev.pawl.protocol.Operation.Effect.IDEMPOTENT;
import static dev.pawl.protocol.Operation.Effect.NONE;
import static dev.pawl.protocol.Principal.Role.ADMIN;
import static dev.pawl.protocol.Principal.Role.READ;
import static dev.pawl.protocol.Principal.Role.SEND;

import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.time.DurationBuckets;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.protocol.values.Incarnation;
import dev.pawl.protocol.values.Stage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request that any node answers by itself, from its copy of the catalog. */
public sealed interface NodeRequest<R extends Record> extends Request<R> {
  /**
   * Opens a connection. The client sends nothing else until the reply.
   *
   * @param maxClusterVersion the highest that the client supports, or 0 before release 0.3.0
   */
  @Operation(
      roles = {SEND, READ},
      effect = NONE)
  record Hello(
      int protocolVersion, String token, @Nullable SignedEpoch epoch, int maxClusterVersion)
      implements NodeRequest<Welcome> {
    public Hello(int protocolVersion, String token, @Nullable SignedEpoch epoch) {
      this(protocolVersion, token, epoch, ClusterFeature.LATEST_VERSION);
    }

    public Hello(int protocolVersion, String token) {
      this(protocolVersion, token, null);
    }
  }

  /** The reply to {@link Hello}. {@code clusterId} may be {@link NodeStatus#NO_CLUSTER}. */
  record Welcome(
      int nodeId,
      long clusterId,
      Principal principal,
      @Nullable SignedEpoch epoch,
      List<Incarnation> incarnations) {}

  /**
   * The catalog's voters, and the version at which they took over. A client presents the newest
   * that it has received, which tells former voters on old disks that they are obsolete.
   */
  record ClusterEpoch(long version, List<Integer> voterIds) {}

  /** Only a node can make the signature, so no client can stop a current cluster. */
  record SignedEpoch(ClusterEpoch epoch, byte[] signature) {}

  /** Shows that the node is alive. */
  @Operation(
      roles = {SEND, READ},
      effect = NONE)
  record Ping() implements NodeRequest<Done> {}

  /**
   * Fails with {@link ErrorCode#NOT_INITIALIZED} until the node has a catalog.
   *
   * @param needsEveryPartition whether to fail with {@link ErrorCode#UNAVAILABLE} while the node's
   *     copy of the catalog may predate added partitions
   */
  @Operation(
      roles = {SEND, READ},
      effect = NONE)
  record GetRouting(boolean needsEveryPartition) implements NodeRequest<Routing> {
    public GetRouting() {
      this(false);
    }
  }

  /**
   * Finds a stream's id while the catalog has no leader. The answer may be stale, so clients ask
   * {@link CatalogRequest.DescribeStream} first.
   */
  @Operation(
      roles = {SEND, READ},
      effect = NONE)
  record FindStream(String tenant, String stream) implements NodeRequest<StreamDefinition> {}

  /** Finds the slices and the tenant of a stream that a client knows only by its id. */
  @Operation(
      roles = {SEND, READ},
      effect = NONE)
  record FindStreamById(int streamId) implements NodeRequest<StreamDefinition> {}

  /**
   * Creates a cluster from running nodes that have none, this node among them. It is answered once
   * the catalog exists; poll {@link GetClusterStatus} until the partitions have leaders. Fails with
   * {@link ErrorCode#ALREADY_EXISTS} if one of the nodes belongs to a cluster, as it may on a
   * retry.
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record InitCluster(List<NodeSpec> nodes, int partitionCount) implements NodeRequest<Done> {
    public static final int DEFAULT_PARTITION_COUNT = 240;
    public static final int MAX_PARTITION_COUNT = 4096;
  }

  /** Describes this node, for operators only. It is answered before the node has a cluster too. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = NONE)
  record GetNodeStatus() implements NodeRequest<NodeStatus> {}

  /** Polls every node, for cluster-wide tokens that may read. It needs no catalog leader. */
  @Operation(roles = READ, isClusterWide = true, effect = NONE)
  record GetClusterStatus() implements NodeRequest<ClusterStatus> {}

  /** Reads the counters that show whether this node's machine is slowing it. */
  @Operation(roles = READ, isClusterWide = true, effect = NONE)
  record GetMachineCounters() implements NodeRequest<MachineCounters> {}

  /**
   * Totals that only rise while the node runs.
   *
   * @param cpuTicks the time of all of the machine's processors, {@code stealTicks} included
   * @param syncCounts the WAL's commits by duration, in {@link DurationBuckets}
   * @param stages one histogram for each {@link Stage}, in their order
   */
  record MachineCounters(
      long cpuTicks, long stealTicks, List<Long> syncCounts, List<StageHistogram> stages) {
    public MachineCounters withStages(List<StageHistogram> newStages) {
      return new MachineCounters(cpuTicks, stealTicks, syncCounts, newStages);
    }
  }

  /** The sampled batches by their time in a stage, in {@link DurationBuckets}. */
  record StageHistogram(Stage stage, long sumMicros, List<Long> counts) {}

  /** Reads this node's counters of the tenants that the token may read. */
  @Operation(roles = READ, effect = NONE)
  record GetTraffic() implements NodeRequest<Traffic> {}

  /**
   * What a node has done as a leader since its process started.
   *
   * @param ackLatencyCounts the histogram of all tenants, so empty for a tenant's token
   */
  record Traffic(long monotonicNanos, List<TenantTraffic> tenants, List<Long> ackLatencyCounts) {}

  record TenantTraffic(
      int id,
      String name,
      long appliedCount,
      long refusedCount,
      long trapCount,
      long fuel,
      @Nullable Failure lastRefusal) {}

  /**
   * The operator's override: groups on every running node stop waiting for nodes that are down.
   * Messages that only those nodes hold may be lost.
   *
   * @param acceptsDataLoss whether groups also continue if these nodes held every copy of some
   *     messages. Only then may one of them be running, after it has lost its data.
   * @param seenProcesses {@link ClusterStatus#processes} of the status on which the operator acts.
   *     The request is refused if that is outdated; an empty list skips the check
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record ProceedWithout(
      List<Integer> nodeIds, boolean acceptsDataLoss, List<NodeStatus.ProcessSample> seenProcesses)
      implements NodeRequest<Done> {
    public ProceedWithout(List<Integer> nodeIds, boolean acceptsDataLoss) {
      this(nodeIds, acceptsDataLoss, List.of());
    }

    public ProceedWithout(int nodeId, boolean acceptsDataLoss) {
      this(List.of(nodeId), acceptsDataLoss);
    }
  }

  /**
   * Passes a {@link ProceedWithout} from the node that received it to the others.
   *
   * @param idFloor the id above which the catalog allocates if it enters {@code historyEpoch}
   * @param bootIds the processes of {@code runningNodeIds}, which alone may apply it
   * @param survivingGroupIds the groups of which one of them holds an entry
   * @param survivors those groups, for each running node
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record ApplyOverride(
      long historyEpoch,
      int idFloor,
      List<Integer> downNodeIds,
      List<Integer> lostNodeIds,
      List<Integer> runningNodeIds,
      List<Long> bootIds,
      List<Integer> survivingGroupIds,
      List<Survivor> survivors)
      implements NodeRequest<Done> {}

  /** A running node, and the groups of which it holds an entry. */
  record Survivor(NodeStatus.ProcessSample process, List<Integer> groupIds) {}

  /**
   * Waits briefly for this node's copy of the catalog to reach {@code version}, and describes the
   * copy whether or not it has.
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = NONE)
  record AwaitCatalog(long version) implements NodeRequest<CopyStatus> {}

  /**
   * A node's copy of the catalog.
   *
   * @param isTrusted whether it has caught up since the node started
   * @param leaderId the catalog's leader if the node hears from it, or else 0
   */
  record CopyStatus(long version, boolean isTrusted, int leaderId) {}

  /**
   * Reads a page of this node's copy of the catalog, without its binaries.
   *
   * @param version for the first page, the lowest that is of use; for a later one, that of the
   *     first
   * @param offset 0, or the previous page's {@code nextOffset}
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = NONE)
  record ReadCatalog(long version, int offset) implements NodeRequest<CatalogPage> {}

  /** {@code nextOffset} is 0 in the last page. */
  record CatalogPage(long version, byte[] rows, int nextOffset) {}

  /** Reads one binary of the catalog whose pages had {@code version}, as a page of its own. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = NONE)
  record ReadCatalogBinary(long version, String sha256) implements NodeRequest<CatalogPage> {}

  /** Reads a part of a blob, unverified, or fails with {@link ErrorCode#NOT_FOUND}. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = NONE)
  record ReadBlob(String sha256, long offset, int maxBytes) implements NodeRequest<BlobChunk> {}

  record BlobChunk(byte[] bytes, long totalBytes) {}

  /** Has a node read blobs from {@code sourceId}, and is answered once it has fsynced them all. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record StoreBlobs(List<String> hashes, int sourceId) implements NodeRequest<Done> {}

  /** Asks whether the caller may rely on this node's copies of blobs, and so delete its own. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record ConfirmBlobs(List<String> hashes) implements NodeRequest<LackedBlobs> {}

  record LackedBlobs(List<String> hashes) {}

  /** Loads a deployed binary with its next configuration, and is answered once that has ended. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record PreloadModule(int tenantId, CodeId code, byte[] config) implements NodeRequest<Done> {}

  /**
   * Tells this node the address of a member, when so many have moved that the catalog can elect no
   * leader. The node uses the addresses once it has been told that of every member.
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record ProposeNodeAddress(int nodeId, String address) implements NodeRequest<MissingAddresses> {}

  record MissingAddresses(List<Integer> nodeIds) {}

  /** Makes every running node follow the forward jump of its clock, if it ignores one. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record AcceptTime() implements NodeRequest<AcceptedTime> {}

  /** {@code nodeIds} are those that ignored a jump until this request. */
  record AcceptedTime(List<Integer> nodeIds) {}

  /** Passes an {@link AcceptTime} to a node that has reported a jump, and so understands it. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record AcceptClockJump() implements NodeRequest<Done> {}

  /**
   * Says that a refusal keeps the caller's messages from partitions that have not seen it. The node
   * then sends {@link HoldTimers}.
   *
   * @param streamId or {@link PartitionRequest#ALL_STREAMS}, for all that the token reaches
   */
  @Operation(roles = SEND, effect = IDEMPOTENT)
  record ReportRefusal(int streamId) implements NodeRequest<Done> {}

  /** Has a peer's partitions hold timers, as if each had refused a message of those streams. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record HoldTimers(List<RefusalScope> scopes) implements NodeRequest<Done> {
    /** A node names a scope at most this often. */
    public static final long INTERVAL_MILLIS = 1_000;

    /** The longest that one outage or refusal holds timers. */
    public static final long MAX_HOLD_MILLIS = 10_000;
  }

  /**
   * One stream or, with {@link PartitionRequest#ALL_STREAMS}, those of one tenant or of all.
   *
   * @param hopCount how many stages of a pipeline lie between the delayed stream and this one
   * @param isOverdraft whether it holds no timer, but has clients' messages that forward refused,
   *     because the tenant's forwarded messages have exceeded a quota
   */
  record RefusalScope(int tenantId, int streamId, int hopCount, boolean isOverdraft) {
    public RefusalScope(int tenantId, int streamId) {
      this(tenantId, streamId, 0, false);
    }
  }
}
