package dev.pawl.bench.workload;

import java.util.stream.IntStream;

/** Sends 20% of the messages to every thousandth key. Both groups of keys report in rotation. */
final class FleetKeySelector implements KeySelector {
  private static final int KEYS_PER_BUSY_KEY = 1_000;
  private static final double BUSY_TRAFFIC_SHARE = 0.2;

  private final int[] busyIndexes;
  private final int[] regularIndexes;
  private final double trafficShare;
  private final double busyFraction;
  private double busyCredit;
  private int busyCursor;
  private int regularCursor;

  FleetKeySelector(int[] keys, int totalKeyCount) {
    busyIndexes = IntStream.range(0, keys.length).filter(index -> isBusy(keys[index])).toArray();
    regularIndexes =
        IntStream.range(0, keys.length).filter(index -> !isBusy(keys[index])).toArray();
    int totalBusyCount = Math.ceilDiv(totalKeyCount, KEYS_PER_BUSY_KEY);
    int totalRegularCount = totalKeyCount - totalBusyCount;
    double busyShare = BUSY_TRAFFIC_SHARE * busyIndexes.length / totalBusyCount;
    trafficShare = busyShare + (1 - BUSY_TRAFFIC_SHARE) * regularIndexes.length / totalRegularCount;
    busyFraction = busyShare / trafficShare;
  }

  private static boolean isBusy(int key) {
    return key % KEYS_PER_BUSY_KEY == 0;
  }

  @Override
  public double getTrafficShare() {
    return trafficShare;
  }

  @Override
  public int selectIndex() {
    busyCredit += busyFraction;
    if (busyCredit >= 1) {
      busyCredit -= 1;
      busyCursor = advanceCursor(busyCursor, busyIndexes);
      return busyIndexes[busyCursor];
    }
    regularCursor = advanceCursor(regularCursor, regularIndexes);
    return regularIndexes[regularCursor];
  }

  private static int advanceCursor(int cursor, int[] indexes) {
    return cursor + 1 == indexes.length ? 0 : cursor + 1;
  }
}
