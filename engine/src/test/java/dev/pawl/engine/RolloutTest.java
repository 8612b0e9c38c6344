package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.GetModuleUsage;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.PartitionRequest.ModuleUsage;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.RolloutCounts;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Version 2, which converts states, is rolling out to 10% of the keys. */
class RolloutTest {
  private static final Rollout ROLLOUT = new Rollout(2, 1, 10, Rollout.State.RUNNING, null);
  private static final String INCLUDED = listKeys(10).findFirst().orElseThrow();
  private static final String EXCLUDED = listKeys(11).findFirst().orElseThrow();

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @BeforeEach
  void startRollout() {
    List.of(INCLUDED, EXCLUDED).forEach(key -> fixture.send(1, key, "append a"));
    fixture.catalog.replaceModule(1, "append b");
    fixture.changeCatalog(catalog -> catalog.setRollout(1, ROLLOUT));
  }

  @Test
  void sharesAreEvenAndTheSameInEveryRelease() {
    assertThat(List.of(1, 50, 100))
        .allSatisfy(percent -> assertThat(listKeys(percent).count()).isBetween(900L, 1_100L));
    assertThat(List.of(INCLUDED, EXCLUDED)).containsExactly("key-58", "key-118");
  }

  @Test
  void onlyTheShareConvertsUntilItGrows() {
    assertThat(List.of(INCLUDED, EXCLUDED)).map(fixture::getState).containsExactly("ab", "a");
    assertThat(fixture.getUsage().failedUpgradeCount()).isZero();

    fixture.changeCatalog(catalog -> catalog.setRollout(1, ROLLOUT.withPercent(11)));

    assertThat(List.of(INCLUDED, EXCLUDED)).map(fixture::getState).containsOnly("ab");
  }

  @Test
  void putStateMustHaveTheLayoutOfItsKey() {
    for (InstanceState state :
        List.of(
            new InstanceState(EXCLUDED, new byte[1]),
            new InstanceState(EXCLUDED, new byte[1], 2),
            new InstanceState(INCLUDED, new byte[1], 1))) {
      assertThat(fixture.getError(new PutInstances(1, "m", List.of(state), null)))
          .isEqualTo(ErrorCode.GENERATION_MISMATCH);
    }
    List<InstanceState> states =
        List.of(
            new InstanceState(INCLUDED, new byte[1]), new InstanceState(EXCLUDED, new byte[1], 1));

    fixture.call(new PutInstances(1, "m", states, null));

    assertThat(List.of(INCLUDED, EXCLUDED))
        .map(key -> fixture.getInstance(key).moduleVersion())
        .containsExactly(2, 1);
  }

