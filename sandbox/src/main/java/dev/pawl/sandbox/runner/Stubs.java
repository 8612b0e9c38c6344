package dev.pawl.sandbox.runner;

import static dev.pawl.sandbox.x64.Operand.ofMemory;
import static dev.pawl.sandbox.x64.Operand.ofRegister;
import static dev.pawl.sandbox.x64.Register.R10;
import static dev.pawl.sandbox.x64.Register.R11;
import static dev.pawl.sandbox.x64.Register.R12;
import static dev.pawl.sandbox.x64.Register.R13;
import static dev.pawl.sandbox.x64.Register.R14;
import static dev.pawl.sandbox.x64.Register.R15;
import static dev.pawl.sandbox.x64.Register.R8;
import static dev.pawl.sandbox.x64.Register.R9;
import static dev.pawl.sandbox.x64.Register.RAX;
import static dev.pawl.sandbox.x64.Register.RBP;
import static dev.pawl.sandbox.x64.Register.RBX;
import static dev.pawl.sandbox.x64.Register.RCX;
import static dev.pawl.sandbox.x64.Register.RDI;
import static dev.pawl.sandbox.x64.Register.RDX;
import static dev.pawl.sandbox.x64.Register.RSI;
import static dev.pawl.sandbox.x64.Register.RSP;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.pawl.sandbox.verifier.MachineCode;
import dev.pawl.sandbox.x64.Alu;
import dev.pawl.sandbox.x64.Assembler;
import dev.pawl.sandbox.x64.Condition;
import dev.pawl.sandbox.x64.Label;
import dev.pawl.sandbox.x64.Opcode;
import dev.pawl.sandbox.x64.Operand;
import dev.pawl.sandbox.x64.Section;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;

/**
 * The trusted machine code that all modules share.
 *
 * <p>A guest is a coroutine with its own stack. It never calls Java: the downcall returns an exit
 * code, and the next downcall resumes it. The downcalls are not critical, so a guest never delays a
 * safepoint.
 */
final class Stubs {
  // The exit codes besides those of ContextLayout.encodeExit. No opcode has these values.
  static final int RETURNED = 0xFF;
  static final int FELL_BACK = 0xFE;
  static final int SUSPENDED = 0xFD;

  /** The block at the address in {@code eax} is not in the {@link ImageCache}. */
  static final int MISSED_BLOCK = 0xFC;

  private static final int[] HOST_REGISTERS = {RBX, RBP, R12, R13, R14, R15};
  private static final int[] GUEST_REGISTERS = {
    RAX, RDX, RSI, RDI, R8, R9, R10, R11, R12, R13, R14
  };
  private static final int TAG_VECTOR = 15;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int PREFETCH_STEP_BYTES = 4 * CACHE_LINE_BYTES;

  private static final Stubs INSTANCE = new Stubs();

  /** Each takes the address of the linear memory, and returns an exit code. */
  static final MethodHandle ENTER = createDowncall(INSTANCE.enter);

  static final MethodHandle RESUME = createDowncall(INSTANCE.resume);

  private final Section section = new Section();
  private final Assembler assembler = new Assembler(section);
  private final Label enter = new Label();
  private final Label resume = new Label();
  private final Label leave = new Label();
  private final Map<MachineCode.Stub, Long> addresses;

  private Stubs() {
    Label fallback = new Label();
    Label suspend = new Label();
    Label exit = new Label();
    MemoryStubs memory = new MemoryStubs(assembler, fallback, exit);
    emitEnter(memory);
    emitExits(fallback, suspend, exit);
    emitResume();
    memory.emitStubs();

    ByteBuffer bytes = ByteBuffer.wrap(new byte[section.relax()]).order(ByteOrder.LITTLE_ENDIAN);
    long address = Region.CODE.allocate(bytes.capacity());
    section.setAddress(address);
    section.link(bytes);
    Region.CODE.writeCode(address, bytes.array());
    addresses =
        Map.of(
            MachineCode.Stub.FALLBACK, fallback.getAddress(),
            MachineCode.Stub.SUSPEND, suspend.getAddress(),
            MachineCode.Stub.EXIT, exit.getAddress(),
            MachineCode.Stub.TOUCH, memory.touch.getAddress(),
            MachineCode.Stub.COPY, memory.copy.getAddress(),
            MachineCode.Stub.FILL, memory.fill.getAddress());
  }

  static Map<MachineCode.Stub, Long> getAddresses() {
    return INSTANCE.addresses;
  }

