package dev.pawl.input;

import org.jspecify.annotations.Nullable;

/**
 * A file ends inside a row, which its writer may still extend. Every earlier row was read. A caller
 * that accepts the row may go on reading, and gets the rows of the next file of a {@link
 * FileSequence}.
 */
public final class IncompleteRowException extends RuntimeException {
  private final transient @Nullable InputRow row;

  IncompleteRowException(String message, @Nullable InputRow row) {
    super(message);
    this.row = row;
  }

  /** Returns the message that the row would be if it were whole, or null if it would be invalid. */
  public @Nullable InputRow findRow() {
    return row;
  }
}
