package dev.pawl.verify.simulation.modes;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Draws the messages of a {@link PipelineRun}, and checks the outputs and dead letters of each. */
final class PipelineHistory {
  static final List<String> STREAMS = List.of("a", "b", "c");

  static final int MAX_CHILD_COUNT = 3;

  private static final String MISSING_STREAM = "z";
  private static final int HOP_LIMIT = 16;
  private static final int MAX_TREE_SIZE = 24;

  private final Environment environment;
  private final boolean hasCycles;
  private final int maxPaddingBytes;
  private final List<String> keys;
  private final List<PipelineMessage> messages = new ArrayList<>();

  /** The messages that must have a result, and have none yet. */
  private final Set<PipelineMessage> awaitedMessages = new LinkedHashSet<>();

  private final Map<String, NavigableSet<Integer>> putCountsByInstance = new HashMap<>();
  private final Map<String, Integer> countsByInstance = new HashMap<>();
  private int resultCount;

  /**
   * Without {@code hasCycles}, each stream forwards only to later ones. Messages are padded from
   * their second hop on, so that a backlog grows after clients have been admitted.
   */
  PipelineHistory(Environment environment, boolean hasCycles, int keyCount, int maxPaddingBytes) {
    this.maxPaddingBytes = maxPaddingBytes;
    this.environment = environment;
    this.hasCycles = hasCycles;
    keys = IntStream.range(0, keyCount).mapToObj(index -> Character.toString('A' + index)).toList();
  }

  Set<PipelineMessage> getAwaitedMessages() {
    return awaitedMessages;
  }

  int getResultCount() {
    return resultCount;
  }

  /**
   * Returns a message for a gateway, with all that it causes. A few are chains past the hop limit.
   */
  PipelineMessage drawTree() {
    int firstId = messages.size();
    addMessage(
        environment.drawBoolean(0.6) ? STREAMS.getFirst() : environment.drawElement(STREAMS), null);
    boolean isChain = hasCycles && environment.drawBoolean(0.05);
    int endId =
        firstId + (isChain ? HOP_LIMIT + 2 : environment.getRandom().nextInt(MAX_TREE_SIZE) + 1);
    for (int attempt = firstId + 1; attempt < endId; attempt++) {
      PipelineMessage parent =
          isChain
              ? messages.getLast()
              : environment.drawElement(messages.subList(firstId, messages.size()));
      int firstIndex = hasCycles ? 0 : STREAMS.indexOf(parent.stream) + 1;
      if (firstIndex < STREAMS.size() && parent.children.size() < MAX_CHILD_COUNT) {
        String stream = environment.drawElement(STREAMS.subList(firstIndex, STREAMS.size()));
        parent.children.add(
            addMessage(environment.drawBoolean(0.005) ? MISSING_STREAM : stream, parent));
      }
    }
    return messages.get(firstId);
  }

  private PipelineMessage addMessage(String stream, @Nullable PipelineMessage parent) {
    PipelineMessage message = new PipelineMessage(messages.size(), stream, drawKey(), parent);
    message.paddingBytes =
        message.hopCount < 2 ? 0 : environment.getRandom().nextInt(maxPaddingBytes);
    messages.add(message);
    return message;
  }

  String drawKey() {
    return keys.get((int) environment.drawLogUniform(1, keys.size()) - 1);
  }

  void addPut(String instanceName, int count) {
    getPutCounts(instanceName).add(count);
  }

  private NavigableSet<Integer> getPutCounts(String instanceName) {
    return putCountsByInstance.computeIfAbsent(instanceName, _ -> new TreeSet<>(List.of(0)));
  }

  /** Returns the count that an instance must end with, after {@link #checkResults}. */
  int getFinalCount(String instanceName) {
    return Math.max(
        countsByInstance.getOrDefault(instanceName, 0), getPutCounts(instanceName).last());
  }

  void awaitResult(PipelineMessage message) {
    if (message.resultSequence == 0) {
      awaitedMessages.add(message);
    }
  }

