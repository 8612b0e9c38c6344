package dev.pawl.audit.checkers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.audit.history.Channel;
import dev.pawl.audit.history.GuestModel;
import dev.pawl.audit.history.GuestModule;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.History.Deployment;
import dev.pawl.audit.history.InstanceHistory;
import dev.pawl.audit.history.InstanceHistory.Read;
import dev.pawl.audit.history.InstanceHistory.Reset;
import dev.pawl.audit.history.Interval;
import dev.pawl.audit.history.Outcome;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.SentMessage;
import dev.pawl.audit.history.Step;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test records a history of one key with one defect, on a clock that ticks per event. */
class HistoryCheckerTest {
  private static final int SETS_TIMER_ID = 16;
  private static final int TRAPPING_ID = 1009;

  private final History history = new History(1, EnumSet.allOf(Channel.class));
  private final InstanceHistory stable = history.getInstances(GuestModule.STABLE).getFirst();
  private final InstanceHistory instance = history.getInstances(GuestModule.CHANGING).getFirst();
  private final GuestModel stableModel = new GuestModel();
  private GuestModel model = new GuestModel();
  private long nowNanos;
  private long timeMillis = 1000;
  private long generation = 1;
  private int build;

  @BeforeEach
  void recordPrefix() {
    build = deploy(false, Outcome.CONFIRMED);
    skipMessagesUntil(2);
    sendAndApply();
  }

  @Test
  void acceptsACorrectHistory() {
    instance.reads.add(readState(tick()));
    send();
    send().reject();
    skipMessagesUntil(SETS_TIMER_ID);
    sendAndApply();
    build = deploy(false, Outcome.CONFIRMED);
    run(Step.Kind.UPGRADE, 2);
    timeMillis += SETS_TIMER_ID;
    run(Step.Kind.TIMER, 1);
    instance.resets.add(new Reset(tick(), Outcome.CONFIRMED));
    clearState();
    instance.reads.add(Read.ofAbsent(tick()));
    sendAndApply();
    deploy(false, Outcome.REJECTED);
    build = deploy(true, Outcome.UNKNOWN);
    clearState();
    sendAndApply();
    skipMessagesUntil(TRAPPING_ID);
    SentMessage trapping = send();
    applyToStable(trapping);
    history.deadLetterMessageIds.add((long) TRAPPING_ID);
    trapping.confirm(++nowNanos);
    assertThat(check()).isEmpty();
  }

  @Test
  void findsALostMessage() {
    SentMessage message = send();
    applyToStable(message);
    message.confirm(++nowNanos);
    assertThat(check()).containsExactly(Promise.EXACTLY_ONCE);
  }

  @Test
  void findsAMessageThatAppliedTwice() {
    SentMessage message = send();
    apply(message);
    apply(message);
    assertThat(check()).containsExactly(Promise.EXACTLY_ONCE);
  }

  @Test
  void findsAMessageThatReachedAnotherKey() {
    apply(history.addMessage(0, 1, ++nowNanos));
    assertThat(check()).containsExactly(Promise.EXACTLY_ONCE);
  }

  @Test
  void findsARejectedMessageThatApplied() {
    sendAndApply().reject();
    assertThat(check()).containsExactly(Promise.REJECTION_HAS_NO_EFFECT);
  }

  @Test
  void findsMessagesOfASourceOutOfOrder() {
    List<SentMessage> messages = List.of(send(), send());
    messages.reversed().forEach(this::apply);
    messages.forEach(message -> message.confirm(++nowNanos));
    assertThat(check()).containsExactly(Promise.SOURCE_ORDER);
  }

  @Test
  void findsTheOutputOfATrappedCallback() {
    skipMessagesUntil(TRAPPING_ID);
    sendAndApply();
    assertThat(check()).containsExactly(Promise.TRAP_IS_ATOMIC);
  }

  @Test
  void findsADeadLetterWithoutATrap() {
    history.deadLetterMessageIds.add((long) send().id);
    assertThat(check()).containsExactly(Promise.TRAP_IS_ATOMIC);
  }

  @Test
  void findsAStateChangeWithoutAnOutput() {
    apply(send());
    instance.steps.removeLast();
    sendAndApply();
    assertThat(check()).containsExactly(Promise.STATE_EQUALS_REPLAY);
  }

