package dev.pawl.audit;

import static dev.pawl.audit.Answer.Status.DONE;
import static dev.pawl.audit.Answer.Status.NO_ANSWER;
import static dev.pawl.audit.history.TraceGuest.UPGRADE_ID;
import static dev.pawl.protocol.ErrorCode.INVALID_ARGUMENT;
import static dev.pawl.protocol.ErrorCode.NOT_FOUND;
import static dev.pawl.protocol.ErrorCode.NO_MODULE;
import static dev.pawl.protocol.ErrorCode.OUTCOME_UNKNOWN;
import static dev.pawl.protocol.ErrorCode.UNAUTHENTICATED;
import static dev.pawl.protocol.ErrorCode.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.audit.AccessScenario.Target;
import dev.pawl.audit.StreamModel.Deployment;
import dev.pawl.audit.history.Interval;
import dev.pawl.audit.history.ModuleModel;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.TraceGuest.Entry;
import dev.pawl.audit.history.Violations;
import dev.pawl.protocol.Quotas;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Each test has a history that is accepted with one answer, and rejected with another. */
class AdministrationCheckTest {
  private long nowNanos;

  private Answer createAnswer(Object result) {
    return new Answer(new Interval(++nowNanos, ++nowNanos), result, "");
  }

  private static <S> void assertOnlyFirstIsAccepted(
      S initialState, List<Operation<S>> prefix, Operation<S> right, Operation<S> wrong) {
    assertThat(isAccepted(initialState, prefix, right)).as("%s", right).isTrue();
    assertThat(isAccepted(initialState, prefix, wrong)).as("%s", wrong).isFalse();
  }

  private static <S> boolean isAccepted(
      S initialState, List<Operation<S>> prefix, Operation<S> last) {
    return LinearizabilityChecker.isLinearizable(
        initialState, ModuleModel.concat(prefix, List.of(last)));
  }

  /** Odd builds export {@code on_upgrade}. Each history starts with message 1 on build 2. */
  @Nested
  class Streams {
    private static final String KEY = "key";
    private static final Entry FIRST = new Entry(2, 1);
    private static final Entry UPGRADE = new Entry(3, UPGRADE_ID);

    private final List<Operation<StreamModel>> operations = new ArrayList<>();

    @BeforeEach
    void recordPrefix() {
      deployBuild(2, false, new Deployment(1, 2, true));
      sendMessage(1);
    }

    @Test
    void findsStateThatSurvivesARemoval() {
      operations.add(StreamModel.removeStream(createAnswer(DONE)));
      deployBuild(4, false, new Deployment(1, 4, true));
      assertOnlyFirstIsRead(NOT_FOUND, List.of(FIRST));
    }

    @Test
    void findsOutputsThatSurviveARemoval() {
      operations.add(StreamModel.removeStream(createAnswer(DONE)));
      deployBuild(4, false, new Deployment(1, 4, true));
      assertOnlyFirst(
          StreamModel.readOutputs(KEY, createAnswer(List.of())),
          StreamModel.readOutputs(KEY, createAnswer(List.of(FIRST))));
    }

    @Test
    void findsAMessageThatIsAcknowledgedWithoutAModule() {
      operations.add(StreamModel.removeModule(createAnswer(DONE)));
      assertOnlyFirst(
          StreamModel.sendMessage(KEY, 2, createAnswer(NO_MODULE)),
          StreamModel.sendMessage(KEY, 2, createAnswer(DONE)));
    }

    @Test
    void findsARejectedRemovalThatTookEffect() {
      operations.add(StreamModel.removeStream(createAnswer(UNAVAILABLE)));
      assertOnlyFirstIsRead(List.of(FIRST), NOT_FOUND);
    }

    @Test
    void findsARemovalThatReportsItsOwnEffectAsNotFound() {
      assertOnlyFirst(
          StreamModel.removeStream(createAnswer(DONE)),
          StreamModel.removeStream(createAnswer(NOT_FOUND)));
    }

    @Test
    void findsADelayedRemovalOfANamesake() {
      operations.add(StreamModel.removeStream(createAnswer(OUTCOME_UNKNOWN)));
      recordNamesake();
      assertOnlyFirstIsRead(List.of(new Entry(4, 2)), NOT_FOUND);
    }

    @Test
    void findsADelayedResetOfANamesake() {
      deployBuild(2, true, OUTCOME_UNKNOWN);
      recordNamesake();
      assertOnlyFirstIsRead(List.of(new Entry(4, 2)), NOT_FOUND);
    }

