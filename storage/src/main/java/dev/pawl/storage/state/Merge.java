package dev.pawl.storage.state;

import dev.pawl.protocol.Bytes;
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
    try (MergingCursor inputs = new MergingCursor(getInputs());
        MergingCursor newerRows = new MergingCursor(runs.subList(0, start));
        RunWriter writer = new RunWriter(files, expectedBytes)) {
      inputs.seek(Bytes.EMPTY);
      for (Row row = inputs.readNext(); row != null; row = inputs.readNext()) {
        threads.checkNotClosed();
        if (!isObsoleteTombstone(row, olderRuns) && newerRows.find(row) == null) {
          writer.add(row);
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
