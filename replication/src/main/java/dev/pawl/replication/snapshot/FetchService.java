package dev.pawl.replication.snapshot;

import dev.pawl.replication.group.EntryFetcher;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.replica.LocalReplica;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.Message;
import dev.pawl.replication.transport.Message.FetchRequest;
import dev.pawl.replication.transport.Message.FetchResponse;
import dev.pawl.replication.transport.Message.HistoryCoverage;
import dev.pawl.replication.transport.Message.HistoryResponse;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.HistoryGap;
import dev.pawl.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers an {@link EntryFetcher} or a {@link HistoryCopy} from this replica's history, one chunk
 * at a time.
 */
public final class FetchService {
  private static final System.Logger LOGGER = System.getLogger(FetchService.class.getName());

  private final LocalReplica group;
  private boolean isReading;
  private boolean isExporting;

  public FetchService(LocalReplica group) {
    this.group = group;
  }

  /** Ignores a request that arrives during a read; the leader repeats it. */
  public void onRequest(Envelope envelope, FetchRequest request) {
    if (isReading) {
      return;
    }
    isReading = true;
    PayloadCollector collector = new PayloadCollector(request.positions(), group.host.chunkBytes);
    Runnable respond =
        () -> {
          isReading = false;
          group.reply(envelope, new FetchResponse(request, collector.payloads));
        };
    group.log.getWal().readHistory(request.positions().getFirst().index(), collector, respond);
  }

  /** Ignores a request that arrives during an export; its sender repeats it. */
  public void onHistoryRequest(
      Envelope envelope,
      Message.HistoryRequest request,
      HistoryCopy ownCopy,
      ToLongFunction<LogEntry> getProposalMillis) {
    if (isExporting) {
      return;
    }
    isExporting = true;
    LogPosition successor = request.successor();
    // The read sees the history as of now, so a copy that ends during it does not count.
    HistoryCoverage coverage = ownCopy.getCoverage(request);
    Consumer<@Nullable HistoryChunk> respond =
        chunk -> {
          isExporting = false;
          group.reply(
              envelope,
              chunk != null && chunk.entries().isEmpty()
                  ? new HistoryResponse(successor, chunk, coverage)
                  : new HistoryResponse(
                      successor,
                      Objects.requireNonNullElse(chunk, HistoryChunk.EMPTY),
                      HistoryCoverage.UNKNOWN));
        };
    HistoryGap gap = new HistoryGap(successor.index(), successor.term(), request.lastTerm());
    group.log.getWal().exportHistory(gap, group.host.chunkBytes, getProposalMillis, respond);
  }

  /** Collects the requested commands up to the first that is absent, damaged or without inputs. */
  private static final class PayloadCollector implements GroupLog.HistoryVisitor {
    final List<byte[]> payloads = new ArrayList<>();
    private final List<LogPosition> positions;
    private long remainingBytes;

    PayloadCollector(List<LogPosition> positions, int maxBytes) {
      this.positions = positions;
      remainingBytes = maxBytes;
    }

    @Override
    public boolean visit(LogEntry entry) {
      if (entry.type() != LogEntry.COMMAND
          || entry.term() != positions.get(payloads.size()).term()) {
        return false;
      }
      payloads.add(entry.payload());
      remainingBytes -= entry.payload().length;
      return remainingBytes > 0 && payloads.size() < positions.size();
    }

    @Override
    public long getNextIndex(long visitedIndex) {
      return positions.get(payloads.size()).index();
    }

    @Override
    public void onDamage(String description) {
      // Storage has logged and counted the damage, and the leader asks for the other copy.
    }

    /** The leader would repeat its request on the other follower, and stop that too. */
    @Override
    public void onError(RuntimeException error) {
      LOGGER.log(System.Logger.Level.ERROR, "A read of history for the leader failed", error);
    }
  }
}
