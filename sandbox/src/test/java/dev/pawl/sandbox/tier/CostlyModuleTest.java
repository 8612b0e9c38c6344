package dev.pawl.sandbox.tier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.ThreadMXBean;
import dev.pawl.sandbox.CostlyModule;
import dev.pawl.sandbox.Guests;
import dev.pawl.sandbox.NativeTestExecutor;
import dev.pawl.sandbox.RecordingHost;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.graph.CompilerBudget;
import dev.pawl.sandbox.graph.Selection;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.ExecutionProfile;
import dev.pawl.sandbox.runner.NativeCode;
import dev.pawl.sandbox.runner.NativePlatform;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Allocated bytes stand in for time, which depends on the machine. */
class CostlyModuleTest {
  private static final long MAX_ALLOCATED_BYTES = 1L << 30;

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @BeforeEach
  void requirePlatform() {
    assumeTrue(NativePlatform.findObstacle() == null, NativePlatform::findObstacle);
  }

  @ParameterizedTest
  @CsvSource({
    "STRAIGHT_LINE, 400000",
    "LIVE_LOCALS, 7000",
    "COPY_CHAIN, 3000",
    "NESTED_LOOPS, 1000",
    "NESTED_BRANCHES, 3000",
    "DISPATCH_LOOP, 1000",
    "DENSE_TABLES, 1000",
    "CONSTANT_ADDRESSES, 10000",
    "DISTANT_OFFSETS, 3000",
    "WIDE_CALLS, 5",
    "INDIRECT_CALLS, 10000"
  })
  void compilationEndsWithinItsBounds(CostlyModule shape, int size) throws InvalidModuleException {
    compile(load(shape, 5, 0)).free();
    for (int moduleBytes : new int[] {0, 1 << 20}) {
      CompiledModule module = load(shape, size, moduleBytes);
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      try {
        NativeCode code = compile(module);
        code.free();
        assertThat(code.getSizeBytes()).isLessThanOrEqualTo(CodeUnit.MAX_CODE_BYTES);
      } catch (CompilerBudget.ExceededException e) {
        assertThat(e).hasMessageStartingWith("the code exceeds the compiler's limit");
      }
      assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
          .isLessThan(MAX_ALLOCATED_BYTES);
    }
  }

  @Test
  void verifiersWorkLimitIsNoRejection() throws InvalidModuleException {
    CompiledModule module = load(CostlyModule.COPY_CHAIN, 1000, 0);
    assertThatThrownBy(() -> compile(module))
        .isInstanceOf(CompilerBudget.ExceededException.class)
        .hasMessageEndingWith("the verifier's work");
  }

  /** A copy of the globals for each instruction would make a slice 45 times as long. */
  @Test
  void memoryInitCostsTheSameWithManyGlobals() throws InvalidModuleException {
    String fields = "(global (mut i64) (i64.const 0))".repeat(8000) + "(data $empty)";
    String body =
        "(loop (memory.init $empty (i32.const 0) (i32.const 0) (i32.const 0)) (br_if 0 (i32.lt_u (local.tee 0 (i32.add (local.get 0) (i32.const 1))) (i32.const 10000))))";
    GuestModule module = new WasmRuntime().load(Guests.compile(1, fields, "(local i32)" + body));
    NativeTestExecutor executor = new NativeTestExecutor(Selection.Scope.WHOLE_MODULE);
    executor.run(module, Callback.MESSAGE, 0, 1_000_000, new RecordingHost());

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    executor.run(module, Callback.MESSAGE, 0, 1_000_000, new RecordingHost());
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(10 << 20);
    assertThat(executor.getReturnCount()).isEqualTo(2);
  }

  private static CompiledModule load(CostlyModule shape, int size, int moduleBytes)
      throws InvalidModuleException {
    return (CompiledModule) new WasmRuntime().load(shape.createBinary(size, moduleBytes));
  }

  private static NativeCode compile(CompiledModule module) {
    return NativeCode.compile(
        module,
        new Selection(ExecutionProfile.EMPTY, Selection.Scope.WHOLE_MODULE),
        new CompilerBudget(CodeUnit.MAX_STEPS, CodeUnit.MAX_CODE_BYTES));
  }
}
