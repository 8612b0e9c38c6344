package dev.pawl.control.recovery;

import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.node.IdentityStore;
import dev.pawl.control.node.NodeReplicas;
import dev.pawl.control.node.PartitionLoops;
import dev.pawl.control.node.Reconciler;
import dev.pawl.control.rpc.ClusterIdentity;
import dev.pawl.control.rpc.ControlMessage.DiskMarkNotice;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.ClusterStatus.DiskAge;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.NodeStatus.DiskMark;
import dev.pawl.protocol.NodeStatus.MarkScope;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.node.FormatVersions;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.host.ReplicaHost;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.Storage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Lets peers prove that a node has returned with an old disk, on the control loop.
 *
 * <p>In each second in which its logs have grown, a node writes a higher <em>mark</em> to its WAL,
 * and then sends it to its <em>witnesses</em>, which store it too. So a disk whose mark is below a
 * witness's is old. Until all replicas of a boot have recovered, its marks apply only to the groups
 * that have.
 *
 * <p>After a start, a node reads each witness's mark before it replaces it ({@link DiskCheck}), and
 * sets the lost-data flag of the replicas that it proves to be old.
 *
 * <p>A mark is at least the wall clock's milliseconds, which tells an operator the disk's age. The
 * comparison depends on no clock.
 */
public final class DiskRollbackDetector {
  private static final int LOG_ID = Integer.MAX_VALUE - 3;
  private static final int FORMAT_VERSION = 2;
  private static final long INTERVAL_MILLIS = 1_000;
  private static final int WITNESS_COUNT = 3;

  private record Stored(List<DiskMark> marks, List<WitnessLimit> limits, long provenLagMillis) {}

  private record WitnessLimit(int witnessId, long maxMark) {}

  private final int nodeId;
  private final long bootId;
  private final IdentityStore identities;
  private final DiskCheck check;
  private final boolean hasStartedEmpty;
  private final CatalogCopy catalogCopy;
  private final ReplicaHost catalogHost;
  private final PartitionLoops loops;
  private final PeerMessenger peers;
  private final Storage storage;
  private final Timers timers;
  private final Clock clock;
  private final GroupLog log;

  /** This node's own mark, and those of the nodes that it witnesses. */
  private final Map<Integer, DiskMark> marksByNodeId = new TreeMap<>();

  /** The highest mark of this node that a witness has answered with. */
  private long witnessedMark;

  /** The scope of this node's next mark, unless every replica has recovered. */
  private long baseMark;

  private final Set<Integer> scopeGroupIds = new TreeSet<>();

  /**
   * For each witness that has not answered since some start, this disk's mark at that start. A
   * higher one there proves the disk to be old, however far its own has risen since.
   */
  private final Map<Integer, Long> limitsByWitnessId = new TreeMap<>();

  private final long startMark;
  private long provenLagMillis;

  private long lastIndexSum;
  private boolean hasRecovered;
  private boolean hasUnsavedMarks;

  public DiskRollbackDetector(
      int nodeId,
      IdentityStore identities,
      CatalogCopy catalogCopy,
      ReplicaHost catalogHost,
      PartitionLoops loops,
      PeerMessenger peers,
      Storage storage,
      Timers timers,
      Clock clock) {
    this.nodeId = nodeId;
    this.identities = identities;
    bootId = identities.getBootId();
    hasStartedEmpty = identities.findStoredIdentity() == null;
    check =
        new DiskCheck(
            identities,
            catalogHost,
            loops,
            peers,
            this::getWitnessIds,
            this::onWitnessStatus,
            this::storeCheckedMarks);
    this.catalogCopy = catalogCopy;
    this.catalogHost = catalogHost;
    this.loops = loops;
    this.peers = peers;
    this.storage = storage;
    this.timers = timers;
    this.clock = clock;
    log = storage.openLog(LOG_ID);
    if (log.getHardState().length > 0) {
      WireReader reader = new WireReader(log.getHardState());
      FormatVersions.requireSupported("the disk marks", reader.readByte(), FORMAT_VERSION);
      Stored stored = RecordCodec.read(reader, Stored.class);
      stored.marks().forEach(mark -> marksByNodeId.put(mark.nodeId(), mark));
      stored.limits().forEach(limit -> limitsByWitnessId.put(limit.witnessId(), limit.maxMark()));
      provenLagMillis = stored.provenLagMillis();
    }
    startMark = getMark(nodeId);
    DiskMark ownMark = marksByNodeId.get(nodeId);
    if (ownMark != null) {
      mergeMark(ownMark);
    }
  }

