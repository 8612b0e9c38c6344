package dev.pawl.sandbox.code;

import java.util.List;

/** The parameter and result types of a function or block. */
public record FunctionType(List<ValueType> parameters, List<ValueType> results) {
  public static final FunctionType EMPTY = new FunctionType(List.of(), List.of());

  @Override
  public String toString() {
    return parameters + " -> " + results;
  }
}