  private static MethodHandle createDowncall(Label label) {
    return Linker.nativeLinker()
        .downcallHandle(
            MemorySegment.ofAddress(label.getAddress()),
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG));
  }

  private void emitEnter(MemoryStubs memory) {
    assembler.bind(enter);
    emitSaveHost();
    emitLoadRange(HostContext.PREFETCH_RANGES);
    emitPrefetch();
    emitLoadRange(HostContext.PREFETCH_RANGES + 2 * Long.BYTES);
    memory.emitClearMappedBlocks(this::emitPrefetchStep);
    emitPrefetch();
    emitLoadGuest();
    assembler.callIndirect(HostContext.locate(HostContext.ENTRY));
    assembler.store(true, locateSaved(RAX), RAX);
    assembler.loadImmediate(RCX, RETURNED);

    assembler.bind(leave);
    assembler.store(true, locateSaved(R15), R15);
    assembler.load(false, RAX, ofRegister(RCX));
    assembler.load(true, RSP, HostContext.locate(HostContext.HOST_STACK));
    assembler.emit(Opcode.XORPS, false, TAG_VECTOR, ofRegister(TAG_VECTOR));
    for (int index = HOST_REGISTERS.length - 1; index >= 0; index--) {
      assembler.pop(HOST_REGISTERS[index]);
    }
    assembler.emitReturn();
  }

  private void emitExits(Label fallback, Label suspend, Label exit) {
    assembler.bind(fallback);
    assembler.loadImmediate(RCX, FELL_BACK);
    assembler.jump(leave);

    assembler.bind(suspend);
    assembler.loadImmediate(RCX, SUSPENDED);
    assembler.bind(exit);
    for (int register : GUEST_REGISTERS) {
      assembler.store(true, locateSaved(register), register);
    }
    assembler.store(true, locateSaved(RSP), RSP);
    assembler.jump(leave);
  }

  private void emitResume() {
    assembler.bind(resume);
    emitSaveHost();
    emitLoadGuest();
    assembler.emitReturn();
  }

  private void emitSaveHost() {
    for (int register : HOST_REGISTERS) {
      assembler.push(register);
    }
    assembler.load(true, RBX, ofRegister(RDI));
    assembler.store(true, HostContext.locate(HostContext.HOST_STACK), RSP);
    assembler.load(true, RBP, HostContext.locate(HostContext.SHADOW));
  }

  /** Overwrites every register that a guest can read. */
  private void emitLoadGuest() {
    assembler.clearVectors(/* includesLowerHalves= */ true);
    assembler.loadVector(16, TAG_VECTOR, HostContext.locate(HostContext.MODULE_TAG));
    assembler.loadImmediate(RCX, 0);
    for (int register : GUEST_REGISTERS) {
      assembler.load(true, register, locateSaved(register));
    }
    assembler.load(true, R15, locateSaved(R15));
    assembler.load(true, RSP, locateSaved(RSP));
  }

  /** Loads the start of the range to prefetch into rsi, and its end into rdi. */
  private void emitLoadRange(int rangeOffset) {
    assembler.load(true, RSI, HostContext.locate(rangeOffset));
    assembler.load(true, RDI, HostContext.locate(rangeOffset + Long.BYTES));
  }

  /** Prefetches the range's next lines, whose misses overlap with other work. Changes rdx. */
  private void emitPrefetchStep() {
    for (int offset = 0; offset < PREFETCH_STEP_BYTES; offset += CACHE_LINE_BYTES) {
      assembler.prefetch(ofMemory(RSI, offset));
    }
    assembler.emit(Opcode.LEA, true, RDX, ofMemory(RSI, PREFETCH_STEP_BYTES));
    assembler.emit(Alu.CMP, true, RDX, ofRegister(RDI));
    assembler.moveIf(Condition.BELOW, true, RSI, ofRegister(RDX));
  }

  /** Loads the rest of the range. A processor drops most of a long burst of prefetches. */
  private void emitPrefetch() {
    Label test = new Label();
    assembler.jump(test);
    Label loop = assembler.bind(new Label());
    assembler.load(false, RDX, ofMemory(RSI, 0));
    assembler.emitImmediate(Alu.ADD, true, ofRegister(RSI), CACHE_LINE_BYTES);
    assembler.bind(test);
    assembler.emit(Alu.CMP, true, RSI, ofRegister(RDI));
    assembler.jumpIf(Condition.BELOW, loop);
  }

  private static Operand locateSaved(int register) {
    return HostContext.locate(HostContext.getRegisterOffset(register));
  }
}