  /** An empty disk gets a mark at once, so that its next start does not take it for an old one. */
  public void start() {
    if (hasStartedEmpty) {
      marksByNodeId.put(nodeId, createMark());
      save(() -> {});
    }
    getWitnessIds().forEach(witnessId -> limitsByWitnessId.putIfAbsent(witnessId, startMark));
    check.start(timers);
    scheduleUpdate();
  }

  private void scheduleUpdate() {
    timers.schedule(
        INTERVAL_MILLIS,
        () ->
            loops.gatherLazily(
                Reconciler::getReplicaStatuses,
                statuses -> update(NodeReplicas.collect(catalogHost, statuses))));
  }

  /** A witness answers a mark that is too low with its own, which the node then exceeds. */
  public void onNotice(int fromNodeId, DiskMark mark) {
    if (mark.nodeId() == nodeId) {
      mergeMark(mark);
    } else if (mark.value() > getMark(mark.nodeId())) {
      marksByNodeId.put(mark.nodeId(), mark);
      hasUnsavedMarks = true;
    } else if (mark.value() < getMark(mark.nodeId())) {
      sendMark(fromNodeId, mark.nodeId());
    }
  }

  /** Returns this node's own mark, and those of the nodes that it witnesses. */
  public List<DiskMark> getMarks() {
    return List.copyOf(marksByNodeId.values());
  }

  /** Returns whether all replicas have been normal in this boot, so that the disk is not old. */
  public boolean hasRecovered() {
    return hasRecovered;
  }

  /** Returns by how much witnesses have proven this disk to be old, or 0 once it has recovered. */
  public long getProvenLagMillis() {
    return provenLagMillis;
  }

  private void onWitnessStatus(NodeStatus witness) {
    long limit = limitsByWitnessId.getOrDefault(witness.spec().id(), startMark);
    for (DiskMark mark : witness.diskMarks()) {
      if (mark.nodeId() != nodeId || mark.bootId() == bootId) {
        continue;
      }
      mergeMark(mark);
      MarkScope scope = mark.scope();
      long provenMark =
          scope != null && scope.groupIds().isEmpty() ? scope.baseValue() : mark.value();
      if (provenMark > limit && !hasStartedEmpty && !hasRecovered) {
        provenLagMillis =
            Math.max(provenLagMillis, limit == 0 ? DiskAge.UNKNOWN_LAG : provenMark - limit);
        check.addOldGroups(groupId -> mark.getValue(groupId) > limit);
      }
    }
  }

  /**
   * The flags now hold what the witnesses have proven, so the next start must not prove it again.
   */
  private void storeCheckedMarks() {
    boolean isBehind = witnessedMark > getMark(nodeId);
    if (isBehind) {
      marksByNodeId.put(nodeId, createMark());
    }
    if (limitsByWitnessId.keySet().removeIf(check::isChecked) || isBehind) {
      limitsByWitnessId.replaceAll((_, limit) -> Math.max(limit, baseMark));
      save(() -> {});
    }
  }

  /** Makes the next mark of this node prove all that {@code mark}, an earlier one, does. */
  private void mergeMark(DiskMark mark) {
    witnessedMark = Math.max(witnessedMark, mark.value());
    baseMark = Math.max(baseMark, mark.getBaseValue());
    MarkScope scope = mark.scope();
    if (scope != null && mark.value() > baseMark) {
      scopeGroupIds.addAll(scope.groupIds());
    }
  }

