package dev.pawl.control.blob;

import dev.pawl.control.blob.BlobDownloader.Outcome;
import dev.pawl.control.blob.StreamHosts.Need;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.BlobChunk;
import dev.pawl.protocol.NodeRequest.ConfirmBlobs;
import dev.pawl.protocol.NodeRequest.LackedBlobs;
import dev.pawl.protocol.NodeRequest.ReadBlob;
import dev.pawl.protocol.NodeRequest.StoreBlobs;
import dev.pawl.protocol.NodeStatus.BlobStatus;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.replication.Replica;
import dev.pawl.storage.blob.BlobStore;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps on this node the blobs that it {@linkplain Need needs}, and serves its blobs to peers. Only
 * the control loop calls it.
 */
public final class NodeBlobs {
  public static final int DEFAULT_CHUNK_BYTES = 256 << 10;

  private static final int MAX_PENDING_READ_COUNT = 64;
  private static final int MAX_REMOTE_READ_COUNT = 8;
  private static final int MAX_LISTED_MODULE_COUNT = 5;

  private record Offer(byte[] bytes, int holderCount) {}

  private final BlobStore store;
  private final StreamHosts hosts;
  private final CatalogCopy catalogCopy;
  private final Timers timers;
  private final BlobDownloader downloader;
  private final BlobFetcher fetcher;
  private final BlobCollector collector;
  private final TaskLimiter remoteReads = new TaskLimiter(MAX_REMOTE_READ_COUNT);
  private final Map<String, Offer> offersByHash = new HashMap<>();
  private int pendingReadCount;

  public NodeBlobs(
      int nodeId,
      int chunkBytes,
      BlobStore store,
      StreamHosts hosts,
      CatalogCopy catalogCopy,
      PeerMessenger peers,
      Timers timers) {
    this.store = store;
    this.hosts = hosts;
    this.catalogCopy = catalogCopy;
    this.timers = timers;
    downloader = new BlobDownloader(nodeId, chunkBytes, catalogCopy, peers, timers);
    fetcher = new BlobFetcher(store, downloader, this::isNeeded, this::classify);
    collector = new BlobCollector(store, catalogCopy, peers, timers);
    store.setLossListener(this::classify);
  }

  public void start() {
    fetcher.scheduleRetries(timers, catalogCopy::getCatalog);
    collector.scheduleRound();
  }

  /** Takes a stream's row from before a change, or from after it. */
  public void onStreamChanged(@Nullable StreamRow stream) {
    if (stream != null) {
      stream.listBinaryHashes().forEach(this::classify);
    }
  }

  /** Call it when {@link StreamHosts#update} returns true. */
  public void onHostingChanged() {
    Set<String> namedHashes = catalogCopy.getCatalog().getReferencedBinaries();
    store.getHashes().stream().filter(it -> !namedHashes.contains(it)).forEach(this::classify);
    namedHashes.forEach(this::classify);
  }

  /** Returns whether a blob of a hosted stream waits for its first fetch. Thread-safe. */
  public boolean isFetching() {
    return fetcher.hasUntriedHostedBlobs();
  }

  /** Returns false once the cluster may remove this node without losing a copy. */
  public boolean mayHoldBlobs() {
    return hosts.hasAnyGroup() || !store.getHashes().isEmpty();
  }

  public BlobStatus getStatus() {
    Map<String, Outcome> failures = fetcher.getFailures();
    return new BlobStatus(
        failures.size() - Collections.frequency(failures.values(), Outcome.ABSENT),
        failures.keySet().stream()
            .filter(sha256 -> failures.get(sha256) == Outcome.ABSENT && catalogCopy.isCurrent())
            .flatMap(sha256 -> catalogCopy.getCatalog().findModulesRunning(sha256))
            .distinct()
            .limit(MAX_LISTED_MODULE_COUNT)
            .toList());
  }

  /**
   * Reads a binary or a configuration from a row of {@code catalog}, from this node's disk or from
   * a peer. It fails with {@link ErrorCode#NOT_FOUND} only if every node has said that it lacks it.
   */
  public void read(
      Catalog catalog, String sha256, Consumer<byte[]> onRead, Consumer<Failure> onFailure) {
    byte[] resident = findInMemory(catalog, sha256);
    Runnable readFile =
        () ->
            store.readAll(
                sha256,
                bytes -> {
                  if (bytes != null) {
                    onRead.accept(bytes);
                  } else {
                    readFromPeers(sha256, onRead, onFailure);
                  }
                });
    if (resident != null) {
      onRead.accept(resident);
    } else if (fetcher.isUntried(sha256)) {
      fetcher.fetchNow(sha256, Replica.NO_NODE, _ -> readFile.run());
    } else {
      readFile.run();
    }
  }

