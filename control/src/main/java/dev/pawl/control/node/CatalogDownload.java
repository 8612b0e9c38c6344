package dev.pawl.control.node;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogPages;
import dev.pawl.control.catalog.Mutation;
import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.NodeRequest.CatalogPage;
import dev.pawl.protocol.NodeRequest.ReadCatalog;
import dev.pawl.protocol.NodeRequest.ReadCatalogBinary;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * One read of a peer's copy of the catalog into {@code catalogCopy}, on the control loop.
 *
 * @param onEnded runs after a success or a failure
 */
public record CatalogDownload(
    CatalogCopy catalogCopy, PeerMessenger peers, int peerId, Runnable onEnded) {
  private static final long CALL_TIMEOUT_MILLIS = 1_500;

  public void start(long minVersion) {
    readPages(new ReadCatalog(minVersion, 0), Catalog.EMPTY);
  }

  private void readPages(ReadCatalog request, Catalog partial) {
    read(
        request,
        page -> {
          Catalog extended = CatalogPages.applyPage(partial, page);
          if (page.nextOffset() > 0) {
            readPages(new ReadCatalog(page.version(), page.nextOffset()), extended);
          } else if (extended.isEnabled(ClusterFeature.BLOBS)) {
            readBinaries(Collections.emptyIterator(), extended);
          } else {
            readBinaries(extended.getReferencedBinaries().iterator(), extended);
          }
        });
  }

  private void readBinaries(Iterator<String> hashes, Catalog partial) {
    Catalog catalog = partial;
    while (hashes.hasNext() && catalog.getVersion() > catalogCopy.getCatalog().getVersion()) {
      String sha256 = hashes.next();
      BinaryRow known = catalogCopy.getCatalog().findBinary(sha256);
      if (known == null) {
        Catalog before = catalog;
        read(
            new ReadCatalogBinary(before.getVersion(), sha256),
            page -> readBinaries(hashes, CatalogPages.applyPage(before, page)));
        return;
      }
      catalog = catalog.apply(List.of(new Mutation(known, false)));
    }
    catalogCopy.onFetched(catalog);
    onEnded.run();
  }

  private void read(NodeRequest<CatalogPage> request, Consumer<CatalogPage> onPage) {
    peers.call(peerId, Frames.NO_GROUP, request, CALL_TIMEOUT_MILLIS, onPage, _ -> onEnded.run());
  }
}
