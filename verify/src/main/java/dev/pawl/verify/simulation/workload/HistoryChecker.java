package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.verify.simulation.cluster.DurabilityMonitor;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.GuestOutput;
import dev.pawl.verify.simulation.cluster.Interval;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.model.GuestInput;
import dev.pawl.verify.simulation.model.GuestModel;
import dev.pawl.verify.simulation.model.History;
import dev.pawl.verify.simulation.model.History.Clear;
import dev.pawl.verify.simulation.model.History.Delivery;
import dev.pawl.verify.simulation.model.History.Deployment;
import dev.pawl.verify.simulation.model.History.Page;
import dev.pawl.verify.simulation.model.History.TimerRefusal;
import dev.pawl.verify.simulation.model.InstanceChecker;
import dev.pawl.verify.simulation.model.InstanceId;
import dev.pawl.verify.simulation.model.Message;
import dev.pawl.verify.simulation.model.Step;
import dev.pawl.verify.simulation.model.TimeOrder;
import dev.pawl.verify.simulation.model.Topology;
import dev.pawl.verify.simulation.model.VersionChecker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks a finished run. The outputs give each partition's committed order of callbacks; this class
 * repeats them on the model, and compares that order with what producers and consumers were told.
 */
public final class HistoryChecker {
  private record Application(long messageId, String module) {}

  private record SourceLane(long sourceId, int partition, String module) {}

  private final Environment environment;
  private final History history;
  private final Topology topology;
  private final DurabilityMonitor durability;
  private final Map<InstanceId, GuestModel> models = new HashMap<>();
  private final Map<InstanceId, List<Step>> stepsByInstance = new HashMap<>();
  private final Map<Application, Integer> applicationCounts = new HashMap<>();
  private final Map<SourceLane, Long> lastSequences = new HashMap<>();

  public HistoryChecker(Workload workload) {
    this.environment = workload.environment;
    this.history = workload.history;
    this.topology = workload.topology;
    this.durability = workload.cluster.getDurability();
  }

  public void checkHistory() {
    for (int partition : topology.getPartitions()) {
      NavigableMap<Long, Delivery> deliveries = history.getDeliveries(partition);
      NavigableMap<Long, Long> knownAtNanos = computeKnownTimes(deliveries);
      for (Page page : history.pages) {
        if (page.partition() == partition) {
          checkPage(page, deliveries, knownAtNanos);
        }
      }
      repeatCallbacks(List.copyOf(deliveries.values()), knownAtNanos);
    }
    checkExactlyOnce();
    Map<List<Deployment>, VersionChecker> checkersByModule = new LinkedHashMap<>();
    for (InstanceId instance : topology.getInstances()) {
      List<Step> steps = getSteps(instance);
      new InstanceChecker(instance, steps, history.getReads(instance), getClears(instance))
          .checkInstance();
      checkersByModule
          .computeIfAbsent(getDeployments(instance), VersionChecker::new)
          .addInstance(instance, steps, history.getReads(instance));
    }
    checkersByModule.values().forEach(VersionChecker::checkReplacements);
    history.timerRefusals.forEach(this::checkTimerRefusal);
  }

  private void checkTimerRefusal(TimerRefusal refusal) {
    InstanceId instance =
        new InstanceId(refusal.streamId(), refusal.letter().module(), refusal.letter().key());
    if (refusal.isSuperseded()) {
      long minTrapNanos = estimateMinTrapNanos(instance, refusal.letter());
      Invariant.TIMERS_FIRE_ONCE.require(
          getSteps(instance).stream()
                  .anyMatch(step -> setsTimerAgain(step.delivery(), refusal.letter()))
              || history.getClears(instance).stream()
                  .filter(clear -> clear.interval().endNanos() >= minTrapNanos)
                  .anyMatch(clear -> clear.interval().startNanos() <= refusal.receivedAtNanos()),
          "%s was refused, but no message set its timer again, and its instance was not cleared",
          refusal.letter());
      return;
    }
    Invariant.TIMERS_FIRE_ONCE.require(
        getDeployments(instance).stream()
            .filter(Deployment::resetsState)
            .filter(reset -> reset.number() > refusal.letter().moduleVersion())
            .anyMatch(reset -> reset.interval().startNanos() <= refusal.receivedAtNanos()),
        "%s was refused for a reset of its module, but none followed its version",
        refusal.letter());
  }

