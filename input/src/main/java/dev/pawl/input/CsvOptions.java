package dev.pawl.input;

import org.jspecify.annotations.Nullable;

/**
 * How to read CSV.
 *
 * @param delimiter null for the one that the header has
 * @param headerLine the header's line number, or null to find the header
 * @param hasSingleHeader whether a row is data although it has some of the columns' names
 * @param allowsTotalRow whether a last row that starts with a label such as "Total" is data
 * @param mayGrow whether a last row with no line break may be incomplete
 * @param isVerbatim whether values keep their spaces and a repeated header is a row, as in the
 *     checksums of a source that release 0.1.0 started
 * @param sequenceColumn the column with each message's sequence within its key, or null
 * @param epochColumn the column with the epoch of that sequence, or null
 * @param quotes null for {@link Quotes#ENCLOSING}, with an error where that would merge rows
 */
public record CsvOptions(
    @Nullable Character delimiter,
    @Nullable Integer headerLine,
    boolean hasSingleHeader,
    boolean allowsTotalRow,
    boolean mayGrow,
    boolean isVerbatim,
    @Nullable String sequenceColumn,
    @Nullable String epochColumn,
    @Nullable Quotes quotes) {
  /** What double quotes mean. */
  public enum Quotes {
    /** They enclose a value, as in RFC 4180. */
    ENCLOSING,
    /** They are part of the value, as in {@code text/tab-separated-values}. */
    LITERAL
  }
}