  @Test
  void findsAReadWithAWrongByte() {
    Read read = readState(tick());
    read.state()[100] ^= 1;
    instance.reads.add(read);
    assertThat(check()).containsExactly(Promise.STATE_EQUALS_REPLAY);
  }

  @Test
  void findsAReadOfAnUncommittedState() {
    GuestModel committed = model;
    clearState();
    apply(send());
    instance.reads.add(readState(tick()));
    instance.steps.removeLast();
    model = committed;
    assertThat(check()).containsExactly(Promise.STATE_EQUALS_REPLAY);
  }

  @Test
  void findsAFinalStateThatIsAheadOfTheOutputs() {
    apply(send());
    instance.steps.removeLast();
    assertThat(check()).containsExactly(Promise.STATE_EQUALS_REPLAY);
  }

  @Test
  void findsDecreasingTime() {
    timeMillis--;
    sendAndApply();
    assertThat(check()).containsExactly(Promise.RECORDED_TIME);
  }

  @ParameterizedTest
  @CsvSource({"0, 16", "2, 16", "1, 15"})
  void findsATimerThatFiresNeverOrTwiceOrEarly(int firingCount, int delayMillis) {
    skipMessagesUntil(SETS_TIMER_ID);
    sendAndApply();
    timeMillis += delayMillis;
    IntStream.range(0, firingCount).forEach(_ -> run(Step.Kind.TIMER, 1));
    assertThat(check()).containsExactly(Promise.TIMER_FIRES_ONCE);
  }

  @Test
  void findsAWriteOfAnOlderGeneration() {
    generation--;
    sendAndApply();
    assertThat(check()).containsExactly(Promise.GENERATIONS_FENCE);
  }

  @Test
  void findsAReadOfAnOlderGeneration() {
    instance.reads.add(new Read(tick(), model.encodeState(), List.of(), generation - 1));
    assertThat(check()).containsExactly(Promise.GENERATIONS_FENCE);
  }

  @Test
  void findsAStaleRead() {
    byte[] oldState = model.encodeState();
    sendAndApply();
    instance.reads.add(new Read(tick(), oldState, List.of(), generation));
    assertThat(check()).containsExactly(Promise.LINEARIZABLE);
  }

  @Test
  void findsAnExistingInstanceReadAsAbsent() {
    instance.reads.add(Read.ofAbsent(tick()));
    assertThat(check()).containsExactly(Promise.LINEARIZABLE);
  }

  @Test
  void findsAnAcknowledgementBeforeItsMessageApplied() {
    SentMessage early = history.addMessage(1, 0, ++nowNanos);
    early.confirm(++nowNanos);
    sendAndApply();
    apply(early);
    assertThat(check()).containsExactly(Promise.LINEARIZABLE);
  }

  @Test
  void findsStateThatVanishesAtTheEnd() {
    clearState();
    assertThat(check()).containsExactly(Promise.RESET_APPLIES_ONCE);
  }

  @Test
  void findsAResetWithoutEffect() {
    instance.resets.add(new Reset(tick(), Outcome.CONFIRMED));
    sendAndApply();
    assertThat(check()).containsExactly(Promise.RESET_APPLIES_ONCE);
  }

  @Test
  void findsAResetThatAppliedTwice() {
    instance.resets.add(new Reset(new Interval(++nowNanos, Interval.NEVER), Outcome.UNKNOWN));
    for (int index = 0; index < 2; index++) {
      clearState();
      sendAndApply();
    }
    assertThat(check()).containsExactly(Promise.RESET_APPLIES_ONCE);
  }

  @Test
  void findsAReadOfStateFromBeforeAReset() {
    instance.resets.add(new Reset(tick(), Outcome.CONFIRMED));
    instance.reads.add(readState(tick()));
    clearState();
    assertThat(check()).containsExactly(Promise.RESET_APPLIES_ONCE);
  }

  @Test
  void findsTheOldBuildRunningAfterADeploy() {
    deploy(false, Outcome.CONFIRMED);
    sendAndApply();
    assertThat(check()).containsExactly(Promise.ATOMIC_REPLACEMENT);
  }

  @Test
  void findsTheNewBuildRunningOnUnconvertedState() {
    build = deploy(false, Outcome.CONFIRMED);
    sendAndApply();
    assertThat(check()).containsExactly(Promise.ATOMIC_REPLACEMENT);
  }

