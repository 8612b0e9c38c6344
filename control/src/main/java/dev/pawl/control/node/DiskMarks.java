package dev.pawl.control.node;

import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.rpc.ControlMessage.DiskMarkNotice;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.Clock;
import dev.pawl.protocol.ClusterFeature;
import dev.pawl.protocol.FormatVersions;
import dev.pawl.protocol.NodeStatus.DiskMark;
import dev.pawl.protocol.RecordCodec;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import dev.pawl.replication.ReplicaHost;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.Storage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Lets peers prove that a node has returned with an old disk, on the control loop.
 *
 * <p>In each second in which its logs have grown, a node writes a higher <em>mark</em> to its WAL,
 * and then sends it to its <em>witnesses</em>, which store it too. So a disk whose mark is below a
 * witness's is old. A boot raises the mark only once all of its replicas have recovered.
 *
 * <p>A mark is at least the wall clock's milliseconds, which tells an operator the disk's age. The
 * comparison depends on no clock.
 */
public final class DiskMarks {
  private static final int LOG_ID = Integer.MAX_VALUE - 3;
  private static final int FORMAT_VERSION = 2;
  private static final long INTERVAL_MILLIS = 1_000;
  private static final int WITNESS_COUNT = 3;

  private record Stored(List<DiskMark> marks) {}

  private final int nodeId;
  private final long bootId;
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

  private long lastIndexSum;
  private boolean hasRecovered;
  private boolean hasUnsavedMarks;

  public DiskMarks(
      int nodeId,
      long bootId,
      CatalogCopy catalogCopy,
      ReplicaHost catalogHost,
      PartitionLoops loops,
      PeerMessenger peers,
      Storage storage,
      Timers timers,
      Clock clock) {
    this.nodeId = nodeId;
    this.bootId = bootId;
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
      RecordCodec.read(reader, Stored.class)
          .marks()
          .forEach(mark -> marksByNodeId.put(mark.nodeId(), mark));
    }
  }

  public void scheduleUpdate() {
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
      witnessedMark = Math.max(witnessedMark, mark.value());
    } else if (mark.value() > getMark(mark.nodeId())) {
      marksByNodeId.put(mark.nodeId(), mark);
      hasUnsavedMarks = true;
    } else if (mark.value() < getMark(mark.nodeId())) {
      sendMark(fromNodeId, mark.nodeId());
    }
  }

  /** Returns this node's own mark, and those of the nodes that it witnesses. */
  List<DiskMark> getMarks() {
    return List.copyOf(marksByNodeId.values());
  }

  /** Returns whether all replicas have been normal in this boot, so that the disk is not old. */
  boolean hasRecovered() {
    return hasRecovered;
  }

  private void update(List<ReplicaStatus> replicas) {
    hasRecovered = hasRecovered || NodeReplicas.areAllNormal(nodeId, catalogCopy, replicas);
    long indexSum = replicas.stream().mapToLong(ReplicaStatus::lastIndex).sum();
    boolean isRaised =
        hasRecovered
            && catalogCopy.getCatalog().isEnabled(ClusterFeature.DISK_MARKS)
            && (indexSum != lastIndexSum || witnessedMark > getMark(nodeId));
    if (isRaised) {
      lastIndexSum = indexSum;
      long previousMark = Math.max(getMark(nodeId), witnessedMark);
      long value = Math.max(previousMark + 1, clock.getEpochMillis());
      marksByNodeId.put(nodeId, new DiskMark(nodeId, value, bootId));
    }
    if (!isRaised && !hasUnsavedMarks) {
      scheduleUpdate();
      return;
    }
    save(
        () -> {
          if (isRaised) {
            getWitnessIds().forEach(witnessId -> sendMark(witnessId, nodeId));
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
    RecordCodec.write(writer, Stored.class, new Stored(getMarks()));
    log.saveHardState(writer.toByteArray());
    storage.sync(onDurable);
  }

  /** Returns the nodes that follow this one, in the cyclic order of their ids. */
  private List<Integer> getWitnessIds() {
    List<Integer> nodeIds =
        catalogCopy.getCatalog().getNodes().stream().map(NodeRow::getId).sorted().toList();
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
