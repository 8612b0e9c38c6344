package dev.pawl.control.blob;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.ReadBlob;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.replication.Replica;
import dev.pawl.storage.blob.BlobWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Reads a blob from the first node that has it, a chunk at a time, on the control loop. */
final class BlobDownloader {
  private static final long CHUNK_TIMEOUT_MILLIS = 2_000;

  /** For so long, a node that has not answered is asked after the others. */
  private static final long SILENCE_MEMORY_MILLIS = 10_000;

  enum Outcome {
    COMPLETE,
    NO_SPACE,
    /** Some node has not answered, and the others have no intact copy. */
    UNREACHABLE,
    /** Every node has answered, and none has an intact copy. */
    ABSENT
  }

  private final int nodeId;
  private final int chunkBytes;
  private final CatalogCopy catalogCopy;
  private final PeerMessenger peers;
  private final Timers timers;
  private final Map<Integer, Long> failureMillisByNodeId = new HashMap<>();

  BlobDownloader(
      int nodeId, int chunkBytes, CatalogCopy catalogCopy, PeerMessenger peers, Timers timers) {
    this.nodeId = nodeId;
    this.chunkBytes = chunkBytes;
    this.catalogCopy = catalogCopy;
    this.peers = peers;
    this.timers = timers;
  }

  /**
   * Passes the blob to a writer. After a failure, it starts again with another node and writer.
   *
   * @param firstSourceId the node to ask first, or {@link Replica#NO_NODE}
   * @param createWriter takes the blob's size
   */
  void download(
      String sha256,
      int firstSourceId,
      LongFunction<BlobWriter> createWriter,
      Consumer<Outcome> onEnded) {
    Catalog catalog = catalogCopy.getCatalog();
    List<Integer> likelyIds = new ArrayList<>();
    if (catalog.findBinary(sha256) != null) {
      likelyIds.add(nodeId);
    }
    // The leader has a new blob in memory, and is known to be up.
    likelyIds.add(firstSourceId);
    likelyIds.add(catalogCopy.getLeaderId());
    likelyIds.addAll(StreamHosts.listKeeperIds(catalog, sha256));
    if (!catalog.isEmpty()) {
      likelyIds.addAll(catalog.getAssignment(Routing.CATALOG_GROUP).getHostIds());
    }
    likelyIds.removeIf(id -> id == Replica.NO_NODE);
    new Download(sha256, firstSourceId, likelyIds, createWriter, onEnded).askNextSource();
  }

  private boolean hasFailedRecently(int sourceId) {
    Long failureMillis = failureMillisByNodeId.get(sourceId);
    return failureMillis != null
        && timers.getMonotonicMillis() - failureMillis < SILENCE_MEMORY_MILLIS;
  }

  private final class Download {
    private final String sha256;
    private final int firstSourceId;
    private final LongFunction<BlobWriter> createWriter;
    private final Consumer<Outcome> onEnded;
    private final Set<Integer> unaskedIds;
    private final Set<Integer> askedIds = new HashSet<>();
    private boolean hasListedAllNodes;
    private boolean haveAllAnswered = true;

    Download(
        String sha256,
        int firstSourceId,
        List<Integer> likelyIds,
        LongFunction<BlobWriter> createWriter,
        Consumer<Outcome> onEnded) {
      this.sha256 = sha256;
      this.firstSourceId = firstSourceId;
      this.createWriter = createWriter;
      this.onEnded = onEnded;
      unaskedIds = new LinkedHashSet<>(likelyIds);
    }

    void askNextSource() {
      Optional<Integer> responsiveId =
          unaskedIds.stream()
              .filter(id -> id == firstSourceId || !hasFailedRecently(id))
              .findFirst();
      if (responsiveId.isEmpty() && !hasListedAllNodes) {
        hasListedAllNodes = true;
        catalogCopy.getCatalog().getNodes().forEach(node -> unaskedIds.add(node.getId()));
        unaskedIds.removeAll(askedIds);
        askNextSource();
      } else if (unaskedIds.isEmpty()) {
        onEnded.accept(haveAllAnswered ? Outcome.ABSENT : Outcome.UNREACHABLE);
      } else {
        int sourceId = responsiveId.orElse(unaskedIds.iterator().next());
        unaskedIds.remove(sourceId);
        askedIds.add(sourceId);
        readChunk(sourceId, 0, null);
      }
    }

    private void readChunk(int sourceId, long offset, @Nullable BlobWriter writer) {
      peers.call(
          sourceId,
          Frames.NO_GROUP,
          new ReadBlob(sha256, offset, chunkBytes),
          CHUNK_TIMEOUT_MILLIS,
          chunk -> {
            failureMillisByNodeId.remove(sourceId);
            writeChunk(
                sourceId,
                offset,
                chunk.bytes(),
                writer != null ? writer : createWriter.apply(chunk.totalBytes()));
          },
          failure -> {
            if (failure.code() != ErrorCode.NOT_FOUND) {
              haveAllAnswered = false;
              failureMillisByNodeId.put(sourceId, timers.getMonotonicMillis());
            }
            if (writer != null) {
              writer.abort();
            }
            askNextSource();
          });
    }

    private void writeChunk(int sourceId, long offset, byte[] chunk, BlobWriter writer) {
      long endOffset = offset + chunk.length;
      writer.append(
          chunk,
          result -> {
            switch (result) {
              case INCOMPLETE -> readChunk(sourceId, endOffset, writer);
              case MISMATCH -> askNextSource();
              case NO_SPACE -> onEnded.accept(Outcome.NO_SPACE);
              case COMPLETE -> onEnded.accept(Outcome.COMPLETE);
            }
          });
    }
  }
}
