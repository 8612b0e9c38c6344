package dev.pawl.sandbox.decode;

import static dev.pawl.sandbox.code.Instruction.FIRST_LOCAL;
import static dev.pawl.sandbox.code.Instruction.encode;
import static dev.pawl.sandbox.code.Instruction.encodeImmediate;
import static dev.pawl.sandbox.code.ValueType.ANY;
import static dev.pawl.sandbox.code.ValueType.I32;

import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.code.FunctionHeader;
import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.code.HostFunction;
import dev.pawl.sandbox.code.ImportedFunction;
import dev.pawl.sandbox.code.Instruction;
import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.code.ValueType;
import dev.pawl.sandbox.code.WasiFunction;
import dev.pawl.sandbox.decode.ModuleDefinition.Global;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates one function and compiles it to register code in one pass, on the loading thread. */
public final class FunctionCompiler {
  private final ModuleDefinition module;
  private final int functionIndex;
  private final BinaryReader reader;
  private final FunctionType type;
  private final List<ValueType> localTypes;
  private final CodeBuffer code;
  private final OperandStack stack;
  private final ControlCompiler control;
  private final NumericCompiler numeric;
  private final MemoryCompiler memory;

  public FunctionCompiler(ModuleDefinition module, int functionIndex, WorkBudget budget)
      throws InvalidModuleException {
    this.module = module;
    this.functionIndex = functionIndex;
    int bodyIndex = functionIndex - module.imports.size();
    // An import gets an empty body around its host call, so that tables and exports can name it.
    reader = bodyIndex < 0 ? new BinaryReader(new byte[] {0, 0x0B}) : module.bodies.get(bodyIndex);
    type = module.getFunctionType(functionIndex);
    localTypes = new ArrayList<>(type.parameters());
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      long count = reader.readUnsigned32();
      if (FIRST_LOCAL + localTypes.size() + count >= Instruction.REGISTER_COUNT) {
        throw OperandStack.createFrameSizeError(reader);
      }
      localTypes.addAll(Collections.nCopies((int) count, module.readValueType(reader)));
    }
    budget.charge(localTypes.size());
    code = new CodeBuffer(budget);
    stack = new OperandStack(reader, code, budget, localTypes.size());
    control = new ControlCompiler(module, reader, code, stack, type.results());
    numeric = new NumericCompiler(code, stack);
    memory = new MemoryCompiler(module, reader, code, stack);
  }

  /** Returns the function's words as {@link FunctionHeader} lays them out. */
  public long[] compile() throws InvalidModuleException {
    if (findImport(functionIndex) instanceof WasiFunction function) {
      int result = type.results().isEmpty() ? stack.getTemporary(0) : stack.push(I32);
      code.emit(encode(Op.CALL_WASI, result, 0, 0, function.ordinal()));
    } else if (functionIndex < module.imports.size()) {
      for (int i = 0; i < localTypes.size(); i++) {
        stack.pushAlias(localTypes.get(i), FIRST_LOCAL + i);
      }
      compileCall(functionIndex);
    }
    for (int i = type.parameters().size(); i < localTypes.size(); i++) {
      if (localTypes.get(i).isReference()) {
        stack.pushConstant(ANY, ModuleDefinition.ABSENT);
        compileLocalSet(i);
      }
    }
    while (control.hasOpenBlock()) {
      compileInstruction(reader.readByte());
    }
    reader.require(!reader.hasRemaining(), "bytes after the end of the function");
    return FunctionHeader.prepend(
        type.parameters().size(), localTypes.size(), stack.getConstants(), code.getWords());
  }

  private void compileInstruction(int opcode) throws InvalidModuleException {
    if (opcode >= NumericCompiler.FIRST_OPCODE && opcode <= NumericCompiler.LAST_OPCODE) {
      numeric.compile(opcode);
      return;
    }
    if (opcode >= MemoryCompiler.FIRST_ACCESS_OPCODE
        && opcode <= MemoryCompiler.LAST_ACCESS_OPCODE) {
      memory.compileAccess(opcode);
      return;
    }
    switch (opcode) {
      case 0x00 -> {
        code.emit(Op.UNREACHABLE);
        stack.markUnreachable();
      }
      case 0x01 -> {} // nop
      case 0x02 -> control.compileBlock();
      case 0x03 -> control.compileLoop();
      case 0x04 -> control.compileIf();
      case 0x05 -> control.compileElse();
      case 0x0B -> control.compileEnd();
      case 0x0C -> control.compileBranch();
      case 0x0D -> control.compileBranchIf();
      case 0x0E -> control.compileBranchTable();
      case 0x0F -> control.compileReturn();
      case 0x10 -> compileCall(module.readFunctionIndex(reader));
      case 0x11 -> compileCallIndirect();
      case 0x1A -> stack.pop(ANY); // drop
      case 0x1B -> compileSelect(ANY);
      case 0x1C -> {
        reader.require(reader.readLength() == 1, "select must have one result");
        compileSelect(module.readValueType(reader));
      }
      case 0x20 -> compileLocalGet(readLocalIndex());
      case 0x21 -> compileLocalSet(readLocalIndex());
      case 0x22 -> { // local.tee
        int localIndex = readLocalIndex();
        compileLocalSet(localIndex);
        compileLocalGet(localIndex);
      }
      case 0x23 -> compileGlobalGet(readGlobal());
      case 0x24 -> compileGlobalSet(readGlobal());
      case 0x3F -> memory.compileSize();
      case 0x40 -> memory.compileGrow();
      case 0x41, 0x42, 0x43, 0x44 -> {
        Constant constant = Constant.read(opcode, reader);
        stack.pushConstant(constant.type(), constant.bits());
      }
      case 0xD0, 0xD1, 0xD2 -> compileReferenceInstruction(opcode);
      case 0xFC -> compilePrefixedInstruction(reader.readIndex(23, "0xFC opcode"));
      case 0x06, 0x07, 0x08, 0x09, 0x0A, 0x18, 0x19, 0x1F ->
          throw reader.createUnsupportedError("exception handling");
      case 0x12, 0x13 -> throw reader.createUnsupportedError("tail calls");
      case 0x14, 0x15, 0xD3, 0xD4, 0xD5, 0xD6, 0xFB ->
          throw reader.createUnsupportedError("garbage collection and typed references");
      case 0x25, 0x26 -> throw reader.createUnsupportedError("table instructions");
      case 0xFD -> throw reader.createUnsupportedError("SIMD");
      case 0xFE -> throw reader.createUnsupportedError("threads (atomic instructions)");
      default -> throw reader.createError("illegal opcode 0x" + Integer.toHexString(opcode));
    }
  }

  private void compilePrefixedInstruction(int opcode) throws InvalidModuleException {
    switch (opcode) {
      case 0, 1, 2, 3, 4, 5, 6, 7 ->
          numeric.compile(NumericCompiler.FIRST_SATURATING_OPCODE + opcode);
      case 8 -> memory.compileInit();
      case 9 -> memory.compileDataDrop();
      case 10 -> memory.compileCopy();
      case 11 -> memory.compileFill();
      case 18 -> throw reader.createUnsupportedError("memory control");
      case 19, 20, 21, 22 -> throw reader.createUnsupportedError("wide arithmetic");
      default -> throw reader.createUnsupportedError("table instructions");
    }
  }

  private void compileReferenceInstruction(int opcode) throws InvalidModuleException {
    module.usesReferenceValues = true;
    if (opcode == 0xD0) { // ref.null
      stack.pushConstant(ModuleDefinition.readReferenceType(reader), ModuleDefinition.ABSENT);
    } else if (opcode == 0xD1) { // ref.is_null
      ValueType operandType = stack.peekType();
      reader.require(operandType == ANY || operandType.isReference(), "type mismatch");
      int reference = stack.pop(ANY);
      code.emitProducer(encode(Op.LT_S, stack.push(I32), reference, Instruction.ZERO, 0));
    } else { // ref.func
      int target = module.readFunctionIndex(reader);
      reader.require(module.declaredFunctions.get(target), "undeclared function reference");
      stack.pushConstant(ValueType.FUNCREF, target);
    }
  }

  private int readLocalIndex() throws InvalidModuleException {
    return reader.readIndex(localTypes.size(), "local");
  }

  private void compileLocalGet(int localIndex) throws InvalidModuleException {
    stack.pushAlias(localTypes.get(localIndex), FIRST_LOCAL + localIndex);
  }

  private void compileLocalSet(int localIndex) throws InvalidModuleException {
    int local = FIRST_LOCAL + localIndex;
    int value = stack.pop(localTypes.get(localIndex));
    stack.detachLocal(local);
    if (stack.peekProducer(value) == CodeBuffer.NO_PRODUCER) {
      code.emitMove(local, value);
    } else {
      code.redirectProducer(local);
    }
  }

  private Global readGlobal() throws InvalidModuleException {
    return module.globals.get(reader.readIndex(module.globals.size(), "global"));
  }

  private void compileGlobalGet(Global global) throws InvalidModuleException {
    if (global.slot() == ModuleDefinition.ABSENT) {
      stack.pushConstant(global.type(), global.initialValue());
    } else {
      code.emitProducer(
          encodeImmediate(Op.GLOBAL_GET, stack.push(global.type()), 0, global.slot(), 0));
    }
  }

  private void compileGlobalSet(Global global) throws InvalidModuleException {
    reader.require(global.slot() != ModuleDefinition.ABSENT, "global is immutable");
    code.emit(encodeImmediate(Op.GLOBAL_SET, 0, stack.pop(global.type()), global.slot(), 0));
  }

  private void compileSelect(ValueType declaredType) throws InvalidModuleException {
    int condition = stack.pop(I32);
    ValueType resultType = declaredType == ANY ? stack.peekType() : declaredType;
    int ifFalse = stack.pop(resultType);
    if (resultType == ANY) {
      resultType = stack.peekType();
    }
    int ifTrue = stack.pop(resultType);
    reader.require(declaredType != ANY || !resultType.isReference(), "type mismatch in select");
    code.emitProducer(encode(Op.SELECT, stack.push(resultType), ifTrue, ifFalse, 0));
    code.appendOperandWord((long) condition * Long.BYTES);
  }

  private @Nullable ImportedFunction findImport(int function) {
    return function < module.imports.size() ? module.imports.get(function) : null;
  }

  private void compileCall(int callee) throws InvalidModuleException {
    FunctionType calleeType = module.getFunctionType(callee);
    if (!(findImport(callee) instanceof HostFunction function)) {
      emitCall(Op.CALL, calleeType, 0, callee);
      return;
    }
    int[] arguments = stack.popAll(calleeType.parameters());
    int b = arguments.length > 0 ? arguments[0] : 0;
    int c = arguments.length > 1 ? arguments[1] : 0;
    int a = arguments.length > 2 ? arguments[2] : 0;
    int ordinal = function.ordinal();
    if (calleeType.results().isEmpty()) {
      code.emit(encode(Op.CALL_HOST, a, b, c, ordinal));
      if (function.hasOperandWord()) {
        code.appendOperandWord(encode(0, arguments[3], arguments[4], arguments[5], 0));
      }
    } else {
      int result = stack.push(calleeType.results().getFirst());
      code.emitProducer(encode(Op.CALL_HOST, result, b, c, ordinal));
    }
  }

  private void compileCallIndirect() throws InvalidModuleException {
    int typeId = module.readTypeId(reader);
    int table = reader.readIndex(module.tables.size(), "table");
    reader.require(module.tables.get(table).type() == ValueType.FUNCREF, "table is not of funcref");
    int entryIndex = stack.pop(I32);
    emitCall(Op.CALL_INDIRECT, module.types.get(typeId), entryIndex, (long) table << 32 | typeId);
  }

  private void emitCall(int op, FunctionType calleeType, int entryIndex, long target)
      throws InvalidModuleException {
    int firstFree = stack.getTemporary(stack.getHeight());
    int[] arguments = stack.popAll(calleeType.parameters());
    int firstResult = stack.getTemporary(stack.getHeight());
    stack.pushAll(calleeType.results());
    long call = encode(op, firstResult, firstFree, entryIndex, arguments.length);
    if (calleeType.results().size() == 1) {
      code.emitProducer(call);
    } else {
      code.emit(call);
    }
    code.appendOperandWord(target);
    for (int first = 0; first < arguments.length; first += 4) {
      long packed = 0;
      for (int i = first; i < Math.min(first + 4, arguments.length); i++) {
        packed |= (long) arguments[i] << (16 * (i - first));
      }
      code.appendOperandWord(packed);
    }
  }
}