  public void serveChunk(Responder responder, ReadBlob request) {
    if (request.offset() < 0 || request.maxBytes() < 1) {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "invalid range in " + request);
    }
    int maxBytes = Math.min(request.maxBytes(), DEFAULT_CHUNK_BYTES);
    byte[] resident = findInMemory(catalogCopy.getCatalog(), request.sha256());
    if (resident != null) {
      int start = (int) Math.min(request.offset(), resident.length);
      byte[] bytes =
          Arrays.copyOfRange(resident, start, Math.min(start + maxBytes, resident.length));
      responder.reply(new BlobChunk(bytes, resident.length));
    } else if (pendingReadCount >= MAX_PENDING_READ_COUNT) {
      responder.fail(ErrorCode.UNAVAILABLE, "too many reads of blobs are pending");
    } else {
      pendingReadCount++;
      store.readChunk(
          request.sha256(),
          request.offset(),
          maxBytes,
          chunk -> {
            pendingReadCount--;
            if (chunk == null) {
              responder.fail(ErrorCode.NOT_FOUND, "this node lacks blob " + request.sha256());
            } else {
              responder.reply(new BlobChunk(chunk.bytes(), chunk.totalBytes()));
            }
          });
    }
  }

  public void storeBlobs(Responder responder, StoreBlobs request) {
    Set<Outcome> outcomes = EnumSet.of(Outcome.COMPLETE);
    Countdown unfinished =
        new Countdown(
            request.hashes().size(),
            () -> {
              if (outcomes.size() == 1) {
                responder.reply(new Done());
              } else {
                responder.fail(
                    ErrorCode.UNAVAILABLE,
                    outcomes.contains(Outcome.NO_SPACE)
                        ? "its volume is full"
                        : "it cannot read from node " + request.sourceId());
              }
            });
    for (String sha256 : request.hashes()) {
      fetcher.fetchNow(
          sha256,
          request.sourceId(),
          outcome -> {
            outcomes.add(outcome);
            unfinished.countDown();
          });
      classify(sha256);
    }
  }

  public LackedBlobs confirmBlobs(ConfirmBlobs request) {
    request.hashes().forEach(collector::excludeFromRound);
    return new LackedBlobs(request.hashes().stream().filter(it -> !store.contains(it)).toList());
  }

  boolean isLocal(Catalog catalog, String sha256) {
    return store.contains(sha256) || findInMemory(catalog, sha256) != null;
  }

  /** Serves {@code bytes} from memory, until as many calls of {@link #withdrawOffer}. */
  void addOffer(String sha256, byte[] bytes) {
    offersByHash.merge(
        sha256, new Offer(bytes, 1), (old, _) -> new Offer(old.bytes(), old.holderCount() + 1));
  }

  void withdrawOffer(String sha256) {
    offersByHash.computeIfPresent(
        sha256,
        (_, old) -> old.holderCount() == 1 ? null : new Offer(old.bytes(), old.holderCount() - 1));
  }

  private byte @Nullable [] findInMemory(Catalog catalog, String sha256) {
    BinaryRow row = catalog.findBinary(sha256);
    Offer offer = offersByHash.get(sha256);
    if (row != null) {
      return row.wasm();
    }
    return offer == null ? null : offer.bytes();
  }

  private void readFromPeers(String sha256, Consumer<byte[]> onRead, Consumer<Failure> onFailure) {
    remoteReads.submit(
        onFinished -> {
          MemoryWriter writer = new MemoryWriter(sha256);
          downloader.download(
              sha256,
              Replica.NO_NODE,
              writer::reset,
              outcome -> {
                onFinished.run();
                if (outcome == Outcome.COMPLETE) {
                  onRead.accept(writer.getBytes());
                } else if (outcome == Outcome.ABSENT) {
                  onFailure.accept(Failure.of(ErrorCode.NOT_FOUND, "no node has blob " + sha256));
                } else {
                  onFailure.accept(
                      Failure.of(ErrorCode.UNAVAILABLE, "no running node has blob " + sha256));
                }
              });
        });
  }

  private boolean isNeeded(String sha256) {
    return hosts.getNeed(catalogCopy.getCatalog(), sha256) != Need.NONE;
  }

  private void classify(String sha256) {
    Need need = hosts.getNeed(catalogCopy.getCatalog(), sha256);
    fetcher.setUnmetNeed(sha256, store.contains(sha256) ? Need.NONE : need);
    collector.setSurplus(
        sha256, need == Need.NONE && store.contains(sha256) && !fetcher.isPending(sha256));
  }
}
