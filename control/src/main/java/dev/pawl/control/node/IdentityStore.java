package dev.pawl.control.node;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogFormat1;
import dev.pawl.control.catalog.Row.ClusterRow;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.rpc.ClusterIdentity;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Routing.NodeAddress;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.node.FormatVersions;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.Format1Check;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.Storage;
import dev.pawl.storage.disk.ForeignDataException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The node's cluster and its peers' addresses. After a power loss, the catalog can be read only
 * once it has elected a leader, which needs both, so they are stored apart from it: as the hard
 * state of a log that has no entries. Only {@link #getClusterId} is called off the control loop.
 *
 * <p>A node whose configured address is not the one that its cluster has for it may be a copy. It
 * must neither reach the original's peers nor send clients to them, so it acts as if it had no
 * cluster until it learns that the cluster has registered its address.
 */
public final class IdentityStore {
  private static final int GROUP_ID = Integer.MAX_VALUE;
  private static final int FORMAT_VERSION = 2;

  private record Stored(int nodeId, ClusterIdentity identity) {}

  private final int nodeId;
  private final String address;
  private final long bootId;
  private final int loopCount;
  private final Storage storage;
  private final GroupLog log;
  private final PeerDirectory directory;
  private final Map<Integer, String> addressesByNode = new HashMap<>();
  private @Nullable ClusterIdentity storedIdentity;

  /** The stored identity, unless that has another address for this node. */
  private volatile @Nullable ClusterIdentity identity;

  /** Whether the node's first identity is not durable yet, so that a crash would undo it. */
  private boolean isJoining;

  /** Reads the stored identity, and throws if it was written by another node. */
  public IdentityStore(
      NodeSpec self, long bootId, int loopCount, Storage storage, PeerDirectory directory) {
    nodeId = self.id();
    address = self.address();
    this.bootId = bootId;
    this.loopCount = loopCount;
    this.storage = storage;
    this.directory = directory;
    log = storage.openLog(GROUP_ID);
    if (log.getHardState().length > 0) {
      Stored stored = readStored(new WireReader(log.getHardState()));
      if (stored.nodeId() != nodeId) {
        throw new IllegalStateException(
            "the data directory was written with node id %d, but this node has node id %d"
                .formatted(stored.nodeId(), nodeId));
      }
      storedIdentity = stored.identity().withLoopCount(loopCount);
      identity = hasOwnAddress(storedIdentity) ? storedIdentity : null;
      storage.setOwner(storedIdentity.clusterId(), nodeId);
    }
  }

  /** A {@link Format1Check}: the catalog in the store must be of the cluster that the WAL names. */
  public static void checkCatalogCluster(Format1Check.StoredGroups groups) throws IOException {
    byte[] row = groups.findRow(Routing.CATALOG_GROUP, "cluster".getBytes(StandardCharsets.UTF_8));
    if (row == null) {
      return;
    }
    WireReader reader = new WireReader(row);
    FormatVersions.requireSupported("the catalog", reader.readByte(), 1);
    long storeClusterId = ((ClusterRow) CatalogFormat1.readRow(reader)).clusterId();
    byte[] hardState = groups.getHardState(GROUP_ID);
    long walClusterId =
        hardState.length == 0
            ? NodeStatus.NO_CLUSTER
            : readStored(new WireReader(hardState)).identity().clusterId();
    if (storeClusterId != walClusterId) {
      throw new ForeignDataException(
          "data/state belongs to cluster %x, but data/wal belongs to %s"
              .formatted(
                  storeClusterId,
                  hardState.length == 0 ? "none" : "cluster " + Long.toHexString(walClusterId)));
    }
  }

  public int getLoopCount() {
    return loopCount;
  }

  /** Returns the configured peers if the disk lists no other node. It may predate their joining. */
  public List<Integer> getUnlistedPeerIds() {
    ClusterIdentity current = identity;
    return current == null || current.nodes().size() > 1
        ? List.of()
        : directory.getConfiguredPeerIds().stream().filter(id -> id != nodeId).sorted().toList();
  }

  public long getBootId() {
    return bootId;
  }

  /** Returns whether this process has been running since before its cluster was created. */
  public boolean isInitialBoot() {
    return getIdentity().initialBootIds().contains(bootId);
  }

  public long getClusterId() {
    ClusterIdentity current = identity;
    return current == null ? NodeStatus.NO_CLUSTER : current.clusterId();
  }

  public @Nullable ClusterIdentity findIdentity() {
    return identity;
  }

  /** Returns the identity even while the node waits for its address to be registered. */
  public @Nullable ClusterIdentity findStoredIdentity() {
    return storedIdentity;
  }

  public long getStoredClusterId() {
    return storedIdentity == null ? NodeStatus.NO_CLUSTER : storedIdentity.clusterId();
  }

  /** Returns the other address that keeps this node out of its cluster, or null. */
  public @Nullable String findRegisteredAddress() {
    return storedIdentity == null || identity != null
        ? null
        : storedIdentity.getAddress(nodeId, address);
  }

  public boolean hasOwnAddress(ClusterIdentity candidate) {
    return candidate.getAddress(nodeId, address).equals(address);
  }

  public String describeAddressMismatch(String registeredAddress) {
    return ("node %d is configured with the address %s, but its cluster has %s for it, so it does"
            + " not join; if the node has moved, run 'pawl node set-address %1$d %2$s'")
        .formatted(nodeId, address, registeredAddress);
  }

  /** Throws {@link ErrorCode#NOT_INITIALIZED} while the node waits for its address. */
  public void requireRegisteredAddress() {
    String registeredAddress = findRegisteredAddress();
    if (registeredAddress != null) {
      throw new PawlException(
          ErrorCode.NOT_INITIALIZED, describeAddressMismatch(registeredAddress));
    }
  }

  /** Throws {@link ErrorCode#UNAVAILABLE} while a crash would take the node out of its cluster. */
  public void requireDurable() {
    if (isJoining) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "node " + nodeId + " is joining a cluster, and its disk has not stored that yet");
    }
  }

  /** Returns whether this node has learned of its own removal from the cluster. */
  public boolean isRemoved() {
    return storedIdentity != null && !storedIdentity.hasNode(nodeId);
  }

  /** Throws {@link ErrorCode#NOT_FOUND} if this node has learned of its own removal. */
  public void requireNotRemoved() {
    if (isRemoved()) {
      throw new PawlException(
          ErrorCode.NOT_FOUND, "node " + nodeId + " was removed, so it accepts no addresses");
    }
  }

  /**
   * Throws {@link ErrorCode#NOT_INITIALIZED} if this node was removed, and runs at another address
   * than it had then. Its identity lacks that address, so it is read from {@code catalog}.
   */
  public void requireNoMoveAfterRemoval(Catalog catalog) {
    NodeRow self = catalog.findNode(nodeId);
    if (isRemoved() && (self == null || !self.spec().address().equals(address))) {
      throw new PawlException(
          ErrorCode.NOT_INITIALIZED,
          "node %d was removed, and its cluster has not registered %s for it; stop this process"
              .formatted(nodeId, address));
    }
  }

  /** Returns the routing of {@code catalog}, whose addresses may be older than this node's. */
  public Routing createRouting(Catalog catalog) {
    Routing routing = catalog.createRouting();
    ClusterIdentity current = getIdentity();
    if (current.addressRevision() <= catalog.getCluster().addressRevision()) {
      return routing;
    }
    List<NodeAddress> nodes =
        routing.nodes().stream()
            .filter(node -> current.hasNode(node.nodeId()))
            .map(node -> new NodeAddress(node.nodeId(), current.getAddress(node.nodeId(), "")))
            .toList();
    return new Routing(
        routing.revision(),
        routing.partitioner(),
        nodes,
        routing.replicaIdsByGroup(),
        routing.lastUniformStreamId(),
        routing.clusterVersion());
  }

  /** Returns the identity, or throws {@link ErrorCode#NOT_INITIALIZED}. */
  public ClusterIdentity getIdentity() {
    requireRegisteredAddress();
    ClusterIdentity current = identity;
    if (current == null) {
      throw new PawlException(
          ErrorCode.NOT_INITIALIZED,
          ("node %d belongs to no cluster yet; a member of its cluster brings it back if it has lost"
                  + " its data; to create a new cluster, run 'pawl cluster init'")
              .formatted(nodeId));
    }
    return current;
  }

  /** Adopts the nodes of the committed catalog. */
  public void onCatalog(Catalog catalog) {
    ClusterIdentity previous = getIdentity();
    ClusterIdentity next =
        new ClusterIdentity(
            previous.clusterId(),
            loopCount,
            catalog.getNodes().stream().map(NodeRow::spec).toList(),
            previous.initialBootIds(),
            null,
            catalog.getCluster().addressRevision());
    // An older catalog, which a restart replays, must not remove newer peers or addresses.
    if (next.addressRevision() >= previous.addressRevision()
        && previous.nodes().stream().allMatch(node -> catalog.findNode(node.id()) != null)
        && !next.equals(previous)) {
      save(next, () -> {});
      for (NodeSpec node : previous.nodes()) {
        if (!next.hasNode(node.id()) && addressesByNode.remove(node.id()) != null) {
          directory.removePeer(node.id());
        }
      }
    }
  }

  /** Sets the address of a node, unless it is a known member. */
  public void suggestAddress(int peerId, String address) {
    ClusterIdentity current = identity;
    if (!address.equals(addressesByNode.get(peerId))
        && (current == null || !current.hasNode(peerId))) {
      setAddress(peerId, address);
    }
  }

  public void save(ClusterIdentity next, Runnable onDurable) {
    isJoining |= storedIdentity == null;
    storedIdentity = next;
    identity = next;
    publishAddresses();
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION);
    RecordCodec.write(writer, Stored.class, new Stored(nodeId, next));
    log.saveHardState(writer.toByteArray());
    storage.sync(
        () -> {
          isJoining = false;
          storage.setOwner(next.clusterId(), nodeId);
          onDurable.run();
        });
  }

  public void publishAddresses() {
    getIdentity().nodes().forEach(node -> setAddress(node.id(), node.address()));
  }

  private void setAddress(int peerId, String address) {
    if (peerId != nodeId && !address.equals(addressesByNode.put(peerId, address))) {
      directory.setPeerAddress(peerId, address);
    }
  }

  private static Stored readStored(WireReader in) {
    if (FormatVersions.requireSupported("the node's identity", in.readByte(), FORMAT_VERSION) > 1) {
      return RecordCodec.read(in, Stored.class);
    }
    return new Stored(
        in.readCount(),
        new ClusterIdentity(
            in.readVarint(),
            in.readCount(),
            in.readList(CatalogFormat1::readNodeSpec),
            in.readList(WireReader::readVarint),
            in.readBoolean()
                ? new ClusterIdentity.Genesis(
                    CatalogFormat1.readPartitioner(in),
                    in.readList(WireReader::readCount),
                    ClusterFeature.FIRST_VERSION)
                : null,
            0));
  }
}
