package dev.pawl.sandbox;

import java.util.List;

/** The parameter and result types of a function or block. */
record FunctionType(List<ValueType> parameters, List<ValueType> results) {
  static final FunctionType EMPTY = new FunctionType(List.of(), List.of());

  @Override
  public String toString() {
    return parameters + " -> " + results;
  }
}
