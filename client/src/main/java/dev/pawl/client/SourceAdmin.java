package dev.pawl.client;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.DeleteSource;
import dev.pawl.protocol.PartitionRequest.ListSources;
import dev.pawl.protocol.PartitionRequest.ListedSource;
import dev.pawl.protocol.PartitionRequest.ListedSources;
import dev.pawl.protocol.PartitionRequest.OpenedMarks;
import dev.pawl.protocol.PawlException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;

/** Lists and deletes the named sources of a stream, for {@link Admin}. */
record SourceAdmin(PawlClient client, int streamId) {
  /** Neither a source nor an open has this value. */
  private static final long UNUSED = 1;

  static long parseId(String id) {
    if (!id.matches("[0-9a-f]{15}[13579bdf]")) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "'" + id + "' is not the id of a named source");
    }
    return HexFormat.fromHexDigitsToLong(id);
  }

  List<SourceStatus> listSources() {
    List<SourceStatus> sources = new ArrayList<>();
    TreeMap<Long, SourceStatus> page = listPage(Long.MIN_VALUE);
    sources.addAll(page.values());
    while (page.size() == ListSources.PAGE_SIZE) {
      page = listPage(page.lastKey());
      sources.addAll(page.values());
    }
    sources.sort(Comparator.comparing(source -> source.name() == null ? "" : source.name()));
    return sources;
  }

  private TreeMap<Long, SourceStatus> listPage(long afterId) {
    TreeMap<Long, SourceStatus> page = new TreeMap<>();
    for (ListedSources reply :
        PawlClient.await(client.callPartitions(new ListSources(streamId, afterId)))) {
      for (ListedSource source : reply.sources()) {
        String id = HexFormat.of().toHexDigits(source.sourceId());
        page.merge(
            source.sourceId(),
            new SourceStatus(id, source.name(), 1, source.sequence()),
            SourceStatus::merge);
      }
    }
    while (page.size() > ListSources.PAGE_SIZE) {
      page.pollLastEntry();
    }
    return page;
  }

  /**
   * First fences the source's producers in every partition, so an unavailable one leaves all marks.
   */
  void deleteSource(long sourceId, String description) {
    // A token that may not delete must not fence a producer either.
    PawlClient.await(client.call(1, new DeleteSource(streamId, UNUSED, UNUSED)));
    SourceOpen.Opened<OpenedMarks> opened =
        PawlClient.await(new SourceOpen(client, streamId, sourceId, null).openExistingMarks());
    // A restored source may have only filters, which no open reports.
    boolean isRestored = client.getRouting().partitioner().findOrigin(streamId) != null;
    if (!isRestored && opened.joinReplies().stream().allMatch(reply -> reply.marks().isEmpty())) {
      throw new PawlException(ErrorCode.NOT_FOUND, "the stream has no source " + description);
    }
    try {
      PawlClient.await(client.callPartitions(new DeleteSource(streamId, sourceId, opened.epoch())));
    } catch (PawlException e) {
      throw new PawlException(
          ErrorCode.OUTCOME_UNKNOWN,
          "source %s may be deleted in only some partitions, so delete it again: %s"
              .formatted(description, e.getMessage()));
    }
  }
}
