package dev.pawl.storage;

import static dev.pawl.storage.TestNode.createEntry;
import static dev.pawl.storage.TestNode.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Applies seeded random operations to several logs, and compares each with a list in memory. */
final class LogModelChecker {
  private static final int GROUP_COUNT = 4;

  private static final class Model {
    final TreeMap<Long, LogEntry> entries = new TreeMap<>();
    long lastIndex;
    long releasedIndex;
    long term = 1;
    byte[] hardState = new byte[0];
  }

  private final TestNode node;
  private final SplittableRandom random;
  private final List<Model> models = new ArrayList<>();

  LogModelChecker(TestNode node, long seed) {
    this.node = node;
    this.random = new SplittableRandom(seed);
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      models.add(new Model());
    }
  }

  void runOperations(int operationCount) {
    for (int i = 0; i < operationCount; i++) {
      int groupId = random.nextInt(GROUP_COUNT);
      runOperation(groupId, models.get(groupId), node.getLog(groupId));
      checkBounds(models.get(groupId), node.getLog(groupId));
    }
  }

  private void runOperation(int groupId, Model model, GroupLog log) {
    int choice = random.nextInt(1000);
    if (choice < 550) {
      appendEntries(model, log, model.lastIndex + 1);
    } else if (choice < 620) {
      model.term++;
      appendEntries(model, log, random.nextLong(model.releasedIndex, model.lastIndex + 1) + 1);
    } else if (choice < 720) {
      model.releasedIndex = random.nextLong(model.releasedIndex, model.lastIndex + 1);
      log.release(model.releasedIndex);
    } else if (choice < 760) {
      model.hardState = createEntry(choice, model.term, 12).payload();
      log.saveHardState(model.hardState);
    } else if (choice < 860) {
      node.syncLogs();
    } else if (choice < 960) {
      checkRead(groupId, model, log);
    } else if (choice < 988) {
      checkHistory(groupId, model);
    } else if (choice < 992) {
      model.lastIndex = random.nextLong(model.lastIndex + 100);
      model.releasedIndex = model.lastIndex;
      model.entries.tailMap(model.lastIndex).clear();
      log.reset(model.lastIndex, model.term);
    } else if (choice < 994) {
      node.getStorage().deleteGroup(groupId);
      models.set(groupId, new Model());
    } else {
      node.syncLogs();
      node.restart();
    }
  }

  private void appendEntries(Model model, GroupLog log, long firstIndex) {
    model.entries.tailMap(firstIndex).clear();
    model.lastIndex = firstIndex + random.nextInt(10);
    for (long index = firstIndex; index <= model.lastIndex; index++) {
      int payloadBytes = random.nextInt(random.nextInt(300) == 0 ? 200_000 : 2000);
      model.entries.put(index, createEntry(index, model.term, payloadBytes));
      log.append(model.entries.get(index));
    }
  }

  private void checkBounds(Model model, GroupLog log) {
    assertThat(log.getLastIndex()).isEqualTo(model.lastIndex);
    assertThat(log.getBaseIndex()).isLessThanOrEqualTo(model.releasedIndex);
    assertThat(log.getHardState()).isEqualTo(model.hardState);
    long index = random.nextLong(log.getBaseIndex(), model.lastIndex + 1);
    if (model.entries.containsKey(index)) {
      assertThat(log.getTerm(index)).isEqualTo(model.entries.get(index).term());
    }
  }

  private void checkRead(int groupId, Model model, GroupLog log) {
    long fromIndex = random.nextLong(log.getBaseIndex(), model.lastIndex + 1) + 1;
    List<LogEntry> entries = node.readEntries(groupId, fromIndex, random.nextInt(100_000));
    checkEntries(model, fromIndex, entries);
    if (fromIndex > model.releasedIndex && fromIndex <= model.lastIndex) {
      assertThat(entries).isNotEmpty();
    }
  }

  private void checkHistory(int groupId, Model model) {
    List<LogEntry> entries = node.readHistory(groupId, model.lastIndex);
    checkEntries(model, model.lastIndex - entries.size() + 1, entries);
    assertThat((long) entries.size()).isGreaterThanOrEqualTo(model.lastIndex - model.releasedIndex);
    long olderIndex = model.releasedIndex / 2;
    List<LogEntry> olderEntries = node.readHistory(groupId, olderIndex);
    checkEntries(model, olderIndex - olderEntries.size() + 1, olderEntries);
  }

  private static void checkEntries(Model model, long firstIndex, List<LogEntry> entries) {
    List<LogEntry> expected =
        List.copyOf(model.entries.subMap(firstIndex, firstIndex + entries.size()).values());
    assertThat(describeEntries(entries)).isEqualTo(describeEntries(expected));
  }
}
