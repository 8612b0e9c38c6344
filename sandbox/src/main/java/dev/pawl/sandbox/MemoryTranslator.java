package dev.pawl.sandbox;

import static dev.pawl.sandbox.Instruction.getA;
import static dev.pawl.sandbox.Instruction.getB;
import static dev.pawl.sandbox.Instruction.getD;
import static dev.pawl.sandbox.Instruction.getImmediate;
import static dev.pawl.sandbox.LinearMemory.BLOCK_SHIFT;
import static dev.pawl.sandbox.MethodLocals.CALL;
import static dev.pawl.sandbox.MethodLocals.HORIZON;
import static java.lang.classfile.TypeKind.INT;
import static java.lang.classfile.TypeKind.LONG;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.util.Objects.requireNonNull;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.util.List;
import java.util.stream.Stream;
import jdk.internal.misc.Unsafe;

/**
 * Translates one function's loads and stores to JVM bytecode, with the checks of {@link
 * DispatchLoop}. They are emitted in full, because C2 inlines only intrinsics into a large method.
 */
final class MemoryTranslator {
  /** The offset of the first element of a byte[] or boolean[]. */
  private static final long BASE = Unsafe.ARRAY_BYTE_BASE_OFFSET;

  private static final JavaMethod GET_FLAG = findAccessor("getBoolean");
  private static final JavaMethod MAP_MEMORY = JavaMethod.find(TranslatedCall.class, "mapMemory");

  // Both are indexed by the logarithm of the size of the access.
  private static final List<JavaMethod> GETTERS =
      Stream.of("getByte", "getShort", "getInt", "getLong")
          .map(MemoryTranslator::findAccessor)
          .toList();
  private static final List<JavaMethod> SETTERS =
      Stream.of("putByte", "putShort", "putInt", "putLong")
          .map(MemoryTranslator::findAccessor)
          .toList();

  private final CodeBuilder code;
  private final MethodLocals locals;
  private final NumericTranslator numeric;
  private final int bytesSlot;
  private final int flagsSlot;

  /** The current access's address without its immediate. */
  private final int addressSlot;

  /** Emits the loads of the memory's arrays, which stay the same while translated code runs. */
  MemoryTranslator(CodeBuilder code, MethodLocals locals, NumericTranslator numeric) {
    this.code = code;
    this.locals = locals;
    this.numeric = numeric;
    bytesSlot = emitArrayLoad(code, "memoryBytes", CD_byte);
    flagsSlot = emitArrayLoad(code, "mappedFlags", CD_boolean);
    addressSlot = code.allocateLocal(LONG);
  }

  void translate(DecodedInstruction instruction) {
    int op = instruction.op;
    long word = instruction.word;
    emitAddressCheck(instruction);
    if (!Op.isStore(op) && !Op.isUpdate(op)) {
      locals.emitStore(getA(word), emitRead(op, word));
      return;
    }
    emitLocation(bytesSlot, BASE + getImmediate(word));
    if (Op.isUpdate(op)) {
      emitRead(op - Op.UPDATE_32_ADD + Op.LOAD_32_ADD, word);
    } else {
      locals.emitLoad(getA(word), op == Op.STORE_64 ? LONG : INT);
    }
    SETTERS.get(Integer.numberOfTrailingZeros(Op.getAccessBytes(op))).emitCall(code);
  }

  /** Pushes the result of the load {@code op}, and returns its type. */
  private TypeKind emitRead(int op, long word) {
    if (!Op.isIndexed(op)) {
      Superinstructions.Parts parts = requireNonNull(Superinstructions.findParts(op));
      return numeric.emitOperation(parts.consumer(), emitRead(parts.producer(), word), getD(word));
    }
    emitLocation(bytesSlot, BASE + getImmediate(word));
    int accessBytes = Op.getAccessBytes(op);
    GETTERS.get(Integer.numberOfTrailingZeros(accessBytes)).emitCall(code);
    if (op == Op.LOAD_8_U || op == Op.LOAD_16_U) {
      code.loadConstant((1 << (Byte.SIZE * accessBytes)) - 1).iand();
    } else if (op == Op.LOAD_32_U) {
      code.i2l().loadConstant(Operation.U32).land();
    }
    return op == Op.LOAD_64 || op == Op.LOAD_32_U ? LONG : INT;
  }

  private void emitAddressCheck(DecodedInstruction instruction) {
    long word = instruction.word;
    locals.emitLoad(getB(word), LONG);
    if (Op.isIndexed(instruction.op) && getD(word) != Instruction.ZERO) {
      locals.emitLoad(getD(word), LONG).ladd();
    }
    code.loadConstant(Operation.U32).land().dup2().lstore(addressSlot);

    Label unmapped = code.newLabel();
    Label mapped = code.newLabel();
    code.loadConstant((long) getImmediate(word) + Op.getAccessBytes(instruction.op)).ladd();
    code.aload(CALL).getfield(TranslatedCall.TYPE, "memorySize", CD_long).lcmp().ifgt(unmapped);
    emitLocation(flagsSlot, (BASE << BLOCK_SHIFT) + getImmediate(word));
    GET_FLAG.emitCall(code.bipush(BLOCK_SHIFT).lushr()).ifne(mapped);

    code.labelBinding(unmapped);
    code.aload(CALL).iload(HORIZON).loadConstant(instruction.pc).lload(addressSlot);
    MAP_MEMORY.emitCall(code).istore(HORIZON).labelBinding(mapped);
  }

  /** Pushes the receiver, the array and the offset for an accessor. */
  private void emitLocation(int arraySlot, long displacement) {
    code.getstatic(ClassDesc.of(Machine.class.getName()), "UNSAFE", GET_FLAG.owner());
    code.aload(arraySlot).lload(addressSlot).loadConstant(displacement).ladd();
  }

  private static int emitArrayLoad(CodeBuilder code, String fieldName, ClassDesc elementType) {
    int slot = code.allocateLocal(TypeKind.REFERENCE);
    code.aload(CALL).getfield(TranslatedCall.TYPE, fieldName, elementType.arrayType());
    // Tells C2 that the array is not null, which spares each access a barrier.
    code.dup().astore(slot).arraylength().pop();
    return slot;
  }

  private static JavaMethod findAccessor(String name) {
    return JavaMethod.find(Unsafe.class, name, Object.class);
  }
}
