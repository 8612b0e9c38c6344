package dev.pawl.sandbox.runner;

import static dev.pawl.sandbox.machine.LinearMemory.OVERHANG_BYTES;
import static dev.pawl.sandbox.verifier.TextAssembler.repeat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pawl.sandbox.Guests;
import dev.pawl.sandbox.NativeTestExecutor;
import dev.pawl.sandbox.RecordingHost;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.compiler.ContextLayout;
import dev.pawl.sandbox.graph.Selection;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.ExecutionProfile;
import dev.pawl.sandbox.interpreter.Interpreter;
import dev.pawl.sandbox.runner.NativeRunner.Status;
import dev.pawl.sandbox.verifier.MachineCode.Stub;
import dev.pawl.sandbox.verifier.TextAssembler;
import dev.pawl.sandbox.x64.Register;
import java.lang.foreign.Arena;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The verifier assumes what the contract says of the stubs and of a function's entry, whatever
 * arguments the code passes.
 */
@Tag("slow")
class StubsTest {
  private static final int MEMORY_BYTES = GuestRuntime.MAX_MEMORY_BYTES;
  private static final int CASE_COUNT = 20_000;
  private static final long FUEL_LIMIT = 100_000;
  private static final int[] CALLER_SAVED = {
    Register.RDI, Register.RSI, Register.RDX, Register.R8, Register.R9, Register.RAX
  };

  /** Ends the call with an exit, which leaves the registers in the context. */
  private static final String SAVE_REGISTERS =
      "; mov ecx, %d; call EXIT; jmp FALLBACK".formatted(Stubs.RETURNED);

  private final SplittableRandom random = new SplittableRandom(1);
  private NativeRunner runner;
  private CompiledModule module;
  private NativeCode code;
  private ImageCache image;

  @BeforeEach
  void requirePlatform() {
    assumeTrue(NativePlatform.findObstacle() == null, NativePlatform::findObstacle);
  }

