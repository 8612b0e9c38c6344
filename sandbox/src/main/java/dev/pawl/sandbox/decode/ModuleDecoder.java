package dev.pawl.sandbox.decode;

import static dev.pawl.sandbox.decode.ModuleDefinition.ABSENT;

import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.code.ImportedFunction;
import dev.pawl.sandbox.code.ValueType;
import dev.pawl.sandbox.decode.ModuleDefinition.DataSegment;
import dev.pawl.sandbox.decode.ModuleDefinition.Global;
import dev.pawl.sandbox.decode.ModuleDefinition.Table;
import dev.pawl.sandbox.machine.LinearMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Parses and validates everything in a binary except function bodies, on the loading thread. */
public final class ModuleDecoder {
  private static final long MAGIC = 0x6D736100;
  private static final int MAX_ADDRESSABLE_PAGES = 65_536;
  private static final int MAX_TYPE_ARITY = 128;

  // Globals and the segments that code can name share the range of an instruction's immediate.
  private static final int MAX_GLOBAL_COUNT = 10_000;
  private static final int MAX_DECLARED_DATA_COUNT = 50_000;

  private static final int MAX_DATA_SEGMENT_COUNT = 100_000;
  private static final int MAX_QUOTED_NAME_LENGTH = 100;

  /** Section ids in the order in which the sections must appear. */
  private static final List<Integer> SECTION_ORDER = List.of(1, 2, 3, 4, 5, 6, 7, 8, 9, 12, 10, 11);

  private record Limits(long minimum, long maximum) {}

  private interface EntryDecoder {
    void decode(BinaryReader reader) throws InvalidModuleException;
  }

  private final ModuleDefinition module = new ModuleDefinition();
  private final Map<String, Integer> typeIdsBySignature = new HashMap<>();
  private final WorkBudget budget;

  public ModuleDecoder(WorkBudget budget) {
    this.budget = budget;
  }

  public ModuleDefinition decode(byte[] wasm) throws InvalidModuleException {
    BinaryReader reader = new BinaryReader(wasm);
    if (wasm.length < 8 || reader.readLittleEndian(4) != MAGIC) {
      throw new InvalidModuleException(
          "not a WebAssembly binary, nor a script that exports onMessage and is in UTF-8");
    }
    reader.require(reader.readLittleEndian(4) == 1, "unknown binary version or a component");
    int previousRank = -1;
    while (reader.hasRemaining()) {
      int id = reader.readByte();
      BinaryReader section = reader.readSlice();
      if (id == 0) {
        decodeCustomSection(section.readName(), section);
        continue;
      }
      if (id == 13) {
        throw section.createUnsupportedError("exception handling");
      }
      int rank = SECTION_ORDER.indexOf(id);
      section.require(rank > previousRank, "unknown, repeated or misplaced section " + id);
      previousRank = rank;
      decodeSection(id, section);
      section.require(!section.hasRemaining(), "section size mismatch");
    }
    reader.require(
        module.imports.size() + module.bodies.size() == module.functionTypeIds.size(),
        "function and code sections have inconsistent lengths");
    reader.require(
        module.declaredDataCount == ABSENT
            || module.declaredDataCount == module.dataSegments.size(),
        "data count and data sections have inconsistent lengths");
    return module;
  }

  private void decodeCustomSection(String name, BinaryReader section)
      throws InvalidModuleException {
    if (name.equals("name")) {
      module.nameSection = section;
    } else if (name.equals(WarmUpMessage.SECTION_NAME)) {
      module.warmUpMessages.add(WarmUpMessage.decode(section));
      requireAtMost(
          module.warmUpMessages.size(), GuestRuntime.MAX_WARM_UP_MESSAGE_COUNT, "warm-up messages");
    }
  }

  private void decodeSection(int id, BinaryReader section) throws InvalidModuleException {
    switch (id) {
      case 1 -> decodeVector(section, this::decodeType);
      case 2 -> decodeVector(section, this::decodeImport);
      case 3 ->
          decodeVector(section, entry -> module.functionTypeIds.add(module.readTypeId(entry)));
      case 4 -> decodeVector(section, this::decodeTable);
      case 5 -> decodeVector(section, this::decodeMemory);
      case 6 -> decodeVector(section, this::decodeGlobal);
      case 7 -> decodeVector(section, this::decodeExport);
      case 8 -> decodeStart(section);
      case 9 -> decodeVector(section, this::decodeElementSegment);
      case 10 -> decodeVector(section, entry -> module.bodies.add(entry.readSlice()));
      case 11 -> decodeVector(section, this::decodeDataSegment);
      default -> {
        module.declaredDataCount = section.readIndex(Integer.MAX_VALUE, "data count");
        requireAtMost(
            module.declaredDataCount,
            MAX_DECLARED_DATA_COUNT,
            "data segments with a data count section");
      }
    }
  }

