package dev.pawl.sandbox.code;

import java.util.List;

/**
 * The types that a module's register code omits.
 *
 * @param functions by type id
 * @param globals the mutable ones, by slot
 */
public record ModuleTypes(List<FunctionType> functions, List<ValueType> globals) {
  private static final long FUNCTION_TYPE_BYTES = 96;

  public long getLoadedBytes() {
    long sizeBytes = (long) Integer.BYTES * globals.size();
    for (FunctionType type : functions) {
      sizeBytes += FUNCTION_TYPE_BYTES + 4L * (type.parameters().size() + type.results().size());
    }
    return sizeBytes;
  }
}
