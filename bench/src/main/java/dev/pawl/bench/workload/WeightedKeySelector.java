package dev.pawl.bench.workload;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/** Draws keys independently by weight, with Vose's alias method: one table lookup per draw. */
public final class WeightedKeySelector implements KeySelector {
  private static final double THRESHOLD_SCALE = 0x1p31;

  /** Draws are made in batches, so that their cache misses overlap. */
  private static final int BATCH_SIZE = 256;

  /**
   * Per column: the threshold below which it selects itself in the high half, its alias in the low.
   */
  private final long[] columns;

  private final int[] batch = new int[BATCH_SIZE];
  private final double trafficShare;
  private final long seed;
  private long drawCount;

  /** Creates a selector in which key index N receives {@code shares[N]} of all messages. */
  public WeightedKeySelector(double[] shares, long seed) {
    this.seed = seed;
    this.trafficShare = Arrays.stream(shares).sum();
    this.columns = new long[shares.length];
    double[] heights = Arrays.stream(shares).map(s -> s * shares.length / trafficShare).toArray();
    var underfull = new IntArrayList();
    var overfull = new IntArrayList();
    for (int index = 0; index < heights.length; index++) {
      columns[index] = index;
      (heights[index] < 1 ? underfull : overfull).pushInt(index);
    }
    while (!underfull.isEmpty() && !overfull.isEmpty()) {
      int column = underfull.popInt();
      int alias = overfull.popInt();
      columns[column] = (long) (heights[column] * THRESHOLD_SCALE) << Integer.SIZE | alias;
      heights[alias] -= 1 - heights[column];
      (heights[alias] < 1 ? underfull : overfull).pushInt(alias);
    }
  }

  @Override
  public double getTrafficShare() {
    return trafficShare;
  }

  @Override
  public int selectIndex() {
    int position = (int) (drawCount % BATCH_SIZE);
    if (position == 0) {
      for (int offset = 0; offset < BATCH_SIZE; offset++) {
        batch[offset] = drawIndex(GuestMath.getRandom(seed, drawCount + offset));
      }
    }
    drawCount++;
    return batch[position];
  }

  private int drawIndex(long random) {
    int index = (int) (((random >>> Integer.SIZE) * columns.length) >>> Integer.SIZE);
    long column = columns[index];
    return (random & Integer.MAX_VALUE) < (column >>> Integer.SIZE) ? index : (int) column;
  }
}
