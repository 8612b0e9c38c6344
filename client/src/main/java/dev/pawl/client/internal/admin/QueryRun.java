package dev.pawl.client.internal.admin;

import dev.pawl.client.internal.admin.Listings.Page;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstancePage;
import dev.pawl.protocol.PartitionRequest.QueryInstances;
import dev.pawl.protocol.PartitionRequest.QueryPage;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.InstanceQuery;
import dev.pawl.protocol.values.InstanceQuery.Summary;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one query on a stream's partitions, and sums their counts. Not thread-safe. */
public final class QueryRun {
  /** Most filters match few instances, so that the first page covers many partitions. */
  private static final int FIRST_PAGE_READ_COUNT = 16;

  private final Listings listings;
  private final int streamId;
  private final String module;
  private final InstanceQuery query;
  private Summary summary = Summary.EMPTY;

  public QueryRun(Listings listings, int streamId, String module, InstanceQuery query) {
    this.listings = listings;
    this.streamId = streamId;
    this.module = module;
    this.query = query;
  }

  /** Passes every match to {@code action}. If that is null, the partitions send only counts. */
  public Summary runToEnd(@Nullable Consumer<Instance> action) {
    try {
      listings.forEachPage(
          streamId,
          token -> new QueryInstances(streamId, module, query, action == null, token),
          QueryPage::nextPageToken,
          /* partialEffect= */ null,
          page -> {
            summary = summary.add(page.summary());
            if (action != null) {
              page.instances().forEach(action);
            }
          });
    } catch (PawlException e) {
      throw Listings.explainOldNode(e, "a query");
    }
    return summary;
  }

  public Page<Instance> readPage(@Nullable String pageToken) {
    try {
      return listings.joinInstancePages(
          streamId,
          pageToken,
          pageToken == null && query.where() != null ? FIRST_PAGE_READ_COUNT : 1,
          token -> new QueryInstances(streamId, module, query, /* isCountOnly= */ false, token),
          page -> {
            summary = summary.add(page.summary());
            return new InstancePage(page.instances(), page.nextPageToken());
          });
    } catch (PawlException e) {
      throw Listings.explainOldNode(e, "a query");
    }
  }

  /** Returns the counts of the pages that were read. */
  public Summary getSummary() {
    return summary;
  }
}
