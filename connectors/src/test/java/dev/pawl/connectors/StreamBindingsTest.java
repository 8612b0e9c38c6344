package dev.pawl.connectors;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.DeliveryProgress.Bounds;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Checks the invariant of {@link BindingHistory} against a model that forgets nothing. */
class StreamBindingsTest {
  private static final Route ROUTE = new Route("acme", "gps");

  private enum Step {
    CREATE,
    REMOVE,
    RESTORE,
    DELIVER,
    DELIVER_WITH_NARROW_TOKEN,
    DELIVER_WITHOUT_BINDINGS,
    LIST_STREAMS,
    LIST_STALE_STREAMS,
    SAVE,
    RESTART,
    CRASH
  }

  /** The three ends are those at the creation of the original, as in {@link Model}. */
  private record Original(
      long clusterKey, int id, long deliveredEnd, long appliedEnd, long rejectedEnd) {}

  private record Incarnation(int id, Original original) {}

  /** One stream name, one Kafka partition and its source. */
  private static final class Model {
    final Map<String, String> valuesByKey = new HashMap<>();
    final List<Original> originals = new ArrayList<>();
    final Map<Original, Bounds> startsByOriginal = new HashMap<>();
    final List<Step> steps = new ArrayList<>();
    long clusterKey = 1L << 32;
    int lastStreamId;
    Incarnation current;
    Incarnation lastBound;

    /** Each record before it was delivered in some way. */
    long deliveredEnd;

    /** Follows the last record that a source with bindings has sent to a stream. */
    long appliedEnd;

    /** Follows the last record that such a source has found no stream for. */
    long rejectedEnd;

    long unboundEnd;
    StreamBindings bindings = openBindings(false);

    StreamBindings openBindings(boolean followsUnboundOwner) {
      return new StreamBindings(
          Map.copyOf(valuesByKey),
          followsUnboundOwner,
          (key, value) -> completedFuture(valuesByKey.put(key, value)),
          () -> completedFuture(deliveredEnd));
    }

    void run(Step step, Random random) {
      steps.add(step);
      switch (step) {
        case CREATE -> create();
        case REMOVE -> current = null;
        case RESTORE -> {
          if (!originals.isEmpty()) {
            restore(originals.get(random.nextInt(originals.size())));
          }
        }
        case DELIVER -> deliver();
        case DELIVER_WITH_NARROW_TOKEN -> {
          lastBound = null; // A source lists the streams again after each assignment.
          bindMissing(/* mayExist= */ true);
          advance();
        }
        case DELIVER_WITHOUT_BINDINGS -> {
          KafkaCluster.await(bindings.saveProgress(/* isClosing= */ true));
          deliveredEnd += 10;
          unboundEnd = deliveredEnd;
          lastBound = null;
          bindings = openBindings(true);
          addReadPosition();
        }
        case LIST_STREAMS -> {
          if (current != null && bindings.needsBinding(ROUTE)) {
            checkStart();
          }
        }
        case LIST_STALE_STREAMS -> {
          if (lastBound != null) {
            bind(lastBound);
          }
        }
        case SAVE -> KafkaCluster.await(bindings.saveProgress(/* isClosing= */ false));
        case RESTART, CRASH -> {
          if (step == Step.RESTART) {
            KafkaCluster.await(bindings.saveProgress(/* isClosing= */ true));
          }
          bindings = openBindings(false);
          addReadPosition();
        }
      }
    }

    Original create() {
      originals.add(
          new Original(clusterKey, ++lastStreamId, deliveredEnd, appliedEnd, rejectedEnd));
      current = new Incarnation(lastStreamId, originals.getLast());
      return current.original();
    }

    void restore(Original original) {
      current = new Incarnation(++lastStreamId, original);
    }

    void replaceCluster() {
      clusterKey += 1L << 32;
      lastStreamId = 0;
      current = null;
    }

    void deliver() {
      if (current == null) {
        bindMissing(/* mayExist= */ false);
        rejectedEnd = advance();
      } else {
        checkStart();
        appliedEnd = advance();
      }
    }

    long advance() {
      deliveredEnd += 10;
      // DeliveryLimit would wait between two writes.
      valuesByKey.compute("limit", (_, text) -> text.split(" ", 2)[0] + " " + deliveredEnd);
      addReadPosition();
      return deliveredEnd;
    }

    void addReadPosition() {
      bindings.addProgress(new DeliveryProgress(new Bounds(deliveredEnd, 0), Map.of()));
    }

