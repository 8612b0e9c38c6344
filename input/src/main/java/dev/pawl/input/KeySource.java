package dev.pawl.input;

/** Where the key of a row comes from. */
public sealed interface KeySource {
  /** Each row is a JSON object with a {@code key}, and a payload beside it. */
  record Envelope() implements KeySource {}

  /** The whole row is the payload, and this column, field or dotted path of fields is its key. */
  record Field(String name) implements KeySource {}

  /** The whole row is the payload, and every row has this key. */
  record Constant(String key) implements KeySource {}
}
