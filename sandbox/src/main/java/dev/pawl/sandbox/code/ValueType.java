package dev.pawl.sandbox.code;

import java.util.Locale;

/** The types of WebAssembly values. */
public enum ValueType {
  I32,
  I64,
  F32,
  F64,
  FUNCREF,
  EXTERNREF,
  /** Matches every type: an operand in unreachable code, or no expectation. */
  ANY;

  public boolean isReference() {
    return this == FUNCREF || this == EXTERNREF;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