  /** Returns when the last message was created that the instance applied before the trap. */
  private long estimateMinTrapNanos(InstanceId instance, DeadLetter letter) {
    return getSteps(instance).stream()
        .map(step -> step.delivery().content())
        .filter(
            it -> it.kind() == GuestOutput.Kind.MESSAGE && it.timeMillis() < letter.timeMillis())
        .mapToLong(output -> history.getMessage(output.messageId()).createdAtNanos)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  private boolean setsTimerAgain(Delivery delivery, DeadLetter letter) {
    GuestOutput output = delivery.content();
    if (output.kind() != GuestOutput.Kind.MESSAGE || output.timeMillis() < letter.timeMillis()) {
      return false;
    }
    GuestInput input = history.getMessage(output.messageId()).input;
    return input.action() == GuestInput.Action.SET_TIMER && input.argument() == letter.argument();
  }

  /** Returns, by output sequence, the first time at which a client knew it to be committed. */
  private NavigableMap<Long, Long> computeKnownTimes(NavigableMap<Long, Delivery> deliveries) {
    NavigableMap<Long, Long> times = new TreeMap<>();
    long knownAtNanos = Environment.NEVER;
    for (Delivery delivery : deliveries.descendingMap().values()) {
      knownAtNanos = Math.min(knownAtNanos, delivery.receivedAtNanos());
      Message message = findSentMessage(delivery);
      if (message != null) {
        knownAtNanos = Math.min(knownAtNanos, message.acknowledgedAtNanos);
      }
      times.put(delivery.output().sequence(), knownAtNanos);
    }
    return times;
  }

  /** Returns the message of a callback, unless a resubmitted dead letter may have caused it. */
  private @Nullable Message findSentMessage(Delivery delivery) {
    if (delivery.content().kind() != GuestOutput.Kind.MESSAGE) {
      return null;
    }
    Message message = history.getMessage(delivery.content().messageId());
    return message.resubmittedModules.contains(delivery.instance().module()) ? null : message;
  }

  private static void checkPage(
      Page page, NavigableMap<Long, Delivery> deliveries, NavigableMap<Long, Long> knownAtNanos) {
    OutputPage result = page.result();
    List<Long> received = result.outputs().stream().map(Output::sequence).toList();
    long cursor =
        received.isEmpty()
            ? page.maxCursor()
            : Math.clamp(received.getFirst() - 1, page.minCursor(), page.maxCursor());
    List<Long> expected =
        deliveries.tailMap(cursor, false).values().stream()
            .takeWhile(delivery -> delivery.output().sequence() <= result.nextCursor())
            .filter(
                delivery ->
                    page.streamId() == PartitionRequest.ALL_STREAMS
                        || page.streamId() == delivery.instance().streamId())
            .map(delivery -> delivery.output().sequence())
            .toList();
    Invariant.P4_ORDERED_OUTPUTS.require(
        received.equals(expected) && result.nextCursor() >= page.minCursor(),
        "expected outputs %s, but got %s in %s",
        expected,
        received,
        page);
    Map.Entry<Long, Long> unseen = knownAtNanos.higherEntry(result.lastSequence());
    Invariant.LINEARIZABLE_READS.require(
        !page.isLinearizable()
            || unseen == null
            || unseen.getValue() >= page.interval().startNanos(),
        "an output after lastSequence was committed before %s",
        page);
  }

  private void repeatCallbacks(List<Delivery> deliveries, Map<Long, Long> knownAtNanos) {
    TimeOrder timeOrder = new TimeOrder();
    int index = 0;
    while (index < deliveries.size()) {
      Delivery delivery = deliveries.get(index);
      GuestOutput content = delivery.content();
      Interval interval =
          new Interval(
              durability.getFirstAppendNanos(content.random()),
              Objects.requireNonNull(knownAtNanos.get(delivery.output().sequence())));
      long maxTimeMillis = environment.getMaxRecordedMillis(interval.startNanos());
      long minTimeMillis =
          Math.max(
              getMinClockMillis(content, interval.startNanos()),
              timeOrder.addOutput(
                  topology.getStream(delivery.instance().streamId()).tenant(),
                  content.timeMillis()));
      Invariant.RECORDED_TIME.require(
          minTimeMillis <= content.timeMillis() && content.timeMillis() <= maxTimeMillis,
          "expected a time in [%d, %d] in %s",
          minTimeMillis,
          maxTimeMillis,
          delivery);

      countApplication(delivery);
      index += repeatCallback(deliveries.subList(index, deliveries.size()), interval);
    }
  }

  /** A message's callback runs between its creation and {@code appendNanos}. */
  private long getMinClockMillis(GuestOutput content, long appendNanos) {
    if (content.kind() != GuestOutput.Kind.MESSAGE) {
      return 0;
    }
    long createdAtNanos = history.getMessage(content.messageId()).createdAtNanos;
    return environment.getMinRecordedMillis(new Interval(createdAtNanos, appendNanos));
  }

  /** Repeats the callback of the first delivery, and returns how many outputs it has. */
  private int repeatCallback(List<Delivery> deliveries, Interval interval) {
    Delivery delivery = deliveries.getFirst();
    GuestOutput content = delivery.content();
    InstanceId instance = delivery.instance();
    List<Step> steps = getSteps(instance);
    GuestModel model = models.computeIfAbsent(instance, _ -> new GuestModel(instance.key()));
    if (content.stateHash() == 0) {
      model.clear(); // InstanceChecker demands a reset or delete that explains this.
    }
    Invariant.P2_STATE_EQUALS_REPLAY.require(
        content.stateHash() == model.getStateHash(),
        "%s%ndid not start from the state after%n%s",
        delivery,
        steps.isEmpty() ? "no callback" : steps.getLast());
    boolean isMessage = content.kind() == GuestOutput.Kind.MESSAGE;
    List<GuestOutput> expected =
        model.apply(content, isMessage ? history.getMessage(content.messageId()).input : null);
    Invariant.P2_STATE_EQUALS_REPLAY.require(
        !expected.isEmpty()
            && expected.equals(
                deliveries.stream().limit(expected.size()).map(Delivery::content).toList()),
        "the model emits %s instead of the outputs from %s",
        expected,
        delivery);
    steps.add(new Step(delivery, interval, model.getStateHash(), model.copyTimers()));
    return expected.size();
  }

  private void countApplication(Delivery delivery) {
    String module = delivery.instance().module();
    if (delivery.content().kind() == GuestOutput.Kind.MESSAGE) {
      Application application = new Application(delivery.content().messageId(), module);
      boolean isFirst = applicationCounts.put(application, 1) == null;
      Invariant.P1_EXACTLY_ONCE.require(isFirst, "a message is applied again in %s", delivery);
    }
    Message message = findSentMessage(delivery);
    if (message != null) {
      SourceLane lane = new SourceLane(message.sourceId, message.partition, module);
      Long lastSequence = lastSequences.put(lane, message.sequence);
      Invariant.P4_ORDERED_OUTPUTS.require(
          lastSequence == null || lastSequence < message.sequence,
          "%s was applied after sequence %s",
          message,
          String.valueOf(lastSequence));
    }
  }

  private void checkExactlyOnce() {
    for (DeadLetter letter : history.deadLetters) {
      if (letter.input().length > 0) {
        long messageId = GuestInput.readMessageId(letter.input());
        applicationCounts.merge(new Application(messageId, letter.module()), 1, Integer::sum);
      }
    }
    for (Message message : history.messages) {
      List<Integer> counts = new ArrayList<>();
      for (String module : topology.getStream(message.streamId).modules()) {
        Application application = new Application(message.input.messageId(), module);
        int count = applicationCounts.getOrDefault(application, 0);
        if (count > 0 || !message.discardedModules.contains(module)) {
          counts.add(count);
        }
      }
      boolean hasEffect = message.input.action() != GuestInput.Action.IGNORE;
      int minCount = hasEffect && message.isAcknowledged() ? 1 : 0;
      int maxCount = hasEffect && message.possibleAttemptCount > 0 ? 1 : 0;
      Invariant.P1_EXACTLY_ONCE.require(
          counts.stream()
              .allMatch(
                  count -> minCount <= count && count <= maxCount && count.equals(counts.get(0))),
          "the modules have %s applications or dead letters of %s; expected %d to %d, equal in all",
          counts,
          message,
          minCount,
          maxCount);
    }
  }

  private List<Step> getSteps(InstanceId instance) {
    return stepsByInstance.computeIfAbsent(instance, _ -> new ArrayList<>());
  }

  private List<Deployment> getDeployments(InstanceId instance) {
    String stream = topology.getStream(instance.streamId()).name();
    return history.getDeployments(stream, instance.module());
  }

  private List<Clear> getClears(InstanceId instance) {
    List<Clear> clears = new ArrayList<>(history.getClears(instance));
    for (Deployment deployment : getDeployments(instance)) {
      if (deployment.resetsState()) {
        clears.add(new Clear(deployment.interval(), null));
      }
    }
    return clears;
  }
}
