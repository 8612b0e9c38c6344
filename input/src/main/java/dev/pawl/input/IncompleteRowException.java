package dev.pawl.input;

import org.jspecify.annotations.Nullable;

/** The input ends inside a row, which its writer may still extend. Every earlier row was read. */
public final class IncompleteRowException extends RuntimeException {
  private final transient @Nullable InputRow row;

  IncompleteRowException(long lineNumber, @Nullable InputRow row) {
    super("line " + lineNumber + " has no line break at its end");
    this.row = row;
  }

  /** Returns the message that the row would be if it were whole, or null if it would be invalid. */
  public @Nullable InputRow findRow() {
    return row;
  }
}
