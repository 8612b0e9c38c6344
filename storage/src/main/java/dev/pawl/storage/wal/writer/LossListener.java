package dev.pawl.storage.wal.writer;

import java.io.IOException;

/** Runs once on the writer thread, when the durable WAL has no group with lost commits. */
public interface LossListener {
  void onLossRecorded() throws IOException;
}
