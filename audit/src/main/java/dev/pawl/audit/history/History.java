package dev.pawl.audit.history;

import static java.util.Objects.requireNonNull;

import dev.pawl.audit.history.InstanceHistory.Delivery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Everything that the clients of one run sent and got back. Thread-safe. */
public final class History {
  private static final long ORIGIN_NANOS = System.nanoTime();
  private static final String KEY_PREFIX = "key-";

  /** A deploy of {@link GuestModule#CHANGING}. Builds rise in the order of the requests. */
  public record Deployment(int build, boolean resetsState, Interval interval, Outcome outcome) {}

  public final int keyCount;
  public final Set<Channel> channels;
  public final List<Deployment> deployments = new CopyOnWriteArrayList<>();
  public final List<Long> deadLetterMessageIds = new CopyOnWriteArrayList<>();

  /** Recorders add the answers that are wrong by themselves, and the checkers add the rest. */
  public final Violations violations = new Violations();

  private final List<SentMessage> messages = new ArrayList<>();
  private final Map<GuestModule, List<InstanceHistory>> instances =
      new EnumMap<>(GuestModule.class);
  private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
  private final AtomicInteger sourceCount = new AtomicInteger();

  public History(int keyCount, Set<Channel> channels) {
    this.keyCount = keyCount;
    this.channels = channels;
    for (GuestModule module : GuestModule.values()) {
      instances.put(
          module,
          IntStream.range(0, keyCount).mapToObj(key -> new InstanceHistory(module, key)).toList());
    }
  }

  /** Returns the monotonic time of this process, the only clock that orders requests. */
  public static long getTimeNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  public static String formatKey(int keyIndex) {
    return KEY_PREFIX + keyIndex;
  }

  public int createSourceId() {
    return sourceCount.getAndIncrement();
  }

  /** Adds a message that is about to be sent. Ids rise in each source's order. */
  public synchronized SentMessage addMessage(int sourceId, int keyIndex, long startNanos) {
    messages.add(new SentMessage(messages.size(), sourceId, keyIndex, startNanos));
    return messages.getLast();
  }

  /** Returns all messages, indexed by id. */
  public synchronized List<SentMessage> getMessages() {
    return List.copyOf(messages);
  }

  public List<InstanceHistory> getInstances(GuestModule module) {
    return requireNonNull(instances.get(module));
  }

  public InstanceHistory getInstance(String module, String key) {
    int keyIndex = Integer.parseInt(key.substring(KEY_PREFIX.length()));
    return getInstances(GuestModule.valueOf(module)).get(keyIndex);
  }

  public void addDelivery(
      Channel channel, InstanceHistory instance, String outputId, byte[] payload) {
    long hash = ((long) outputId.hashCode() << Integer.SIZE) + Arrays.hashCode(payload);
    instance.deliveries.merge(channel, new Delivery(1, hash), Delivery::append);
    incrementCounter(getOutputCounterName(channel));
  }

  public long getOutputCount(Channel channel) {
    return getCounters().getOrDefault(getOutputCounterName(channel), 0L);
  }

  public void incrementCounter(String name) {
    counters.computeIfAbsent(name, _ -> new LongAdder()).increment();
  }

  public SortedMap<String, Long> getCounters() {
    SortedMap<String, Long> sums = new TreeMap<>();
    counters.forEach((name, counter) -> sums.put(name, counter.sum()));
    return sums;
  }

  private static String getOutputCounterName(Channel channel) {
    return switch (channel) {
      case JAVA -> "output.java";
      case HTTP -> "output.http";
      case KAFKA -> "output.kafka";
    };
  }
}