  @Test
  void countsSurviveRestartsAndAreHiddenFromOtherTenants() {
    fixture.send(1, INCLUDED, "trap no");
    fixture.flush();
    fixture.send(1, EXCLUDED, "emit x; emit y");
    fixture.restart();

    RolloutCounts counts = listUsage().getFirst().rolloutCounts();
    assertThat(counts.previous())
        .extracting("callbackCount", "trapCount", "outputCount")
        .containsExactly(1L, 0L, 2L);
    assertThat(counts.next())
        .extracting("callbackCount", "trapCount", "outputCount")
        .containsExactly(2L, 1L, 0L);
    fixture.principal = new Principal(2, Principal.Role.ADMIN);
    assertThat(listUsage()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deadLettersOfTheNewVersionNeverRefuseOtherKeys(boolean isAborted) {
    limitBacklogAndConvertIncludedKey();
    if (isAborted) {
      Version first = fixture.catalog.findStream(1).modules().getFirst().getVersion(1);
      fixture.catalog.addVersion(
          1, number -> new Version(number, first.sha256(), 0, 0, 1, 0, 0, 1, false));
    }
    fixture.changeCatalog(
        catalog -> catalog.setRollout(1, isAborted ? ROLLOUT.toRolledBack(null) : ROLLOUT));

    List<String> outcomes =
        IntStream.range(0, 50).mapToObj(_ -> fixture.send(1, INCLUDED, "trap no")).toList();

    assertThat(outcomes.getLast()).contains("QUOTA_EXCEEDED");
    assertThat(listUsage().getFirst().areDeadLettersExcessive()).isTrue();
    assertThat(fixture.send(1, EXCLUDED, "trap no")).isEqualTo("APPLIED");
  }

  @Test
  void withdrawnVersionStaysLimitedDuringTheNextRollout() {
    limitBacklogAndConvertIncludedKey();
    Version first = fixture.catalog.findStream(1).modules().getFirst().getVersion(1);
    fixture.catalog.addVersion(
        1, number -> new Version(number, first.sha256(), 0, 0, 1, 0, 0, 1, false));
    fixture.catalog.replaceModule(1, "append c");
    fixture.changeCatalog(
        catalog -> catalog.setRollout(1, new Rollout(4, 3, 1, Rollout.State.RUNNING, null)));

    for (int index = 0; index < 50; index++) {
      fixture.send(1, INCLUDED, "trap no");
    }

    assertThat(fixture.send(1, EXCLUDED, "append x")).isEqualTo("APPLIED");
  }

  @Test
  void forwardedMessagesOfOtherKeysPassThoseOfATrappingVersion() {
    fixture.catalog.resetModule(FakeCatalog.NEXT_STREAM_ID);
    limitBacklogAndConvertIncludedKey();
    String script = "send s %s trap no; send s %s append x".formatted(INCLUDED, EXCLUDED);

    long appliedCount =
        IntStream.range(0, 100)
            .filter(_ -> fixture.send(FakeCatalog.NEXT_STREAM_ID, "k", script).equals("APPLIED"))
            .count();
    fixture.runFor(2_000);

    assertThat(appliedCount).isBetween(20L, 99L);
    assertThat(fixture.getState(EXCLUDED)).isEqualTo("a" + "x".repeat((int) appliedCount));
  }

  @Test
  void forwardedDeadLettersOfARolloutDoNotRefuseOtherKeys() {
    fixture.catalog.resetModule(FakeCatalog.NEXT_STREAM_ID);
    limitBacklogAndConvertIncludedKey();
    assertThat(fixture.send(1, EXCLUDED, "append x")).isEqualTo("APPLIED");
    for (int index = 0; index < 100; index++) {
      fixture.send(FakeCatalog.NEXT_STREAM_ID, "k", "send s " + INCLUDED + " trap no");
    }
    fixture.runFor(2_000);

    assertThat(fixture.send(1, EXCLUDED, "append x"))
        .as("send to a key outside the rollout")
        .isEqualTo("APPLIED");
  }

  @Test
  void timerOfARefusedKeyWaitsForItsMessages() {
    refuseIncludedKeyWithATimer();

    fixture.runFor(2_000);

    assertThat(fixture.readOutputs()).as("alerts of a refused key").isEmpty();
  }

  @Test
  void timersOfOtherKeysWaitOnlyWhileAKeyIsRefused() {
    refuseIncludedKeyWithATimer();
    // An ordered source sends no other key while this one is refused.
    assertThat(fixture.send(1, EXCLUDED, "timer 9 100")).isEqualTo("APPLIED");
    fixture.runFor(9_900);
    assertThat(fixture.readOutputs()).isEmpty();
    fixture.runFor(1_200);
    assertThat(fixture.readOutputs()).contains("timer9");

    for (int id = 2; id < 6; id++) {
      assertThat(fixture.send(1, EXCLUDED, "timer " + id + " 100")).isEqualTo("APPLIED");
      fixture.runFor(100);
      assertThat(fixture.readOutputs()).contains("timer" + id);
    }
  }

  @Test
  void timersOfOtherKeysAreHeldAfterEachOutageWhileAKeyIsRefused() {
    refuseIncludedKeyWithATimer();
    fixture.runFor(2_000);

    for (int id = 2; id < 6; id++) {
      assertThat(fixture.send(1, EXCLUDED, "timer " + id + " 100")).isEqualTo("APPLIED");
      fixture.changeCatalog(catalog -> catalog.setHeld(1, true));
      fixture.runFor(11_000);
      fixture.changeCatalog(catalog -> catalog.setHeld(1, false));
      fixture.runFor(9_000);
      assertThat(fixture.readOutputs()).doesNotContain("timer" + id);
      fixture.runFor(2_000);
      assertThat(fixture.readOutputs()).contains("timer" + id);
    }
  }

  private void refuseIncludedKeyWithATimer() {
    limitBacklogAndConvertIncludedKey();
    assertThat(fixture.send(1, INCLUDED, "timer 1 1000")).isEqualTo("APPLIED");
    IntStream.range(0, 50).forEach(_ -> fixture.send(1, INCLUDED, "trap no"));
    assertThat(fixture.send(1, INCLUDED, "timer 1 5000")).contains("the key runs version 2");
  }

  private void limitBacklogAndConvertIncludedKey() {
    Quotas.Limit limit = new Quotas.Limit(Quotas.Kind.BACKLOG_BYTES, 4_000);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit))));
    assertThat(fixture.getState(INCLUDED)).isEqualTo("ab");
  }

  private List<ModuleUsage> listUsage() {
    int moduleId = fixture.catalog.findStream(1).modules().getFirst().id();
    return fixture.call(new GetModuleUsage(List.of(new ModuleId(1, moduleId)))).modules();
  }

  private static Stream<String> listKeys(int percent) {
    return IntStream.range(0, 100_000)
        .mapToObj(index -> "key-" + index)
        .filter(key -> Rollout.computeKeyPercent(key.getBytes(UTF_8), 0, key.length()) == percent);
  }
}