  private static void decodeVector(BinaryReader reader, EntryDecoder decoder)
      throws InvalidModuleException {
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      decoder.decode(reader);
    }
  }

  private void decodeType(BinaryReader reader) throws InvalidModuleException {
    int form = reader.readByte();
    if (form == 0x4E || form == 0x4F || form == 0x50 || form == 0x5E || form == 0x5F) {
      throw reader.createUnsupportedError("garbage collection types");
    }
    reader.require(form == 0x60, "malformed function type");
    FunctionType type = new FunctionType(readValueTypes(reader), readValueTypes(reader));
    // String keys are comparable, so crafted hash collisions cannot make this quadratic.
    module.typeIds.add(
        typeIdsBySignature.computeIfAbsent(type.toString(), _ -> module.types.size()));
    module.types.add(type);
  }

  private List<ValueType> readValueTypes(BinaryReader reader) throws InvalidModuleException {
    List<ValueType> types = new ArrayList<>();
    decodeVector(reader, entry -> types.add(module.readValueType(entry)));
    requireAtMost(types.size(), MAX_TYPE_ARITY, "parameters or results in a type");
    return List.copyOf(types);
  }

  private void decodeImport(BinaryReader reader) throws InvalidModuleException {
    String name = reader.readName() + "." + reader.readName();
    ImportedFunction function = ImportedFunction.find(name);
    if (function == null) {
      boolean isOtherWasi = name.startsWith("wasi") && !name.startsWith("wasi_snapshot_preview1.");
      String prefix = isOtherWasi ? "unsupported feature: WASI other than preview 1, " : "";
      throw new InvalidModuleException(prefix + "unknown import " + quoteName(name));
    }
    reader.require(reader.readByte() == 0, "import " + name + " must be a function");
    int typeId = module.readTypeId(reader);
    FunctionType type = module.types.get(typeId);
    if (!type.equals(function.getType())) {
      throw new InvalidModuleException(
          "import " + name + " has type " + type + ", expected " + function.getType());
    }
    module.imports.add(function);
    module.functionTypeIds.add(typeId);
  }

  private void decodeTable(BinaryReader reader) throws InvalidModuleException {
    ValueType type = ModuleDefinition.readReferenceType(reader);
    long size = readLimits(reader, 0xFFFF_FFFFL).minimum();
    budget.chargeBytes(size * Integer.BYTES);
    int[] entries = new int[(int) size];
    Arrays.fill(entries, ABSENT);
    module.tables.add(new Table(type, entries));
  }

  private void decodeMemory(BinaryReader reader) throws InvalidModuleException {
    if (module.initialPages != ABSENT) {
      throw reader.createUnsupportedError("multiple memories");
    }
    Limits limits = readLimits(reader, MAX_ADDRESSABLE_PAGES);
    reader.require(limits.maximum() <= MAX_ADDRESSABLE_PAGES, "memory size exceeds 4 GiB");
    module.initialPages = (int) limits.minimum();
    module.maxPages = (int) limits.maximum();
  }

  private static Limits readLimits(BinaryReader reader, long defaultMaximum)
      throws InvalidModuleException {
    int flags = reader.readByte();
    if (flags == 8 || flags == 9) {
      throw reader.createUnsupportedError("custom page sizes");
    }
    reader.require(flags < 8, "malformed limits flags");
    if (flags > 1) {
      throw reader.createUnsupportedError(flags < 4 ? "threads (shared memory)" : "memory64");
    }
    long minimum = reader.readUnsigned32();
    long maximum = flags == 1 ? reader.readUnsigned32() : defaultMaximum;
    reader.require(minimum <= maximum, "minimum size " + minimum + " exceeds maximum " + maximum);
    return new Limits(minimum, maximum);
  }

  private void decodeGlobal(BinaryReader reader) throws InvalidModuleException {
    ValueType type = module.readValueType(reader);
    int mutability = reader.readByte();
    reader.require(mutability <= 1, "malformed mutability");
    int slot = mutability == 1 ? module.mutableGlobalCount++ : ABSENT;
    module.globals.add(new Global(type, readConstantExpression(reader, type), slot));
    requireAtMost(module.globals.size(), MAX_GLOBAL_COUNT, "globals");
  }

  private void decodeExport(BinaryReader reader) throws InvalidModuleException {
    String name = reader.readName();
    if (!module.exportNames.add(name)) {
      throw reader.createError("duplicate export name " + quoteName(name));
    }
    switch (reader.readByte()) {
      case 0 -> module.exportedFunctions.put(name, declareFunction(reader));
      case 1 -> reader.readIndex(module.tables.size(), "table");
      case 2 -> {
        readMemoryIndex(reader);
        module.exportsMemory |= name.equals("memory");
      }
      case 3 -> reader.readIndex(module.globals.size(), "global");
      case 4 -> throw reader.createUnsupportedError("exception handling");
      default -> throw reader.createError("malformed export kind");
    }
  }

  private void decodeStart(BinaryReader reader) throws InvalidModuleException {
    module.startFunction = module.readFunctionIndex(reader);
    reader.require(
        module.getFunctionType(module.startFunction).equals(FunctionType.EMPTY),
        "the start function must have no parameters or results");
  }

  private void decodeElementSegment(BinaryReader reader) throws InvalidModuleException {
    int flags = reader.readIndex(8, "element segment kind");
    Table table = null;
    long offset = 0;
    if ((flags & 1) == 0) {
      long tableIndex = (flags & 2) == 0 ? 0 : reader.readUnsigned32();
      reader.require(tableIndex < module.tables.size(), "unknown table " + tableIndex);
      table = module.tables.get((int) tableIndex);
      offset = readOffsetExpression(reader);
    }
    boolean hasExpressions = (flags & 4) != 0;
    ValueType type = ValueType.FUNCREF;
    if ((flags & 3) != 0 && hasExpressions) {
      type = ModuleDefinition.readReferenceType(reader);
    } else if ((flags & 3) != 0) {
      reader.require(reader.readByte() == 0, "malformed element kind");
    }
    int[] entries = new int[reader.readLength()];
    for (int i = 0; i < entries.length; i++) {
      entries[i] =
          hasExpressions ? (int) readConstantExpression(reader, type) : declareFunction(reader);
    }
    if (table != null) {
      reader.require(table.type() == type, "type mismatch in an element segment");
      reader.require(
          offset + entries.length <= table.entries().length, "element segment out of bounds");
      System.arraycopy(entries, 0, table.entries(), (int) offset, entries.length);
    }
  }

  private void decodeDataSegment(BinaryReader reader) throws InvalidModuleException {
    int kind = reader.readIndex(3, "data segment kind");
    long address = ABSENT;
    if (kind == 2) {
      readMemoryIndex(reader);
    }
    if (kind != 1) {
      module.requireMemory(reader);
      address = readOffsetExpression(reader);
    }
    byte[] bytes = reader.readBytes();
    reader.require(
        kind == 1 || address + bytes.length <= (long) module.initialPages * LinearMemory.PAGE_BYTES,
        "data segment out of bounds");
    module.dataSegments.add(new DataSegment(address, bytes));
    requireAtMost(module.dataSegments.size(), MAX_DATA_SEGMENT_COUNT, "data segments");
  }

  private void readMemoryIndex(BinaryReader reader) throws InvalidModuleException {
    reader.readIndex(module.initialPages == ABSENT ? 0 : 1, "memory");
  }

  private long readOffsetExpression(BinaryReader reader) throws InvalidModuleException {
    return Integer.toUnsignedLong((int) readConstantExpression(reader, ValueType.I32));
  }

  private long readConstantExpression(BinaryReader reader, ValueType expected)
      throws InvalidModuleException {
    int opcode = reader.readByte();
    Constant constant =
        switch (opcode) {
          case 0x41, 0x42, 0x43, 0x44, 0xD0 -> Constant.read(opcode, reader);
          case 0xD2 -> new Constant(ValueType.FUNCREF, declareFunction(reader));
          case 0x23 -> throw reader.createUnsupportedError("global.get in a constant expression");
          case 0xFB -> throw reader.createUnsupportedError("garbage collection");
          case 0xFD -> throw reader.createUnsupportedError("SIMD");
          default -> throw reader.createError("constant expression required");
        };
    if (reader.peekByte() != 0x0B) {
      throw reader.createUnsupportedError("extended constant expressions");
    }
    reader.require(constant.type() == expected, "type mismatch in a constant expression");
    reader.readByte();
    return constant.bits();
  }

  private int declareFunction(BinaryReader reader) throws InvalidModuleException {
    int functionIndex = module.readFunctionIndex(reader);
    module.declaredFunctions.set(functionIndex);
    return functionIndex;
  }

  private static void requireAtMost(int count, int limit, String subject)
      throws InvalidModuleException {
    if (count > limit) {
      throw new InvalidModuleException("more than " + limit + " " + subject);
    }
  }

  /** Shortens a tenant's name and replaces its control characters for an error message. */
  private static String quoteName(String name) {
    return name.substring(0, Math.min(name.length(), MAX_QUOTED_NAME_LENGTH))
        .replaceAll("\\p{Cc}", "?");
  }
}
