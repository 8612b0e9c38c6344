package dev.pawl.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryGapTest {
  private final SimulatedNode source = new SimulatedNode(1);
  private final SimulatedNode node = new SimulatedNode(2);

  /** The node's entries 4 to 6 never committed, and its snapshots end at 9 and 15. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 7, 20})
  void copyFillsEachGapAndNeverExposesUncommittedEntries(int entriesPerChunk) {
    source.appendEntries(1, 1, 3, 1000);
    source.appendEntries(1, 2, 13, 1000);
    source.syncLogs();
    node.appendEntries(1, 1, 6, 1000);
    node.getLog(1).reset(9, 2);
    node.appendEntries(1, 2, 2, 1000);
    node.getLog(1).reset(15, 2);
    node.appendEntries(1, 2, 1, 1000);
    node.syncLogs();

    for (Optional<LogEntry> start = findStart(); start.isPresent(); start = findStart()) {
      LogEntry successor = start.get();
      HistoryChunk chunk =
          source.awaitResult(
              callback ->
                  source
                      .getLog(1)
                      .exportHistory(
                          successor.index(), successor.term(), entriesPerChunk * 1000, callback));
      assertThat(
              node.<Boolean>awaitResult(
                  callback -> node.getLog(1).importHistory(successor, chunk, callback)))
          .isTrue();
      node.restart();
      assertThat(node.readHistory(1, 16)).allMatch(it -> it.term() == (it.index() <= 3 ? 1 : 2));
    }

    assertThat(node.readHistory(1, 16)).hasSize(16);
  }

  private Optional<LogEntry> findStart() {
    return node.awaitResult(
        callback ->
            node.getLog(1).findHistoryStart(it -> callback.accept(Optional.ofNullable(it))));
  }
}