    @Test
    void acceptsThatAnUnansweredHttpRequestBeginsLater() {
      operations.add(StreamModel.removeModule(createAnswer(NO_ANSWER)));
      recordNamesake();
      assertOnlyFirstIsRead(NOT_FOUND, List.of(FIRST));
    }

    @Test
    void findsAResetThatAppliedTwice() {
      deployBuild(4, true, OUTCOME_UNKNOWN);
      operations.add(createRead(NOT_FOUND));
      sendMessage(2);
      assertOnlyFirstIsRead(List.of(new Entry(4, 2)), NOT_FOUND);
    }

    @Test
    void findsARepeatedDeployThatAddsAVersion() {
      assertOnlyFirst(
          StreamModel.deployBuild(2, false, createAnswer(new Deployment(1, 2, false))),
          StreamModel.deployBuild(2, false, createAnswer(new Deployment(2, 2, true))));
    }

    @Test
    void findsAnOldBuildAfterADeploy() {
      deployBuild(4, false, new Deployment(2, 4, true));
      sendMessage(2);
      assertOnlyFirstIsRead(List.of(FIRST, new Entry(4, 2)), List.of(FIRST, new Entry(2, 2)));
    }

    @Test
    void findsAConversionAfterItsRollback() {
      deployBuild(3, false, new Deployment(2, 3, true));
      rollBackToBuild2();
      assertOnlyFirstIsRead(List.of(FIRST), List.of(FIRST, UPGRADE));
    }

    @Test
    void findsAConvertedStateOnTheRestoredBuild() {
      recordConversionAndRollback();
      assertOnlyFirstIsRead(
          List.of(FIRST, UPGRADE, new Entry(3, 2)), List.of(FIRST, UPGRADE, new Entry(2, 2)));
    }

    @Test
    void findsADeployThatLeavesAnIdleInstanceBehind() {
      deployBuild(3, false, new Deployment(2, 3, true));
      assertOnlyFirst(
          StreamModel.deployBuild(4, false, createAnswer(INVALID_ARGUMENT)),
          StreamModel.deployBuild(4, false, createAnswer(new Deployment(3, 4, true))));
    }

    @Test
    void findsAMigrationThatMissedAnInstance() {
      deployBuild(3, false, new Deployment(2, 3, true));
      operations.add(StreamModel.migrateInstance(KEY, createAnswer(DONE)));
      assertOnlyFirst(
          StreamModel.deployBuild(4, false, createAnswer(new Deployment(3, 4, true))),
          StreamModel.deployBuild(4, false, createAnswer(INVALID_ARGUMENT)));
    }

    @Test
    void findsARepeatedRollbackThatReturnsToTheLaterBuild() {
      recordConversionAndRollback();
      assertOnlyFirst(
          StreamModel.rollBackDeploy(createAnswer(new Deployment(3, 2, false))),
          StreamModel.rollBackDeploy(createAnswer(new Deployment(4, 3, true))));
    }

    @Test
    void findsASecondConversionAfterARollback() {
      deployBuild(3, false, new Deployment(2, 3, true));
      operations.add(createRead(List.of(FIRST, UPGRADE)));
      rollBackToBuild2();
      deployBuild(3, false, new Deployment(4, 3, true));
      assertOnlyFirstIsRead(List.of(FIRST, UPGRADE), List.of(FIRST, UPGRADE, UPGRADE));
    }

    private void recordNamesake() {
      operations.add(StreamModel.removeStream(createAnswer(DONE)));
      deployBuild(4, false, new Deployment(1, 4, true));
      sendMessage(2);
    }

    private void recordConversionAndRollback() {
      deployBuild(3, false, new Deployment(2, 3, true));
      operations.add(createRead(List.of(FIRST, UPGRADE)));
      rollBackToBuild2();
      sendMessage(2);
    }

    private void deployBuild(int build, boolean resetsState, Object result) {
      operations.add(StreamModel.deployBuild(build, resetsState, createAnswer(result)));
    }

    private void rollBackToBuild2() {
      operations.add(StreamModel.rollBackDeploy(createAnswer(new Deployment(3, 2, true))));
    }

    private void sendMessage(int messageId) {
      operations.add(StreamModel.sendMessage(KEY, messageId, createAnswer(DONE)));
    }

    private Operation<StreamModel> createRead(Object result) {
      return StreamModel.readInstance(KEY, createAnswer(result));
    }

    private void assertOnlyFirstIsRead(Object right, Object wrong) {
      assertOnlyFirst(createRead(right), createRead(wrong));
    }

