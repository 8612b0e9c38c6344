package dev.pawl.verify.simulation.model;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.verify.simulation.cluster.DurabilityMonitor;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.GuestOutput;
import dev.pawl.verify.simulation.cluster.Interval;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.workload.HistoryChecker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the clients of one run sent and received. {@link HistoryChecker} reads it at the end. */
public final class History {
  /** An output, and when a consumer first received it. */
  public record Delivery(
      InstanceId instance, Output output, GuestOutput content, long receivedAtNanos) {
    @Override
    public String toString() {
      return "output %s of %s, generation %d, received %s: %s"
          .formatted(
              output.getId(),
              instance,
              output.generation(),
              Environment.formatTime(receivedAtNanos),
              content);
    }
  }

  /**
   * A read of outputs. A stored cursor is only known to be in [{@code minCursor}, {@code
   * maxCursor}].
   */
  public record Page(
      int streamId,
      int partition,
      long minCursor,
      long maxCursor,
      boolean isLinearizable,
      Interval interval,
      OutputPage result) {}

  /**
   * A read of an instance. One that does not exist reads as an empty state.
   *
   * @param timers null if the read does not show them, and then it shows only the state
   */
  public record Read(
      Interval interval,
      long stateHash,
      @Nullable Map<Integer, Long> timers,
      long generation,
      int version) {}

  /**
   * A reset or delete of an instance, or a reset of its module, that did or may have taken effect.
   *
   * @param condition the read whose generation was the request's condition
   */
  public record Clear(Interval interval, @Nullable Read condition, boolean keepsInstance) {
    public Clear(Interval interval, @Nullable Read condition) {
      this(interval, condition, /* keepsInstance= */ false);
    }
  }

  /**
   * A deploy, change of configuration or rollback that added version {@code number}.
   *
   * @param version the binary, which may be that of an earlier deployment
   */
  public record Deployment(
      String stream,
      String module,
      int number,
      Kind kind,
      GuestVersion version,
      Interval interval) {
    public enum Kind {
      DEPLOY,
      CONFIG_CHANGE,
      ROLLBACK
    }

    public boolean resetsState() {
      return version.resetsState() && version.number() == number;
    }
  }

  /**
   * A timer's dead letter that did not run because it was superseded, or else its module's state
   * was reset.
   */
  public record TimerRefusal(
      int streamId, DeadLetter letter, boolean isSuperseded, long receivedAtNanos) {}

  public final List<TimerRefusal> timerRefusals = new ArrayList<>();
  public final List<Message> messages = new ArrayList<>();
  final Map<Integer, NavigableMap<Long, Delivery>> deliveriesByPartition = new TreeMap<>();
  public final List<Page> pages = new ArrayList<>();
  public final List<Deployment> deployments = new ArrayList<>();

  /** The dead letters that remain at the end. */
  public final List<DeadLetter> deadLetters = new ArrayList<>();

  private final Map<InstanceId, List<Read>> readsByInstance = new HashMap<>();
  private final Map<InstanceId, List<Clear>> clearsByInstance = new HashMap<>();
  private final Environment environment;
  private final DurabilityMonitor durability;

  public History(Environment environment, DurabilityMonitor durability) {
    this.environment = environment;
    this.durability = durability;
  }

  public long getNextMessageId() {
    return messages.size() + 1L;
  }

  /** Notes that a request which may take effect discards or resubmits {@code letter}. */
  public void recordRemoval(DeadLetter letter, boolean isDiscarded) {
    if (letter.input().length > 0) {
      Message message = getMessage(GuestInput.readMessageId(letter.input()));
      (isDiscarded ? message.discardedModules : message.resubmittedModules).add(letter.module());
    }
  }

  public Message getMessage(long messageId) {
    return messages.get((int) messageId - 1);
  }

  public List<Read> getReads(InstanceId instance) {
    return readsByInstance.computeIfAbsent(instance, _ -> new ArrayList<>());
  }

  public List<Clear> getClears(InstanceId instance) {
    return clearsByInstance.computeIfAbsent(instance, _ -> new ArrayList<>());
  }

  public NavigableMap<Long, Delivery> getDeliveries(int partition) {
    return deliveriesByPartition.computeIfAbsent(partition, _ -> new TreeMap<>());
  }

  /** Returns a module's deployments, in which index 0 is version 1. */
  public List<Deployment> getDeployments(String stream, String module) {
    return deployments.stream()
        .filter(deployment -> deployment.stream().equals(stream))
        .filter(deployment -> deployment.module().equals(module))
        .toList();
  }

  public void addAcknowledgement(Message message) {
    durability.requireDurable(message.input.messageId(), message);
    message.acknowledgedAtNanos = Math.min(message.acknowledgedAtNanos, environment.getNowNanos());
  }

  public void addDelivery(int streamId, Output output) {
    GuestOutput content = GuestOutput.decode(output.payload());
    InstanceId instance = new InstanceId(streamId, output.module(), output.key());
    Delivery delivery = new Delivery(instance, output, content, environment.getNowNanos());
    durability.requireDurable(content.random(), delivery);
    Delivery first =
        getDeliveries(output.partition()).computeIfAbsent(output.sequence(), _ -> delivery);
    Invariant.P4_STABLE_OUTPUT_IDS.require(
        first.instance().equals(instance)
            && first.content().equals(content)
            && first.output().generation() == output.generation()
            && output.timeMillis() == content.timeMillis(),
        "%s differs from %s",
        delivery,
        first);
  }

  /** Records a read that ends now; {@code result} is null if the instance was not found. */
  public void addRead(InstanceId instance, long startNanos, @Nullable Instance result) {
    Interval interval = new Interval(startNanos, environment.getNowNanos());
    Map<Integer, Long> timers = new TreeMap<>();
    Read read = new Read(interval, 0, timers, 0, 0);
    if (result != null) {
      result.timers().forEach(timer -> timers.put(timer.id(), timer.deadlineMillis()));
      timers.remove(GuestModel.TRAPPING_TIMER);
      long stateHash = GuestModel.hashState(result.state());
      read = new Read(interval, stateHash, timers, result.generation(), result.moduleVersion());
    }
    getReads(instance).add(read);
  }
}
