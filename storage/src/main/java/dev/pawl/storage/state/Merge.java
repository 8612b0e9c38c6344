package dev.pawl.storage.state;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.Row;
import dev.pawl.storage.disk.DamagedDataException;
import java.io.IOException;
import java.util.List;

/**
 * The replacement of adjacent runs by one. It drops the rows that any newer run hides, also a run
 * that is not an input, so a batch that overwrites its predecessors is never itself rewritten.
 *
 * @param runs all of a group's runs, newest first
 * @param start the index of the first input
 * @param end the index that follows the last input
 * @param expectedBytes an estimate of the output's size
 */
record Merge(List<Run> runs, int start, int end, long expectedBytes) {
  /** Returns this merge within {@code allRuns}, which start with {@link #runs}. */
  Merge withRuns(List<Run> allRuns) {
    return new Merge(allRuns, start, end, expectedBytes);
  }

  List<Run> getInputs() {
    return runs.subList(start, end);
  }

  /** Returns the output: one run with one reference, or none if no row is left. */
  List<Run> writeOutput(RunFiles files, StoreThreads threads) throws IOException {
    List<Run> olderRuns = runs.subList(end, runs.size());
    boolean lacksValues = getInputs().stream().anyMatch(run -> run.getIndex().hasKeyBlocks());
    try (MergingCursor inputs = MergingCursor.ofKeys(getInputs());
        MergingCursor values = new MergingCursor(getInputs());
        MergingCursor newerRows = MergingCursor.ofKeys(runs.subList(0, start));
        RunWriter writer = new RunWriter(files, expectedBytes)) {
      inputs.seek(Bytes.EMPTY);
      for (Row row = inputs.readNext(); row != null; row = inputs.readNext()) {
        threads.checkNotClosed();
        if (!isObsoleteTombstone(row, olderRuns) && newerRows.find(row) == null) {
          writer.add(lacksValues ? findRow(values, row) : row);
        }
      }
      if (!olderRuns.isEmpty()) {
        for (Run input : getInputs()) {
          input.getIndex().getDeletedRanges().getRanges().forEach(writer::addDeletedRange);
        }
      }
      return writer.finish();
    }
  }

  private Row findRow(MergingCursor values, Row key) throws IOException {
    Row row = values.find(key);
    if (row == null || row.compareKey(key) != 0) {
      throw new DamagedDataException(
          "a key has no row in the runs from " + getInputs().getFirst().getPath());
    }
    return row;
  }

  /** Returns whether {@code row} is a tombstone that certainly hides nothing. */
  static boolean isObsoleteTombstone(Row row, List<Run> olderRuns) {
    if (!row.isTombstone()) {
      return false;
    }
    int keyHash = row.hashKey();
    for (Run run : olderRuns) {
      if (run.getIndex().mayContain(keyHash)) {
        return false;
      }
    }
    return true;
  }
}