  @Test
  void findsAnUpgradeFromALayoutThatTheStateDoesNotHave() {
    deploy(false, Outcome.CONFIRMED);
    build = deploy(false, Outcome.CONFIRMED);
    run(Step.Kind.UPGRADE, 3);
    assertThat(check()).containsExactly(Promise.ATOMIC_REPLACEMENT);
  }

  @ParameterizedTest
  @CsvSource({"true, CONFIRMED", "false, REJECTED"})
  void findsAnUpgradeByAResettingOrRejectedDeploy(boolean resetsState, Outcome outcome) {
    build = deploy(resetsState, outcome);
    run(Step.Kind.UPGRADE, 2);
    assertThat(check()).containsExactly(Promise.ATOMIC_REPLACEMENT);
  }

  @Test
  void findsAFinalStateThatSurvivedAResettingDeploy() {
    deploy(true, Outcome.CONFIRMED);
    assertThat(check()).containsExactly(Promise.ATOMIC_REPLACEMENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1-1", "1-1 1-2 1-2", "1-2 1-1", "1-1 1-3"})
  void findsAReaderWithAMissingRepeatedReorderedOrRenamedOutput(String kafkaIds) {
    for (Channel channel : Channel.values()) {
      Pattern.compile(" ")
          .splitAsStream(channel == Channel.KAFKA ? kafkaIds : "1-1 1-2")
          .forEach(id -> history.addDelivery(channel, instance, id, new byte[1]));
    }
    assertThat(check()).containsExactly(Promise.ORDERED_OUTPUTS);
  }

  private Set<Promise> check() {
    stable.finalRead = read(stableModel, tick());
    instance.finalRead = model.getCount() == 0 ? Read.ofAbsent(tick()) : readState(tick());
    HistoryChecker.check(history);
    return history.violations.getCounts().keySet();
  }

  private Interval tick() {
    return new Interval(++nowNanos, ++nowNanos);
  }

  private int deploy(boolean resetsState, Outcome outcome) {
    int nextBuild = history.deployments.size() + 1;
    history.deployments.add(new Deployment(nextBuild, resetsState, tick(), outcome));
    return nextBuild;
  }

  private SentMessage send() {
    return history.addMessage(0, 0, ++nowNanos);
  }

  /** The skipped messages have an unknown outcome, and are not applied. */
  private void skipMessagesUntil(int nextId) {
    IntStream.range(history.getMessages().size(), nextId).forEach(_ -> send());
  }

  private SentMessage sendAndApply() {
    SentMessage message = send();
    apply(message);
    message.confirm(++nowNanos);
    return message;
  }

  private void apply(SentMessage message) {
    run(Step.Kind.MESSAGE, message.id);
    applyToStable(message);
  }

  private void applyToStable(SentMessage message) {
    stable.steps.add(execute(stableModel, Step.Kind.MESSAGE, 0, message.id));
    if (stableModel.getDeadlineMillis() != 0) {
      timeMillis += SETS_TIMER_ID;
      stable.steps.add(execute(stableModel, Step.Kind.TIMER, 0, 1));
      timeMillis -= SETS_TIMER_ID;
    }
  }

  private void run(Step.Kind kind, long argument) {
    instance.steps.add(execute(model, kind, build, argument));
  }

  private Step execute(GuestModel target, Step.Kind kind, int stepBuild, long argument) {
    long randomValue = ++nowNanos;
    target.apply(new Step(kind, stepBuild, argument, timeMillis, randomValue, 0, 0, 0, 0));
    return new Step(
        kind,
        stepBuild,
        argument,
        timeMillis,
        randomValue,
        target.getCount(),
        target.getDigest(),
        generation,
        nowNanos);
  }

  private void clearState() {
    model = new GuestModel();
    generation++;
  }

  private Read readState(Interval interval) {
    return read(model, interval);
  }

  private Read read(GuestModel target, Interval interval) {
    long deadlineMillis = target.getDeadlineMillis();
    List<Long> deadlinesMillis = deadlineMillis == 0 ? List.of() : List.of(deadlineMillis);
    return new Read(interval, target.encodeState(), deadlinesMillis, generation);
  }
}
