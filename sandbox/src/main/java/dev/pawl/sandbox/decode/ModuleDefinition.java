package dev.pawl.sandbox.decode;

import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.code.ImportedFunction;
import dev.pawl.sandbox.code.ValueType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The validated sections of a module, filled in by {@link ModuleDecoder} on the loading thread. */
public final class ModuleDefinition {
  public static final int ABSENT = -1;

  /** {@code slot} is the index of a mutable global at run time, or {@link #ABSENT}. */
  public record Global(ValueType type, long initialValue, int slot) {}

  /** Entries are function indexes or {@link #ABSENT}. No supported instruction changes them. */
  public record Table(ValueType type, int[] entries) {}

  /** {@code address} is {@link #ABSENT} for a passive segment. */
  public record DataSegment(long address, byte[] bytes) {}

  public final List<FunctionType> types = new ArrayList<>();

  /** For each type, the index of the first equal type. */
  final List<Integer> typeIds = new ArrayList<>();

  /** The type id of each function, imports first. */
  public final List<Integer> functionTypeIds = new ArrayList<>();

  final List<ImportedFunction> imports = new ArrayList<>();
  final List<BinaryReader> bodies = new ArrayList<>();
  public final List<Table> tables = new ArrayList<>();
  public final List<Global> globals = new ArrayList<>();
  public final List<DataSegment> dataSegments = new ArrayList<>();
  public final Map<String, Integer> exportedFunctions = new HashMap<>();

  public final Set<String> exportNames = new HashSet<>();

  public final List<WarmUpMessage> warmUpMessages = new ArrayList<>();

  /** The functions that {@code ref.func} may name. */
  final BitSet declaredFunctions = new BitSet();

  int mutableGlobalCount;
  public int initialPages = ABSENT;
  public int maxPages;
  public int startFunction = ABSENT;
  public int declaredDataCount = ABSENT;
  public @Nullable BinaryReader nameSection;
  public boolean exportsMemory;
  public boolean usesReferenceValues;

  FunctionType getFunctionType(int functionIndex) {
    return types.get(functionTypeIds.get(functionIndex));
  }

  /** Fails if a function is exported as {@code name}, and its type is not {@code expected}. */
  public void checkExportType(String name, FunctionType expected) throws InvalidModuleException {
    Integer function = exportedFunctions.get(name);
    if (function != null && !getFunctionType(function).equals(expected)) {
      throw new InvalidModuleException(
          "export %s has type %s, expected %s"
              .formatted(name, getFunctionType(function), expected));
    }
  }

  int readFunctionIndex(BinaryReader reader) throws InvalidModuleException {
    return reader.readIndex(functionTypeIds.size(), "function");
  }

  int readTypeId(BinaryReader reader) throws InvalidModuleException {
    return typeIds.get(reader.readIndex(types.size(), "type"));
  }

  void requireMemory(BinaryReader reader) throws InvalidModuleException {
    reader.require(initialPages != ABSENT, "unknown memory 0");
  }

  ValueType readValueType(BinaryReader reader) throws InvalidModuleException {
    ValueType type =
        switch (reader.readByte()) {
          case 0x7F -> ValueType.I32;
          case 0x7E -> ValueType.I64;
          case 0x7D -> ValueType.F32;
          case 0x7C -> ValueType.F64;
          case 0x70 -> ValueType.FUNCREF;
          case 0x6F -> ValueType.EXTERNREF;
          case 0x7B -> throw reader.createUnsupportedError("SIMD");
          case 0x69 -> throw reader.createUnsupportedError("exception handling");
          case 0x63, 0x64, 0x6A, 0x6B, 0x6C, 0x6D, 0x6E ->
              throw reader.createUnsupportedError("garbage collection types");
          default -> throw reader.createError("malformed value type");
        };
    usesReferenceValues |= type.isReference();
    return type;
  }

  static ValueType readReferenceType(BinaryReader reader) throws InvalidModuleException {
    return switch (reader.readByte()) {
      case 0x70 -> ValueType.FUNCREF;
      case 0x6F -> ValueType.EXTERNREF;
      case 0x40, 0x63, 0x64, 0x6A, 0x6B, 0x6C, 0x6D, 0x6E ->
          throw reader.createUnsupportedError("garbage collection and typed references");
      case 0x69 -> throw reader.createUnsupportedError("exception handling");
      default -> throw reader.createError("malformed reference type");
    };
  }
}
