package dev.pawl.client;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named source's sends to a partition whose mark it does not know yet. Those that fail meanwhile
 * keep their positions, so that no later message overtakes them. The producer's lock guards it.
 */
final class DeferredSends {
  private record Pending(
      int checksum, Message message, int sizeBytes, SendCallback callback, long tag) {}

  /** {@code pending} is null if the send has failed. */
  private record Entry(long sequence, @Nullable Pending pending) {}

  private final NamedSource source;
  private final Chain chain;
  private final List<Entry> entries = new ArrayList<>();

  /** Whether a request to open the partition is in progress. */
  boolean isOpening;

  DeferredSends(NamedSource source, Chain chain) {
    this.source = source;
    this.chain = chain;
  }

  int getSize() {
    return entries.size();
  }

  /** Holds a copy of a message, which counts against the producer's buffer. */
  void add(long sequence, int checksum, Message message, SendCallback callback, long tag) {
    WireWriter storage = new WireWriter();
    Message copy = new Message();
    copy.setToCopy(message, storage);
    Pending pending = new Pending(checksum, copy, storage.getArray().length, callback, tag);
    source.sender.getLedger().reserve(chain, pending.callback(), pending.sizeBytes());
    entries.add(new Entry(sequence, pending));
  }

  /** Keeps the position of a message that is not being sent. */
  void addUnsent(long sequence) {
    if (entries.isEmpty() || entries.get(entries.size() - 1).sequence() != sequence) {
      entries.add(new Entry(sequence, null));
    }
  }

  void rejectAll(Failure failure) {
    entries.replaceAll(
        entry -> {
          Pending pending = entry.pending();
          if (pending != null) {
            source.sender.getLedger().release(chain, pending.callback(), pending.sizeBytes());
            reject(pending, failure);
          }
          return new Entry(entry.sequence(), null);
        });
  }

  /** Repeats the sends in order, once the source has the mark. */
  void admitAll() {
    for (Entry entry : entries) {
      Pending pending = entry.pending();
      if (pending == null) {
        source.reservePosition(chain, entry.sequence());
        continue;
      }
      source.sender.getLedger().release(chain, pending.callback(), pending.sizeBytes());
      try {
        source.admit(
            chain,
            entry.sequence(),
            pending.checksum(),
            pending.message(),
            pending.callback(),
            pending.tag());
      } catch (IllegalArgumentException e) {
        reject(pending, Failure.of(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage())));
      }
    }
  }

  private void reject(Pending pending, Failure failure) {
    source.sender.complete(pending.callback(), pending.tag(), SendStatus.REJECTED, failure);
  }
}
