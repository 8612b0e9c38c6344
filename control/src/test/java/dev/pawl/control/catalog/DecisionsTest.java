package dev.pawl.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.catalog.Row.ClusterRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.replication.GatedAction;
import dev.pawl.replication.Replica;
import dev.pawl.storage.StoreReader;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leader creates tenants and drops versions, and any prefix of its log then survives a loss. */
class DecisionsTest {
  private static final int STEP_COUNT = 20;

  @Test
  void survivorDropsNoVersionThatALostSuccessorKeptAndHasEveryAnsweredChange() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Node leader = new Node(List.of(), 0);
      leader.writer.update(DecisionsTest::createStream);
      leader.commitThrough(1);
      Map<String, Integer> commitIndexesByAnsweredTenant = new HashMap<>();
      for (int step = 0; step < STEP_COUNT; step++) {
        String name = "tenant-" + step;
        switch (random.nextInt(3)) {
          case 0 -> leader.writer.update(DecisionsTest::dropFirstVersion);
          case 1 -> leader.commitThrough(random.nextInt(leader.entries.size() + 1));
          default -> {
            leader.writer.update(
                it -> it.put(new TenantRow(it.allocateObjectId(), name, Quotas.DEFAULT)));
            leader.writer.afterCommit(
                () -> commitIndexesByAnsweredTenant.put(name, leader.commitIndex));
          }
        }
      }

      for (int index = 2; index <= leader.entries.size(); index++) {
        // The successor has only what was committed when the survivor's last entry was proposed.
        Catalog successor = leader.continueFrom(leader.commitIndexes.get(index - 1), 0);
        Catalog survivor = leader.continueFrom(index, 1_000);
        assertThat(getVersions(survivor))
            .as("versions after entry %d of seed %d", index, seed)
            .containsAll(getVersions(successor));
        for (var answered : commitIndexesByAnsweredTenant.entrySet()) {
          if (answered.getValue() <= index) {
            assertThat(survivor.findTenant(answered.getKey())).as("seed %d", seed).isNotNull();
          }
        }
      }
    }
  }

  private static void createStream(Transaction transaction) {
    transaction.put(
        new ClusterRow(1, new Partitioner(0, 0, 1), 2, 0, ClusterFeature.LATEST_VERSION));
    List<Version> versions =
        IntStream.rangeClosed(1, STEP_COUNT + 1)
            .mapToObj(number -> new Version(number, "hash", 0, 0, 1, 0, 0, 0, false))
            .toList();
    List<ModuleDefinition> modules = List.of(new ModuleDefinition(1, "m", versions));
    transaction.put(new StreamRow(new StreamDefinition(1, 1, "t", "s", false, modules, List.of())));
  }

  /** Writes what the collector of versions does, which no request confirms first. */
  private static void dropFirstVersion(Transaction transaction) {
    StreamRow stream = transaction.getCatalog().findStreamRow(1);
    List<Version> versions = stream.getVersions();
    ModuleDefinition module = stream.definition().modules().getFirst();
    transaction.put(
        stream.withModules(List.of(module.withVersions(versions.subList(1, versions.size())))));
  }

  private static List<Version> getVersions(Catalog catalog) {
    return catalog.findStreamRow(1).getVersions();
  }

  /** A state machine that has applied a log, and leads. */
  private static final class Node implements CatalogMachine.Listener {
    private record Waiter(int index, GatedAction action) {}

    final List<byte[]> entries;
    final List<Integer> commitIndexes = new ArrayList<>();
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    CatalogWriter writer;
    int commitIndex;

    Node(List<byte[]> log, long historyEpoch) {
      entries = new ArrayList<>(log);
      StoreReader store = createStub(StoreReader.class, (_, _, _) -> null);
      Replica replica =
          createStub(
              Replica.class,
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "getStore" -> store;
                    case "getHistoryEpoch" -> historyEpoch;
                    case "afterCommit" ->
                        waiters.add(new Waiter(entries.size(), (GatedAction) arguments[0]));
                    case "propose" -> {
                      entries.add((byte[]) arguments[0]);
                      commitIndexes.add(commitIndex);
                      yield (long) entries.size();
                    }
                    default -> null;
                  });
      CatalogMachine machine = new CatalogMachine(replica, this);
      IntStream.range(0, log.size()).forEach(index -> machine.apply(index + 1, log.get(index)));
      machine.onLeadershipGained();
    }

    void commitThrough(int index) {
      commitIndex = Math.max(commitIndex, index);
      while (!waiters.isEmpty() && waiters.element().index() <= commitIndex) {
        waiters.remove().action().onCommitted();
      }
    }

    /** Returns the catalog of the next leader, after an accepted loss unless the epoch is 0. */
    Catalog continueFrom(int lastIndex, long historyEpoch) {
      CatalogWriter next = new Node(entries.subList(0, lastIndex), historyEpoch).writer;
      EpochStart.write(next, Catalog.EMPTY, historyEpoch, 0, historyEpoch, 1);
      return next.getCatalog();
    }

    @Override
    public void onCommitted(Catalog catalog, List<Mutation> mutations) {}

    @Override
    public void onLeadershipGained(CatalogWriter gained) {
      writer = gained;
    }

    @Override
    public void onLeadershipLost() {}
  }

  private static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