    private void assertOnlyFirst(Operation<StreamModel> right, Operation<StreamModel> wrong) {
      assertOnlyFirstIsAccepted(StreamModel.ABSENT, operations, right, wrong);
    }
  }

  @Test
  void findsAQuotaChangeThatAConcurrentOneUndid() {
    Quotas.Limit timers = new Quotas.Limit(Quotas.Kind.TIMER_COUNT, 1);
    Quotas.Limit sources = new Quotas.Limit(Quotas.Kind.SOURCE_COUNT, 2);
    Quotas onlyTimers = Quotas.DEFAULT.withLimits(List.of(timers));
    Quotas onlySources = Quotas.DEFAULT.withLimits(List.of(sources));
    Quotas both = Quotas.DEFAULT.withLimits(List.of(timers, sources));
    Interval interval = new Interval(0, 9);
    assertOnlyFirstIsAccepted(
        Quotas.DEFAULT,
        List.of(QuotaScenario.createChange(timers, new Answer(interval, onlyTimers, ""))),
        QuotaScenario.createChange(sources, new Answer(interval, both, "")),
        QuotaScenario.createChange(sources, new Answer(interval, onlySources, "")));
  }

  @Test
  void findsAStaleReadOfQuotas() {
    Quotas.Limit limit = new Quotas.Limit(Quotas.Kind.TIMER_COUNT, 1);
    Quotas changed = Quotas.DEFAULT.withLimits(List.of(limit));
    assertOnlyFirstIsAccepted(
        Quotas.DEFAULT,
        List.of(QuotaScenario.createChange(limit, createAnswer(changed))),
        QuotaScenario.createRead(createAnswer(changed)),
        QuotaScenario.createRead(createAnswer(Quotas.DEFAULT)));
  }

  @Test
  void findsADelayedDeletionOfASubscriptionsNamesake() {
    assertOnlyFirstIsAccepted(
        SubscriptionScenario.ABSENT,
        List.of(
            SubscriptionScenario.createCreation(createAnswer(DONE)),
            SubscriptionScenario.createDeletion(createAnswer(OUTCOME_UNKNOWN)),
            SubscriptionScenario.createDeletion(createAnswer(DONE)),
            SubscriptionScenario.createCreation(createAnswer(DONE))),
        SubscriptionScenario.createListing(createAnswer(true)),
        SubscriptionScenario.createListing(createAnswer(false)));
  }

  @Test
  void findsATokenThatWorksAfterItsRevocation() {
    assertThat(checkRevocation(DONE, List.of(DONE), UNAUTHENTICATED)).isEmpty();
    assertThat(checkRevocation(DONE, List.of(DONE), DONE))
        .containsExactly(Promise.REMOVAL_IS_IN_FORCE);
  }

  @Test
  void findsANewTokenThatIsRefused() {
    assertThat(checkRevocation(UNAVAILABLE, List.of(DONE), UNAVAILABLE)).isEmpty();
    assertThat(checkRevocation(UNAUTHENTICATED, List.of(DONE), UNAVAILABLE))
        .containsExactly(Promise.CREATION_IS_IN_FORCE);
  }

  @Test
  void acceptsNotFoundOnlyAfterAnUnknownRevocation() {
    assertThat(checkRevocation(DONE, List.of(OUTCOME_UNKNOWN, NOT_FOUND), UNAUTHENTICATED))
        .isEmpty();
    assertThat(checkRevocation(DONE, List.of(UNAVAILABLE, NOT_FOUND), UNAUTHENTICATED))
        .containsExactly(Promise.NO_WRONG_ERROR);
  }

  @Test
  void findsASkippedOutput() {
    Violations violations = new Violations();
    LaggingReader.GapChecker checker = new LaggingReader.GapChecker(violations);
    checker.checkOutput("key", 7);
    checker.checkOutput("key", 8);
    assertThat(violations.getCounts()).isEmpty();
    checker.checkOutput("key", 10);
    assertThat(violations.getCounts()).containsOnlyKeys(Promise.NO_SKIPPED_OUTPUT);
  }

  private Set<Promise> checkRevocation(Object before, List<Object> removals, Object after) {
    Violations violations = new Violations();
    new AccessScenario.Result(
            "tenant",
            Target.TOKEN,
            List.of(createAnswer(before)),
            removals.stream().map(this::createAnswer).toList(),
            List.of(createAnswer(after)))
        .check(violations);
    return violations.getCounts().keySet();
  }
}