  void addOutput(Output output) {
    PipelineMessage message = messages.get(Bytes.getInt(output.payload(), Integer.BYTES));
    addResult(message, output.stream(), output.key(), output.sequence());
    Invariant.P6_FORWARDED_ONCE.require(
        !exceedsHopLimit(message) && !namesMissingStream(message), "%s did not trap", message);
    message.hasOutput = true;
    message.appliedCount = Bytes.getInt(output.payload(), 0);
    message.children.forEach(this::awaitResult);
  }

  void addDeadLetter(String stream, DeadLetter letter) {
    PipelineMessage message = messages.get(Bytes.getInt(letter.input(), 0));
    addResult(message, stream, letter.key(), letter.sequence());
    boolean mayBeInCycle = hasCycles && message.parent != null && !message.children.isEmpty();
    Invariant.P6_FORWARDED_ONCE.require(
        (exceedsHopLimit(message) && letter.reason().contains("which is the limit"))
            || (namesMissingStream(message) && letter.reason().contains("no stream named 'z'"))
            || (mayBeInCycle && letter.reason().contains("cycle of forwarding")),
        "%s has no cause for its dead letter: %s",
        message,
        letter.reason());
  }

  private static boolean exceedsHopLimit(PipelineMessage message) {
    return message.hopCount >= HOP_LIMIT && !message.children.isEmpty();
  }

  private static boolean namesMissingStream(PipelineMessage message) {
    return message.children.stream().anyMatch(child -> child.stream.equals(MISSING_STREAM));
  }

  private void addResult(PipelineMessage message, String stream, String key, long sequence) {
    Invariant invariant =
        message.parent == null ? Invariant.SEQUENCES_APPLY_ONCE : Invariant.P6_FORWARDED_ONCE;
    invariant.require(
        message.stream.equals(stream) && message.key.equals(key),
        "%s reached %s/%s",
        message,
        stream,
        key);
    invariant.require(
        message.resultSequence == 0 || message.resultSequence == sequence,
        "%s has the results %d and %d",
        message,
        message.resultSequence,
        sequence);
    resultCount += message.resultSequence == 0 ? 1 : 0;
    message.resultSequence = sequence;
    awaitedMessages.remove(message);
  }

  /** Checks causes, order and states, once every result has been read. */
  void checkResults() {
    Map<String, PipelineMessage> lastMessagesByPair = new HashMap<>();
    List<PipelineMessage> ordered =
        messages.stream()
            .filter(message -> message.resultSequence != 0)
            .sorted(Comparator.comparingLong(message -> message.resultSequence))
            .toList();
    for (PipelineMessage message : ordered) {
      Invariant.P6_FORWARDED_ONCE.require(
          message.parent == null || message.parent.hasOutput,
          "%s was applied, but the callback that sent it was not committed",
          message);
      if (!message.hasOutput) {
        continue;
      }
      checkCount(message);
      for (PipelineMessage child : message.children) {
        PipelineMessage earlier =
            lastMessagesByPair.put(
                message.getInstanceName() + " " + child.getInstanceName(), child);
        Invariant.P6_FORWARDED_ONCE.require(
            earlier == null || earlier.resultSequence < child.resultSequence,
            "%s overtook %s",
            child,
            String.valueOf(earlier));
      }
    }
  }

  /** A callback starts from the count of the one before it, or from that of a later put. */
  private void checkCount(PipelineMessage message) {
    int previousCount = countsByInstance.getOrDefault(message.getInstanceName(), 0);
    int startCount = message.appliedCount - 1;
    Invariant.P2_STATE_EQUALS_REPLAY.require(
        startCount == previousCount
            || (startCount > previousCount
                && getPutCounts(message.getInstanceName()).contains(startCount)),
        "%s started from the count %d, after a callback that left %d",
        message,
        startCount,
        previousCount);
    countsByInstance.put(message.getInstanceName(), message.appliedCount);
  }

  /** Returns one message of each instance that has state. */
  Collection<PipelineMessage> listInstances() {
    Map<String, PipelineMessage> messagesByInstance = new TreeMap<>();
    messages.stream()
        .filter(message -> message.hasOutput)
        .forEach(message -> messagesByInstance.put(message.getInstanceName(), message));
    return messagesByInstance.values();
  }
}
