package dev.pawl.sandbox.interpreter;

import static dev.pawl.sandbox.decode.ModuleDefinition.ABSENT;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.StateVersions;
import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.code.ModuleTypes;
import dev.pawl.sandbox.decode.FunctionNames;
import dev.pawl.sandbox.machine.LinearMemory;
import dev.pawl.sandbox.machine.MemoryImage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A module's code and initial state. No array is modified after construction.
 *
 * <p>What every callback reads is held directly, because with thousands of modules each further
 * object is a cache miss.
 *
 * @param code the index at which each function starts, then the functions
 * @param messageEntry the index in {@code code} of {@code on_message}, or {@code ABSENT}; likewise
 *     {@code timerEntry} and {@code upgradeEntry}
 * @param globals the mutable globals, then the remaining length of each of {@code dataSegments}
 * @param dataSegments the sources of {@code memory.init}
 * @param functionNames null if traps have no call stack, as in the history of release 0.1.0
 * @param isCodeShared whether only the globals and the image belong to this module
 */
public record CompiledModule(
    long[] code,
    int messageEntry,
    int timerEntry,
    int upgradeEntry,
    long[] globals,
    MemoryImage image,
    int initialPages,
    int maxPages,
    int[] functionTypeIds,
    ModuleTypes types,
    int[][] tables,
    byte[][] dataSegments,
    byte[] config,
    @Nullable FunctionNames functionNames,
    FuelRule fuelRule,
    ExecutionLevel level,
    @Nullable StateVersions stateVersions,
    boolean isCodeShared,
    CodePrefetcher.Profile profile)
    implements GuestModule {
  /** The header of an array, and the reference to it. */
  private static final long ARRAY_BYTES = 24;

  /** The objects of the smallest module, and its entries in a node's cache and catalog. */
  private static final long FIXED_BYTES = 1 << 10;

  @Override
  public boolean hasCallback(Callback callback) {
    return getEntry(callback) != ABSENT;
  }

  @Override
  public @Nullable StateVersions getStateVersions() {
    return stateVersions;
  }

  @Override
  public long getFuelLimit(int dataBytes) {
    return fuelRule.getLimit(dataBytes);
  }

  @Override
  public boolean hasSecureRandom() {
    return level.isAtLeast(ExecutionLevel.THIRD_SCRIPT_ENGINE);
  }

  @Override
  public int getImageBytes() {
    return image.getContentBytes();
  }

  @Override
  public long getLoadedBytes() {
    if (isCodeShared) {
      return (long) Long.BYTES * globals.length + image.getLoadedBytes() + FIXED_BYTES;
    }
    return (long) Long.BYTES * (code.length + globals.length)
        + (long) Integer.BYTES * functionTypeIds.length
        + types.getLoadedBytes()
        + (functionNames == null ? 0 : functionNames.getSizeBytes())
        + image.getLoadedBytes()
        + FIXED_BYTES
        + Arrays.stream(tables)
            .mapToLong(table -> ARRAY_BYTES + (long) Integer.BYTES * table.length)
            .sum()
        + Arrays.stream(dataSegments).mapToLong(segment -> ARRAY_BYTES + segment.length).sum();
  }

  @Override
  public int touch() {
    return code.length + globals.length + image.getEndAddress();
  }

  public int getFunctionEntry(int functionIndex) {
    return (int) code[functionIndex];
  }

  public FunctionType getFunctionType(int functionIndex) {
    return types.functions().get(functionTypeIds[functionIndex]);
  }

  /** Returns the index of the function that contains {@code pc}. */
  public int findFunction(int pc) {
    int index = Arrays.binarySearch(code, 0, functionTypeIds.length, pc);
    return index >= 0 ? index : Math.max(-index - 2, 0);
  }

  /** Returns the index after the function's last word. */
  public int getFunctionEnd(int functionIndex) {
    return functionIndex + 1 < functionTypeIds.length
        ? getFunctionEntry(functionIndex + 1)
        : code.length;
  }

  /**
   * Returns the function that {@code call_indirect} calls, or {@code ABSENT} if it traps.
   *
   * @param target the word after the instruction
   */
  public int findIndirectCallee(long target, int elementIndex) {
    int[] table = tables[(int) (target >>> 32)];
    int function = elementIndex >= 0 && elementIndex < table.length ? table[elementIndex] : ABSENT;
    return function != ABSENT && functionTypeIds[function] == (int) target ? function : ABSENT;
  }

  public int getEntry(Callback callback) {
    return switch (callback) {
      case MESSAGE -> messageEntry;
      case TIMER -> timerEntry;
      case UPGRADE -> upgradeEntry;
    };
  }

  /** Returns the engine as a script uses it. A script reports its own call stack. */
  public CompiledModule forScript(
      ExecutionLevel scriptLevel, byte[] scriptConfig, boolean hasTimer, boolean hasUpgrade) {
    return new CompiledModule(
        code,
        messageEntry,
        hasTimer ? timerEntry : ABSENT,
        hasUpgrade ? upgradeEntry : ABSENT,
        globals,
        image,
        initialPages,
        maxPages,
        functionTypeIds,
        types,
        tables,
        dataSegments,
        scriptConfig,
        null,
        FuelRule.SCRIPT,
        scriptLevel,
        null,
        true,
        profile);
  }

  CompiledModule withInitialState(long[] newGlobals, LinearMemory memory) {
    return new CompiledModule(
        code,
        messageEntry,
        timerEntry,
        upgradeEntry,
        newGlobals,
        memory.captureImage(/* sharesInitialImage= */ isCodeShared),
        memory.getPageCount(),
        maxPages,
        functionTypeIds,
        types,
        tables,
        dataSegments,
        config,
        functionNames,
        fuelRule,
        level,
        stateVersions,
        isCodeShared,
        profile);
  }

  public CompiledModule withStateVersions(@Nullable StateVersions declared) {
    return new CompiledModule(
        code,
        messageEntry,
        timerEntry,
        upgradeEntry,
        globals,
        image,
        initialPages,
        maxPages,
        functionTypeIds,
        types,
        tables,
        dataSegments,
        config,
        functionNames,
        fuelRule,
        level,
        declared,
        isCodeShared,
        profile);
  }
}
