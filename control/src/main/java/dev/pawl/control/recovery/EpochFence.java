package dev.pawl.control.recovery;

import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.EpochStart;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.protocol.NodeRequest.ClusterEpoch;
import dev.pawl.protocol.Routing;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node from serving clients while its catalog is behind a {@link ClusterEpoch} that it has
 * heard of. A node of the current cluster soon catches up, and former voters that have restarted
 * from old disks never do. Thread-safe.
 */
public final class EpochFence {
  private final CatalogCopy catalogCopy;
  private final AtomicLong heardVersion = new AtomicLong();

  public EpochFence(CatalogCopy catalogCopy) {
    this.catalogCopy = catalogCopy;
  }

  /** Returns the epoch of this node's catalog, or null if it has none. */
  public @Nullable ClusterEpoch findEpoch() {
    Catalog catalog = catalogCopy.getCatalog();
    if (catalog.isEmpty()) {
      return null;
    }
    Assignment assignment = catalog.getAssignment(Routing.CATALOG_GROUP);
    return new ClusterEpoch(assignment.settledVersion(), assignment.settled());
  }

  /** Returns whether {@code version} is the highest so far. */
  public boolean recordVersion(long version) {
    return heardVersion.getAndAccumulate(version, Math::max) < version;
  }

  /** A catalog in a later history epoch has given up the change by an operator's override. */
  public boolean isClosed() {
    Catalog catalog = catalogCopy.getCatalog();
    long version = heardVersion.get();
    return !catalog.isEmpty()
        && catalog.getAssignment(Routing.CATALOG_GROUP).settledVersion() < version
        && EpochStart.getEpochOfVersion(catalog.getVersion())
            <= EpochStart.getEpochOfVersion(version);
  }
}
