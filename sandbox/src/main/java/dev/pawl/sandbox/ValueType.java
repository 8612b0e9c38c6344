package dev.pawl.sandbox;

import java.util.Locale;

/** The types of WebAssembly values. */
enum ValueType {
  I32,
  I64,
  F32,
  F64,
  FUNCREF,
  EXTERNREF,
  /** Matches every type: an operand in unreachable code, or no expectation. */
  ANY;

  boolean isReference() {
    return this == FUNCREF || this == EXTERNREF;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
