package dev.pawl.replication;

import dev.pawl.replication.Message.FetchRequest;
import dev.pawl.replication.Message.FetchResponse;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Answers an {@link EntryFetcher} or a {@link HistoryCopy} from this replica's history, one chunk
 * at a time.
 */
final class FetchService {
  private final Group group;
  private boolean isReading;
  private boolean isExporting;

  FetchService(Group group) {
    this.group = group;
  }

  /** Ignores a request that arrives during a read; the leader repeats it. */
  void onRequest(Envelope envelope, FetchRequest request) {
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
  void onHistoryRequest(Envelope envelope, Message.HistoryRequest request, boolean isBehind) {
    if (isExporting) {
      return;
    }
    isExporting = true;
    LogPosition successor = request.successor();
    group
        .log
        .getWal()
        .exportHistory(
            successor.index(),
            successor.term(),
            group.host.chunkBytes,
            chunk -> {
              isExporting = false;
              group.reply(
                  envelope,
                  new Message.HistoryResponse(
                      successor, chunk, isBehind && chunk.entries().isEmpty()));
            });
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
  }
}