    void bindMissing(boolean mayExist) {
      assertThat(bindings.tryBindMissing(ROUTE, mayExist, Bounds.NONE)).isTrue();
      long lastAppliedPosition = Math.max(appliedEnd, unboundEnd) - 1;
      if (lastAppliedPosition >= 0) {
        assertThat(bindings.mayBeApplied(ROUTE, lastAppliedPosition)).as("%s", steps).isTrue();
      }
      assertThat(bindings.mayBeApplied(ROUTE, deliveredEnd)).as("%s", steps).isFalse();
    }

    Bounds bind(Incarnation stream) {
      Original original = stream.original();
      int id = stream.id();
      List<StreamOrigin> origins =
          id == original.id() && clusterKey == original.clusterKey()
              ? List.of()
              : List.of(
                  new StreamOrigin(
                      id, id, id - original.id(), original.clusterKey(), 0, List.of()));
      lastBound = stream;
      return bindings.tryBindStream(
          ROUTE, new Partitioner(clusterKey, 0, 1, origins), id, false, Bounds.NONE);
    }

    void checkStart() {
      Original original = current.original();
      Bounds start = bind(current);
      boolean isFirstSight = startsByOriginal.putIfAbsent(original, start) == null;
      long minStart =
          isFirstSight && current.id() == original.id()
              ? Math.max(original.appliedEnd(), original.rejectedEnd())
              : original.appliedEnd();
      assertThat(start).as("%s", steps).isEqualTo(startsByOriginal.get(original));
      assertThat(start.getMaxEnd()).as("%s", steps).isBetween(minStart, original.deliveredEnd());
    }
  }

  @Test
  void streamStartsWhereDeliveryWasWhenItsOriginalWasCreated() {
    for (int seed = 0; seed < 5000; seed++) {
      Random random = new Random(seed);
      Model model = new Model();
      for (int index = 0; index < 60; index++) {
        model.run(Step.values()[random.nextInt(Step.values().length)], random);
      }
    }
  }

  @Test
  @ExpectedFailure(value = "kafka9/03", message = "start of the successor")
  void idleStreamIsBoundAfterAnUpgradeWithAnyNumberOfNames() {
    Model model = new Model();
    Random random = new Random(0);
    model.create();
    model.run(Step.DELIVER_WITHOUT_BINDINGS, random);
    for (int index = 0; index < 4096; index++) {
      model.bindings.tryBindMissing(new Route("other", "name-" + index), false, Bounds.NONE);
    }
    model.run(Step.LIST_STREAMS, random);
    model.create();

    assertThat(model.bind(model.current).getMaxEnd()).as("start of the successor").isEqualTo(10);
  }

  @Test
  @ExpectedFailure(value = "expelled-member", message = "start of the successor")
  void pausedOwnerBindsNoStreamAtItsOutdatedProgress() {
    Model model = new Model();
    model.create();
    model.deliver();
    StreamBindings paused = model.bindings;
    model.bindings = model.openBindings(false);
    model.deliver();
    model.create();
    model.bindings = paused;

    assertThat(model.bind(model.current).getMaxEnd()).as("start of the successor").isEqualTo(20);
  }

  @Test
  void onlyTheRecordsOfTheLastStreamBeforeAnOverrideHaveAnUnknownOutcome() {
    Model model = new Model();
    for (int index = 0; index < 2; index++) {
      model.create();
      model.deliver();
    }
    model.lastStreamId += 1 << 19;
    Original successor = model.create();
    assertThat(model.bind(model.current)).isEqualTo(new Bounds(10, 20));

    model.advance();
    model.run(Step.CRASH, new Random(0));
    model.restore(successor);
    assertThat(model.bind(model.current)).isEqualTo(new Bounds(10, 20));

    model.create();
    assertThat(model.bind(model.current).settledEnd()).isEqualTo(30);
  }

  @Test
  void firstStreamOfAnotherClusterReplacesTheLostOne() {
    for (boolean isRestored : List.of(false, true)) {
      Model model = new Model();
      for (int index = 0; index < 2; index++) {
        model.create();
        model.deliver();
      }
      model.replaceCluster();
      Original replacement = model.create();
      if (isRestored) {
        model.restore(replacement);
      }

      assertThat(model.bind(model.current).settledEnd()).isEqualTo(10);
    }
  }

  @Test
  void unseenStreamThatIsRestoredInAnotherClusterKeepsItsStart() {
    Model model = new Model();
    model.create();
    model.deliver();
    Original unseen = model.create();
    model.replaceCluster();
    model.deliver();
    model.restore(unseen);

    assertThat(model.bind(model.current).settledEnd()).isEqualTo(10);
  }
}
