package dev.pawl.replication;

import dev.pawl.storage.LogEntry;
import java.util.Arrays;

/** Splits an entry's inputs into two halves and their XOR. Any two of these restore them. */
final class InputFragments {
  /**
   * Stores 1.5 copies of the inputs instead of 2. Off, and for measurements only: there is no
   * fallback for a slow replica, and no replay. See journal/inputs-as-history.md.
   */
  static final boolean IS_ENABLED = System.getenv("PAWL_INPUT_PARITY") != null;

  static final int PARITY_INDEX = 2;

  private InputFragments() {}

  /** Returns {@code entry} with one fragment in place of its inputs. */
  static LogEntry createFragment(LogEntry entry, int inputsOffset, int fragmentIndex) {
    byte[] payload = entry.payload();
    int secondOffset = inputsOffset + Math.ceilDiv(payload.length - inputsOffset, 2);
    int secondLength = payload.length - secondOffset;
    byte[] fragment = Arrays.copyOf(payload, secondOffset);
    if (fragmentIndex == 1) {
      System.arraycopy(payload, secondOffset, fragment, inputsOffset, secondLength);
    } else if (fragmentIndex == PARITY_INDEX) {
      for (int i = 0; i < secondLength; i++) {
        fragment[inputsOffset + i] ^= payload[secondOffset + i];
      }
    }
    return new LogEntry(entry.index(), entry.term(), LogEntry.COMMAND_WITHOUT_INPUTS, fragment);
  }
}
