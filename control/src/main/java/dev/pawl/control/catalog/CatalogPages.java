package dev.pawl.control.catalog;

import dev.pawl.control.catalog.CatalogFormat.Entry;
import dev.pawl.control.catalog.CatalogFormat.Kind;
import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.ChangeRow;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.CatalogPage;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.ArrayList;
import java.util.List;

/**
 * One version of the catalog as bounded pages, for a node that replication does not reach. They
 * omit the results of changes, which only a leader reads. Before {@link ClusterFeature#BLOBS},
 * binaries are read one by one, since the node has most of them.
 */
public final class CatalogPages {
  private static final int FULL_PAGE_BYTES = 1 << 20;

  private final Catalog catalog;
  private final List<Row> rows;

  public CatalogPages(Catalog catalog) {
    this.catalog = catalog;
    boolean omitsBinaries = !catalog.isEnabled(ClusterFeature.BLOBS);
    rows =
        catalog
            .streamRows()
            .filter(
                row -> !((omitsBinaries && row instanceof BinaryRow) || row instanceof ChangeRow))
            .toList();
  }

  /** Returns {@code partial} with the rows of {@code page}. */
  public static Catalog applyPage(Catalog partial, CatalogPage page) {
    return partial.apply(CatalogFormat.decodeEntry(page.rows()).mutations());
  }

  public CatalogPage readPage(int offset) {
    if (offset < 0 || offset >= rows.size()) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "offset %d is outside the catalog's %d rows".formatted(offset, rows.size()));
    }
    List<Mutation> mutations = new ArrayList<>();
    int index = offset;
    for (long sizeBytes = 0; index < rows.size() && sizeBytes < FULL_PAGE_BYTES; index++) {
      mutations.add(new Mutation(rows.get(index), false));
      sizeBytes += CatalogFormat.computeSizeBytes(mutations.getLast());
    }
    return createPage(mutations, index < rows.size() ? index : 0);
  }

  public CatalogPage readBinary(String sha256) {
    BinaryRow binary = catalog.findBinary(sha256);
    if (binary == null) {
      throw new PawlException(ErrorCode.NOT_FOUND, "the catalog has no such binary");
    }
    return createPage(List.of(new Mutation(binary, false)), 0);
  }

  private CatalogPage createPage(List<Mutation> mutations, int nextOffset) {
    byte[] encoded = CatalogFormat.encodeEntry(new Entry(mutations, Kind.TRANSACTION));
    return new CatalogPage(catalog.getVersion(), encoded, nextOffset);
  }
}
