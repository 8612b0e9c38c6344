package dev.pawl.sandbox.code;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A function that a guest may import. */
public sealed interface ImportedFunction permits HostFunction, WasiFunction {
  /** Returns the module and the name, separated by a dot. */
  String getImportName();

  FunctionType getType();

  static @Nullable ImportedFunction find(String importName) {
    return Stream.<ImportedFunction>concat(
            Stream.of(HostFunction.values()), Stream.of(WasiFunction.values()))
        .filter(function -> function.getImportName().equals(importName))
        .findFirst()
        .orElse(null);
  }
}
