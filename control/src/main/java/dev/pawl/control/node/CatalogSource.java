package dev.pawl.control.node;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogPages;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.CatalogPage;
import dev.pawl.protocol.NodeRequest.CopyStatus;
import dev.pawl.protocol.NodeRequest.ReadCatalog;
import dev.pawl.protocol.NodeRequest.ReadCatalogBinary;
import dev.pawl.protocol.PawlException;
import java.util.TreeMap;

/** Serves this node's copy of the catalog to its peers, on the control loop. */
public final class CatalogSource {
  /** Shorter than the time after which the catalog's leader takes a node for silent. */
  private static final long AWAIT_TIMEOUT_MILLIS = 100;

  private static final long SNAPSHOT_RETENTION_MILLIS = 60_000;
  private static final int MAX_SNAPSHOT_COUNT = 4;

  private final CatalogCopy catalogCopy;
  private final Timers timers;

  /** The versions that peers are reading. They share most of their memory with the copy. */
  private final TreeMap<Long, CatalogPages> snapshotsByVersion = new TreeMap<>();

  public CatalogSource(CatalogCopy catalogCopy, Timers timers) {
    this.catalogCopy = catalogCopy;
    this.timers = timers;
  }

  public void awaitCatalog(Responder responder, long version) {
    catalogCopy.deferTrustUntil(version);
    catalogCopy.awaitVersion(
        version,
        AWAIT_TIMEOUT_MILLIS,
        _ ->
            responder.reply(
                new CopyStatus(
                    catalogCopy.getCatalog().getVersion(),
                    catalogCopy.isTrusted(),
                    catalogCopy.getLeaderLink().getHeardLeaderId())));
  }

  public CatalogPage readCatalog(ReadCatalog request) {
    if (request.offset() > 0) {
      return getSnapshot(request.version()).readPage(request.offset());
    }
    if (snapshotsByVersion.isEmpty() || snapshotsByVersion.lastKey() < request.version()) {
      takeSnapshot(catalogCopy.getInitializedCatalog());
    }
    return getSnapshot(snapshotsByVersion.lastKey()).readPage(0);
  }

  public CatalogPage readBinary(ReadCatalogBinary request) {
    return getSnapshot(request.version()).readBinary(request.sha256());
  }

  private void takeSnapshot(Catalog catalog) {
    long version = catalog.getVersion();
    snapshotsByVersion.put(version, new CatalogPages(catalog));
    timers.schedule(SNAPSHOT_RETENTION_MILLIS, () -> snapshotsByVersion.remove(version));
    if (snapshotsByVersion.size() > MAX_SNAPSHOT_COUNT) {
      snapshotsByVersion.pollFirstEntry();
    }
  }

  private CatalogPages getSnapshot(long version) {
    CatalogPages snapshot = snapshotsByVersion.get(version);
    if (snapshot == null) {
      throw new PawlException(
          ErrorCode.NOT_FOUND, "version " + version + " of the catalog is no longer retained");
    }
    return snapshot;
  }
}
