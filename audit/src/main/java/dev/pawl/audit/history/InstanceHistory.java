package dev.pawl.audit.history;

import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.Timer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What clients saw of one module's instance for one key. Any thread may add to its lists. */
public final class InstanceHistory {
  /** {@code state} is empty if the instance was empty or absent. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Read(Interval interval, byte[] state, List<Long> deadlinesMillis, long generation) {
    public static Read ofAbsent(Interval interval) {
      return new Read(interval, new byte[0], List.of(), 0);
    }

    public static Read of(Interval interval, Instance instance) {
      List<Long> deadlinesMillis = instance.timers().stream().map(Timer::deadlineMillis).toList();
      return new Read(interval, instance.state(), deadlinesMillis, instance.generation());
    }

    public boolean isEmpty() {
      return state.length == 0;
    }
  }

  /** A reset or delete that was not rejected. An unconfirmed one's interval never ends. */
  public record Reset(Interval interval, Outcome outcome) {}

  /** A count and an order-sensitive hash of the ids and payloads that one reader got. */
  public record Delivery(long count, long hash) {
    public static final Delivery NONE = new Delivery(0, 0);

    Delivery append(Delivery next) {
      return new Delivery(count + 1, Long.rotateLeft(hash, 31) * 0x9e3779b97f4a7c15L + next.hash);
    }
  }

  public final GuestModule module;
  public final int keyIndex;

  /** The outputs in the order in which the Java consumer got them. */
  public final List<Step> steps = Collections.synchronizedList(new ArrayList<>());

  public final List<Read> reads = Collections.synchronizedList(new ArrayList<>());
  public final List<Reset> resets = Collections.synchronizedList(new ArrayList<>());
  public final Map<Channel, Delivery> deliveries = new ConcurrentHashMap<>();

  /** The read after all writes had ended and all timers had fired. */
  public volatile Read finalRead = Read.ofAbsent(new Interval(0, Interval.NEVER));

  InstanceHistory(GuestModule module, int keyIndex) {
    this.module = module;
    this.keyIndex = keyIndex;
  }

  @Override
  public String toString() {
    return module + "/" + History.formatKey(keyIndex);
  }
}
