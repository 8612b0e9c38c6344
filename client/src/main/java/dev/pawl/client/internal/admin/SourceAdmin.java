package dev.pawl.client.internal.admin;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.protocol.CatalogRequest.ReleaseSourceStart;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.DeleteSource;
import dev.pawl.protocol.PartitionRequest.ListSources;
import dev.pawl.protocol.PartitionRequest.ListedSource;
import dev.pawl.protocol.PartitionRequest.ListedSources;
import dev.pawl.protocol.PartitionRequest.OpenMarks;
import dev.pawl.protocol.PartitionRequest.OpenedMarks;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;

/** Lists and deletes the named sources of a stream, for {@code Admin}. */
public record SourceAdmin(ClusterClient client, int streamId) {
  /** Neither a source nor an open has this value. */
  private static final long UNUSED = 1;

  public static long parseId(String id) {
    if (!id.matches("[0-9a-f]{15}[13579bdf]")) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "'" + id + "' is not the id of a named source");
    }
    return HexFormat.fromHexDigitsToLong(id);
  }

  /** Returns, for each source, what each partition has stored about it. */
  public List<List<ListedSource>> listSources() {
    List<List<ListedSource>> sources = new ArrayList<>();
    TreeMap<Long, List<ListedSource>> page = listPage(Long.MIN_VALUE);
    sources.addAll(page.values());
    while (page.size() == ListSources.PAGE_SIZE) {
      page = listPage(page.lastKey());
      sources.addAll(page.values());
    }
    return sources;
  }

  private TreeMap<Long, List<ListedSource>> listPage(long afterId) {
    TreeMap<Long, List<ListedSource>> page = new TreeMap<>();
    for (ListedSources reply :
        Futures.await(client.callPartitions(streamId, new ListSources(streamId, afterId)))) {
      for (ListedSource source : reply.sources()) {
        page.computeIfAbsent(source.sourceId(), id -> new ArrayList<>()).add(source);
      }
    }
    while (page.size() > ListSources.PAGE_SIZE) {
      page.pollLastEntry();
    }
    return page;
  }

  /**
   * Reads the source's epoch, and fences that producer in every partition before it deletes a mark.
   * A producer that opens the name after the read has a higher epoch, and keeps its marks.
   */
  public void deleteSource(long sourceId, String description) {
    List<OpenedMarks> marks = readMarks(sourceId);
    // A restored source may have only filters, which no open reports.
    boolean isRestored = client.getRouting().partitioner().findOrigin(streamId) != null;
    if (!isRestored && marks.stream().allMatch(reply -> reply.marks().isEmpty())) {
      if (tryReleaseStart(sourceId)) {
        return;
      }
      throw new PawlException(ErrorCode.NOT_FOUND, "the stream has no source " + description);
    }
    long epoch = marks.stream().mapToLong(OpenedMarks::highestEpoch).max().orElseThrow() + 1;
    String partialEffect =
        "source %s may be fenced or deleted in only some partitions".formatted(description);
    List<OpenedMarks> fenced =
        Futures.await(
            Futures.collectEffects(
                client.startCalls(
                    client.listPartitions(streamId),
                    new OpenMarks(streamId, sourceId, epoch, null)),
                partialEffect));
    if (fenced.stream().anyMatch(reply -> reply.highestEpoch() > epoch)) {
      PawlException refusal =
          new PawlException(
              ErrorCode.SOURCE_FENCED,
              "a producer opened source %s after this request began".formatted(description));
      throw fenced.stream()
              .allMatch(reply -> reply.highestEpoch() > epoch || reply.marks().isEmpty())
          ? refusal
          : refusal.toUnknownOutcome(partialEffect);
    }
    try {
      tryReleaseStart(sourceId);
      Futures.await(client.callPartitions(streamId, new DeleteSource(streamId, sourceId, epoch)));
    } catch (PawlException e) {
      throw e.toUnknownOutcome(partialEffect);
    }
  }

  /** Returns whether a Kafka source had stored where this recreated stream starts. */
  private boolean tryReleaseStart(long sourceId) {
    try {
      return Futures.await(
              client.call(Routing.CATALOG_GROUP, new ReleaseSourceStart(streamId, sourceId)))
          .exists();
    } catch (PawlException e) {
      if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
      return false; // A cluster below version 4 has no starts.
    }
  }

  /** Neither request has an effect with {@link #UNUSED}, so no outcome is unknown. */
  private List<OpenedMarks> readMarks(long sourceId) {
    try {
      // A token that may not delete must not fence a producer either.
      Futures.await(
          client.call(
              client.listPartitions(streamId).get(0), new DeleteSource(streamId, UNUSED, UNUSED)));
      return Futures.await(
          client.callPartitions(streamId, new OpenMarks(streamId, sourceId, UNUSED, null)));
    } catch (PawlException e) {
      throw Retries.describeUnsent(e).toException();
    }
  }
}