  private DiskMark createMark() {
    long value = Math.max(Math.max(getMark(nodeId), witnessedMark) + 1, clock.getEpochMillis());
    return new DiskMark(
        nodeId,
        value,
        bootId,
        hasRecovered ? null : new MarkScope(baseMark, List.copyOf(scopeGroupIds)));
  }

  private void update(List<ReplicaStatus> replicas) {
    boolean hasJustRecovered =
        !hasRecovered && NodeReplicas.areAllNormal(nodeId, catalogCopy, replicas);
    if (hasJustRecovered) {
      hasRecovered = true;
      provenLagMillis = 0;
      check.finish();
    }

    boolean hasScopeGrown =
        scopeGroupIds.addAll(
            replicas.stream()
                .filter(it -> !it.isRecovering())
                .map(ReplicaStatus::groupId)
                .toList());
    long indexSum = replicas.stream().mapToLong(ReplicaStatus::lastIndex).sum();
    boolean isRaised =
        check.isEvidenceDurable()
            && catalogCopy
                .getCatalog()
                .isEnabled(
                    hasRecovered ? ClusterFeature.DISK_MARKS : ClusterFeature.SCOPED_DISK_MARKS)
            && (indexSum != lastIndexSum
                || witnessedMark > getMark(nodeId)
                || hasScopeGrown
                || hasJustRecovered);
    if (isRaised) {
      lastIndexSum = indexSum;
      marksByNodeId.put(nodeId, createMark());
    }
    if (!isRaised && !hasUnsavedMarks) {
      scheduleUpdate();
      return;
    }
    // A witness that answers during the save still has its limit on the disk.
    List<Integer> receiverIds =
        getWitnessIds().stream()
            .filter(id -> check.isChecked(id) && !limitsByWitnessId.containsKey(id))
            .toList();
    DiskMark savedMark = marksByNodeId.get(nodeId);
    save(
        () -> {
          if (isRaised && savedMark != null) {
            receiverIds.forEach(witnessId -> peers.send(witnessId, new DiskMarkNotice(savedMark)));
          }
          scheduleUpdate();
        });
  }

  private void save(Runnable onDurable) {
    hasUnsavedMarks = false;
    if (catalogCopy.isCurrent()) {
      catalogCopy.getCatalog().getRemovedNodes().stream()
          .map(NodeRow::getId)
          .filter(id -> id != nodeId)
          .forEach(marksByNodeId::remove);
    }
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION);
    List<WitnessLimit> limits =
        limitsByWitnessId.entrySet().stream()
            .map(it -> new WitnessLimit(it.getKey(), it.getValue()))
            .toList();
    RecordCodec.write(writer, Stored.class, new Stored(getMarks(), limits, provenLagMillis));
    log.saveHardState(writer.toByteArray());
    storage.sync(onDurable);
  }

  /** Returns the nodes that follow this one, in the cyclic order of their ids. */
  private List<Integer> getWitnessIds() {
    ClusterIdentity identity = identities.findStoredIdentity();
    List<Integer> nodeIds =
        identity == null
            ? List.of()
            : identity.nodes().stream().map(NodeSpec::id).sorted().toList();
    int index = nodeIds.indexOf(nodeId);
    return IntStream.rangeClosed(1, index < 0 ? 0 : Math.min(WITNESS_COUNT, nodeIds.size() - 1))
        .mapToObj(offset -> nodeIds.get((index + offset) % nodeIds.size()))
        .toList();
  }

  private void sendMark(int receiverId, int markedNodeId) {
    DiskMark mark = marksByNodeId.get(markedNodeId);
    if (mark != null) {
      peers.send(receiverId, new DiskMarkNotice(mark));
    }
  }

  private long getMark(int markedNodeId) {
    DiskMark mark = marksByNodeId.get(markedNodeId);
    return mark == null ? 0 : mark.value();
  }
}
