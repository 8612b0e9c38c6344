package dev.pawl.client.internal.transport;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses the addresses that a client with no connection dials: a few at first, and twice as many
 * after each second. Hundreds of TLS handshakes at once would all time out. Thread-safe.
 */
final class DialOrder {
  private static final int FIRST_DIAL_COUNT = 8;
  private static final long DOUBLING_MILLIS = 1_000;
  private static final long CONNECTED = Long.MAX_VALUE;

  private final long seed;
  private final AtomicLong firstDialMillis = new AtomicLong(CONNECTED);

  DialOrder(long seed) {
    this.seed = seed;
  }

  void onConnected() {
    firstDialMillis.set(CONNECTED);
  }

  List<String> chooseAddresses(Collection<String> addresses, long nowMillis) {
    List<String> shuffled = new ArrayList<>(addresses);
    Collections.shuffle(shuffled, new Random(seed));
    long doublingCount =
        (nowMillis - firstDialMillis.accumulateAndGet(nowMillis, Math::min)) / DOUBLING_MILLIS;
    long count = (long) FIRST_DIAL_COUNT << Math.min(doublingCount, Integer.SIZE);
    return shuffled.subList(0, (int) Math.min(count, shuffled.size()));
  }
}
