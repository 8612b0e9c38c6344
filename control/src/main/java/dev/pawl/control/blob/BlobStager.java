package dev.pawl.control.blob;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.RestoresRow;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.protocol.CatalogRequest.BlobUses;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.StoreBlobs;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.replication.quorum.Membership;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Makes blobs as durable as an entry of the catalog before an entry names them, and keeps nodes
 * from deleting those that a request is using. It serves one term of the catalog's leader: a later
 * leader needs none of its pins, since this one can then commit nothing more.
 */
public final class BlobStager {
  private static final long MIN_TIMEOUT_MILLIS = 3_000;
  private static final long TIMEOUT_MILLIS_PER_BLOB = 20;
  private static final long MIN_BYTES_PER_MILLI = 1 << 10;

  private final int nodeId;
  private final CatalogWriter writer;
  private final NodeBlobs blobs;
  private final PeerMessenger peers;
  private final Supplier<Membership> catalogMembership;
  private final Map<String, Integer> pinCountsByHash = new HashMap<>();

  public BlobStager(
      int nodeId,
      CatalogWriter writer,
      NodeBlobs blobs,
      PeerMessenger peers,
      Supplier<Membership> catalogMembership) {
    this.nodeId = nodeId;
    this.writer = writer;
    this.blobs = blobs;
    this.peers = peers;
    this.catalogMembership = catalogMembership;
  }

  /**
   * Has a quorum of the catalog's voters fsync {@code contentsByHash}. Exactly one callback runs.
   *
   * @param onStaged takes the action that ends the pins, which it must run once the blobs are named
   *     or never will be
   */
  public void stage(
      Map<String, byte[]> contentsByHash,
      Consumer<Runnable> onStaged,
      Consumer<Failure> onFailure) {
    List<String> hashes = List.copyOf(contentsByHash.keySet());
    if (hashes.isEmpty()) {
      onStaged.accept(() -> {});
      return;
    }
    hashes.forEach(this::pin);
    contentsByHash.forEach(blobs::addOffer);
    Runnable release =
        () -> {
          hashes.forEach(this::unpin);
          hashes.forEach(blobs::withdrawOffer);
        };
    long sizeBytes = contentsByHash.values().stream().mapToLong(bytes -> bytes.length).sum();
    new Staging(
            () -> onStaged.accept(release),
            failure -> {
              release.run();
              onFailure.accept(failure);
            })
        .start(hashes, sizeBytes);
  }

  /** Like {@link NodeBlobs#read}. The pin keeps the blob from moving past the search for it. */
  public void read(String sha256, Consumer<byte[]> onRead, Consumer<Failure> onFailure) {
    pin(sha256);
    blobs.read(
        writer.getCatalog(),
        sha256,
        bytes -> {
          unpin(sha256);
          onRead.accept(bytes);
        },
        failure -> {
          unpin(sha256);
          onFailure.accept(failure);
        });
  }

  /** Runs {@code onFound} if some node has each of {@code hashes}, or else {@code onFailure}. */
  public void findAll(Iterator<String> hashes, Runnable onFound, Consumer<Failure> onFailure) {
    while (hashes.hasNext()) {
      String sha256 = hashes.next();
      if (!blobs.isLocal(writer.getCatalog(), sha256)) {
        read(sha256, _ -> findAll(hashes, onFound, onFailure), onFailure);
        return;
      }
    }
    onFound.run();
  }

  /** A restore sends its blobs before its streams, perhaps to an earlier leader. */
  public BlobUses findUses(Catalog catalog, List<String> hashes) {
    RestoresRow restores = catalog.getRestores();
    boolean isRestoring = restores.firstTenantId() != 0 && !restores.isPartlyDiscarded();
    return new BlobUses(
        hashes.stream()
            .filter(
                sha256 ->
                    pinCountsByHash.containsKey(sha256)
                        || (isRestoring && !catalog.isBinaryReferenced(sha256)))
            .toList(),
        hashes.stream().filter(catalog::isBinaryReferenced).toList());
  }

  private void pin(String sha256) {
    pinCountsByHash.merge(sha256, 1, Integer::sum);
  }

  private void unpin(String sha256) {
    pinCountsByHash.computeIfPresent(sha256, (_, count) -> count == 1 ? null : count - 1);
  }

  private final class Staging {
    private final Runnable onStaged;
    private final Consumer<Failure> onFailure;
    private final Set<Integer> holderIds = new HashSet<>();
    private final Set<Integer> unansweredIds = new HashSet<>();
    private final Map<Integer, String> reasonsByNodeId = new TreeMap<>();
    private boolean isDecided;

    Staging(Runnable onStaged, Consumer<Failure> onFailure) {
      this.onStaged = onStaged;
      this.onFailure = onFailure;
    }

    void start(List<String> hashes, long sizeBytes) {
      for (int voterId : catalogMembership.get().getAllVoters()) {
        unansweredIds.add(voterId);
        peers.call(
            voterId,
            Frames.NO_GROUP,
            new StoreBlobs(hashes, nodeId),
            MIN_TIMEOUT_MILLIS
                + TIMEOUT_MILLIS_PER_BLOB * hashes.size()
                + sizeBytes / MIN_BYTES_PER_MILLI,
            _ -> {
              holderIds.add(voterId);
              onAnswer(voterId);
            },
            failure -> {
              reasonsByNodeId.put(voterId, failure.message());
              onAnswer(voterId);
            });
      }
    }

    private void onAnswer(int voterId) {
      unansweredIds.remove(voterId);
      if (isDecided) {
        return;
      }
      isDecided = true;
      if (!writer.isOpen()) {
        onFailure.accept(CatalogWriter.NOT_LEADER);
      } else if (catalogMembership.get().hasQuorum(holderIds::contains)) {
        onStaged.run();
      } else if (unansweredIds.isEmpty()) {
        onFailure.accept(
            Failure.of(
                ErrorCode.UNAVAILABLE,
                "nothing was changed: too few of the catalog's voters stored the code; by node: "
                    + reasonsByNodeId));
      } else {
        isDecided = false;
      }
    }
  }
}
