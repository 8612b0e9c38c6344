package dev.pawl.sandbox.loader;

import static dev.pawl.sandbox.decode.ModuleDefinition.ABSENT;

import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.code.ModuleTypes;
import dev.pawl.sandbox.decode.FunctionCompiler;
import dev.pawl.sandbox.decode.FunctionNames;
import dev.pawl.sandbox.decode.ModuleDefinition;
import dev.pawl.sandbox.decode.ModuleDefinition.DataSegment;
import dev.pawl.sandbox.decode.ModuleDefinition.Global;
import dev.pawl.sandbox.decode.ModuleDefinition.Table;
import dev.pawl.sandbox.decode.WorkBudget;
import dev.pawl.sandbox.interpreter.CodePrefetcher;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.FuelRule;
import dev.pawl.sandbox.machine.LinearMemory;
import dev.pawl.sandbox.machine.MemoryImage;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Compiles a decoded module's functions and applies its data segments, on the loading thread. */
public final class ModuleCompiler {
  private ModuleCompiler() {}

  public static CompiledModule compile(
      ModuleDefinition module,
      WorkBudget budget,
      int pageLimit,
      ExecutionLevel level,
      byte[] config)
      throws InvalidModuleException {
    long[] code = compileFunctions(module, budget);
    if (module.initialPages > pageLimit) {
      throw new InvalidModuleException(
          "memory of %d pages exceeds the limit of %d pages (%d MiB)"
              .formatted(module.initialPages, pageLimit, pageLimit / 16));
    }
    int pageCount = Math.max(module.initialPages, 0);
    boolean isFirstLevel = level == ExecutionLevel.START_FUNCTION;
    // Each callback pays to restore the segments' lengths, and Go has tens of thousands.
    boolean canNameSegments = isFirstLevel || module.declaredDataCount != ABSENT;
    byte[][] segments = selectInitSources(canNameSegments ? module.dataSegments : List.of());
    List<Global> mutableGlobals =
        module.globals.stream().filter(global -> global.slot() != ABSENT).toList();
    LongStream segmentLengths = Arrays.stream(segments).mapToLong(segment -> segment.length);
    return new CompiledModule(
        code,
        findEntry(module, code, "on_message"),
        findEntry(module, code, "on_timer"),
        findEntry(module, code, "on_upgrade"),
        LongStream.concat(mutableGlobals.stream().mapToLong(Global::initialValue), segmentLengths)
            .toArray(),
        createImage(module.dataSegments, pageCount),
        pageCount,
        Math.min(module.maxPages, pageLimit),
        module.functionTypeIds.stream().mapToInt(Integer::intValue).toArray(),
        new ModuleTypes(
            List.copyOf(module.types), mutableGlobals.stream().map(Global::type).toList()),
        module.tables.stream().map(Table::entries).toArray(int[][]::new),
        segments,
        config,
        isFirstLevel ? null : new FunctionNames(module.nameSection, module.functionTypeIds.size()),
        isFirstLevel ? FuelRule.FIXED : FuelRule.BY_SIZE,
        level,
        /* stateVersions= */ null,
        /* isCodeShared= */ false,
        new CodePrefetcher.Profile());
  }

  private static long[] compileFunctions(ModuleDefinition module, WorkBudget budget)
      throws InvalidModuleException {
    int functionCount = module.functionTypeIds.size();
    long[][] functions = new long[functionCount][];
    int size = functionCount;
    for (int i = 0; i < functionCount; i++) {
      try {
        functions[i] = new FunctionCompiler(module, i, budget).compile();
      } catch (InvalidModuleException e) {
        throw new InvalidModuleException(e.getMessage() + " in function " + i);
      }
      size += functions[i].length;
    }
    long[] code = new long[size];
    for (int i = 0, entry = functionCount; i < functionCount; entry += functions[i++].length) {
      code[i] = entry;
      System.arraycopy(functions[i], 0, code, entry, functions[i].length);
    }
    return code;
  }

  private static int findEntry(ModuleDefinition module, long[] code, String exportName) {
    Integer functionIndex = module.exportedFunctions.get(exportName);
    return functionIndex == null ? ABSENT : (int) code[functionIndex];
  }

  /** Active segments count as dropped once they are in the image, so they are empty here. */
  private static byte[][] selectInitSources(List<DataSegment> segments) {
    return segments.stream()
        .map(segment -> segment.address() == ABSENT ? segment.bytes() : new byte[0])
        .toArray(byte[][]::new);
  }

  private static MemoryImage createImage(List<DataSegment> segments, int pageCount) {
    LinearMemory memory = new LinearMemory();
    memory.reset(MemoryImage.EMPTY, pageCount);
    for (DataSegment segment : segments) {
      if (segment.address() != ABSENT) {
        byte[] bytes = segment.bytes();
        memory.map(segment.address(), bytes.length);
        System.arraycopy(bytes, 0, memory.getBytes(), (int) segment.address(), bytes.length);
      }
    }
    return memory.captureImage(/* sharesInitialImage= */ false);
  }
}