  @AfterEach
  void freeMemory() {
    if (runner != null) {
      runner.close();
      code.free();
      image.free();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FALLBACK", mode = EnumSource.Mode.EXCLUDE)
  void keepsItsRegistersAndStaysInTheMemory(Stub stub) throws InvalidModuleException {
    // The arguments are rdi, rsi, rdx, rax and rcx.
    install(
        ExecutionLevel.CURRENT,
        "mov r10, rdi; mov r11, rsi; mov r12, rdx; mov r13, r8; mov r14, r9; mov rax, r8; mov rcx, r9;"
            + "sub r15, 1; call "
            + stub);
    int returnCount = 0;
    for (int i = 0; i < CASE_COUNT; i++) {
      long[] arguments = LongStream.generate(this::pickOperand).limit(5).toArray();
      if (stub == Stub.EXIT) {
        int op =
            random.nextBoolean()
                ? random.nextInt(256)
                : random.nextInt(Op.CALL_HOST, Op.CALL_WASI + 1);
        arguments[4] =
            arguments[4] << 16
                | ContextLayout.encodeExit(op, random.nextInt(1 << random.nextInt(9)));
      } else if (stub == Stub.TOUCH) {
        arguments[4] = pickTouchRequest();
      }
      if (run(arguments) == Status.RETURNED) {
        returnCount++;
        for (int index = 0; index < arguments.length; index++) {
          assertThat(getRegister(Register.R10 + index)).isEqualTo(arguments[index]);
        }
        for (int index = 0;
            stub != Stub.COPY && stub != Stub.FILL && index < CALLER_SAVED.length;
            index++) {
          assertThat(getRegister(CALLER_SAVED[index])).isEqualTo(arguments[index < 5 ? index : 3]);
        }
      }
    }
    assertThat(returnCount).isGreaterThan(CASE_COUNT / 20);
    MutantRunner.assertUnmappedMemoryIsZero(runner.space);
  }

  @ParameterizedTest
  @EnumSource(names = {"INITIALIZER", "THIRD_SCRIPT_ENGINE"})
  void touchMakesItsRangeAccessibleOrFallsBack(ExecutionLevel level) throws InvalidModuleException {
    install(level, "mov rax, rdi; mov rcx, rsi; call TOUCH");
    int returnCount = 0;
    for (int i = 0; i < CASE_COUNT; i++) {
      long base = pickOperand();
      long request = pickTouchRequest();
      if (run(base, request) == Status.RETURNED) {
        returnCount++;
        long start = Integer.toUnsignedLong((int) base) + (request >>> 16);
        long end = start + (request & 0xFF);
        assertThat(end).isLessThanOrEqualTo(MEMORY_BYTES);
        assertThat(
                LongStream.range(start, end)
                    .allMatch(
                        it ->
                            runner.space.isMapped(it)
                                || runner.space.isMapped(it - OVERHANG_BYTES)))
            .as("base %x, request %x", base, request)
            .isTrue();
      }
    }
    assertThat(returnCount).isGreaterThan(CASE_COUNT / 20);
  }

  @Test
  void entryClearsEveryRegisterThatCodeCanRead() throws InvalidModuleException {
    String[] registers = "rcx rdx rsi rdi r8 r9 r10 r11 r12 r13 r14".split(" ", -1);
    install(
        ExecutionLevel.CURRENT,
        repeat(
                registers.length,
                i -> "or rax, %s; mov %s, -1;".formatted(registers[i], registers[i]))
            + repeat(16, i -> "movq rdx, xmm%d; or rax, rdx;".formatted(i))
            + repeat(15, i -> "movq xmm%d, rcx;".formatted(i)) // Code may not write xmm15.
            + "mov rdi, rax; mov rax, -1");
    for (int i = 0; i < 3; i++) {
      assertThat(run()).isEqualTo(Status.RETURNED);
      assertThat(getRegister(Register.RDI)).isZero();
    }
    assertThatIllegalStateException().isThrownBy(() -> runner.runSlice(FUEL_LIMIT));
  }

  @Test
  void largestFramesFitBelowTheStackLimit() throws InvalidModuleException {
    String growFrame = "sub rsp, 65536; mov [rsp], rax;";
    // Recurses until the next frame would fail its check, and then adds two frames and a stub.
    install(
        ExecutionLevel.CURRENT,
        "function: CHECK_STACK; sub edi, 1; jb last; call function; jmp FALLBACK; last: "
            + growFrame
            + "call function2; jmp FALLBACK; function2: "
            + growFrame
            + "xor eax, eax; mov ecx, 1; call TOUCH");
    int maxDepth = ContextLayout.STACK_BUDGET_BYTES / Long.BYTES - 1;
    assertThat(run(maxDepth)).isEqualTo(Status.RETURNED);
    long signalFrameBytes = 65_536;
    assertThat(getRegister(Register.RSP) - signalFrameBytes)
        .isGreaterThan(runner.space.memory - HostContext.SIZE_BYTES);
    assertThat(run(maxDepth + 1)).isEqualTo(Status.FELL_BACK);
  }

  private void install(ExecutionLevel level, String source) throws InvalidModuleException {
    String fields = "(data (i32.const 500) \"%s\") (data \"passive\")".formatted("x".repeat(2000));
    byte[] binary = Guests.compile(MEMORY_BYTES >> 16, fields, "(data.drop 1)");
    module = (CompiledModule) new WasmRuntime().load(binary, level, new byte[4]);
    image = ImageCache.create(module.image(), new int[] {0, 2, 3}, 0, ImageCache.EMPTY);
    code =
        NativeTestExecutor.compile(
            module, new Selection(ExecutionProfile.EMPTY, Selection.Scope.WHOLE_MODULE));
    code.install(
        TextAssembler.assemble(source + SAVE_REGISTERS, code.getAddress(), Stubs.getAddresses()));
    runner = new NativeRunner(new Interpreter(Arena.ofAuto()).getMachine(), _ -> true);
  }

  private Status run(long... arguments) {
    runner.prepareCall(module, code, image, code.getAddress(), FUEL_LIMIT, new RecordingHost());
    for (int index = 0; index < arguments.length; index++) {
      runner.setArgument(index, arguments[index]);
      runner.space.put(code.layout.getArgumentOffset(index), arguments[index]); // For an exit.
    }
    Status status;
    do {
      status = runner.runSlice(FUEL_LIMIT);
    } while (status == Status.SUSPENDED);
    return status;
  }

  private long getRegister(int register) {
    return runner.space.get(HostContext.getRegisterOffset(register));
  }

  /**
   * Returns a small number, or one near an end of the memory or of 32 bits, with any upper half.
   */
  private long pickOperand() {
    int[] origins = {0, 0, 0, 512, 1024, MEMORY_BYTES, Integer.MAX_VALUE, random.nextInt()};
    int distance = random.nextInt(1 << random.nextInt(10));
    int value =
        origins[random.nextInt(origins.length)] + (random.nextInt(4) == 0 ? -distance : distance);
    return Integer.toUnsignedLong(value) | (random.nextBoolean() ? 0 : random.nextLong() << 32);
  }

  private long pickTouchRequest() {
    int size = random.nextInt(256);
    int lastOffset =
        random.nextInt(4) == 0 ? random.nextInt(256) : (size - random.nextInt(12)) & 0xFF;
    return (random.nextBoolean() ? random.nextInt(600) : pickOperand()) << 16
        | lastOffset << 8
        | size;
  }
}
