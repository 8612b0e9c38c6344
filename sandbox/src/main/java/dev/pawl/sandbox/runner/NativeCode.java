package dev.pawl.sandbox.runner;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.compiler.ContextLayout;
import dev.pawl.sandbox.compiler.NativeCompiler;
import dev.pawl.sandbox.graph.CompilerBudget;
import dev.pawl.sandbox.graph.Selection;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.verifier.CodeVerifier;
import dev.pawl.sandbox.verifier.MachineCode;
import dev.pawl.sandbox.verifier.VerificationException;
import java.util.Arrays;
import java.util.Objects;

/** A module's machine code, which has passed the verifier and is executable. */
public final class NativeCode extends Allocation {
  final ContextLayout layout;
  private final int[] functions;
  private int[] functionOffsets = {};

  // Fields rather than an array, which would be another cache miss.
  private long messageEntry;
  private long timerEntry;
  private long upgradeEntry;

  private NativeCode(NativeCompiler compiled, ContextLayout layout) {
    super(Region.CODE, compiled.getSizeBytes());
    this.layout = layout;
    functions = compiled.listFunctions();
    // A stub loads from each cache line of this range, so it must be aligned and within the code.
    hotStart =
        getAddress() + Math.clamp(compiled.getHotStartOffset() & -Long.BYTES, 0, getSizeBytes());
    hotEnd = getAddress() + Math.min(compiled.getHotEndOffset(), getSizeBytes());
  }

  /**
   * Compiles and installs the selected code.
   *
   * @throws CompilerBudget.ExceededException if the selected code is too large or too complex
   * @throws VirtualMemory.UnavailableException if there is no room for it
   * @throws VerificationException if the compiler's output is not provably safe
   */
  public static NativeCode compile(
      CompiledModule module, Selection selection, CompilerBudget budget) {
    NativeCompiler compiled =
        NativeCompiler.compile(module, selection, budget, Stubs.getAddresses());
    NativeCode code = new NativeCode(compiled, ContextLayout.of(module));
    boolean isInstalled = false;
    try {
      code.install(compiled.link(code.getAddress()));
      isInstalled = true;
    } catch (VerificationException e) {
      // A tenant can cause this with a valid module, so it is no sign of a faulty compiler.
      throw e.getRule() == VerificationException.Rule.WORK_LIMIT
          ? new CompilerBudget.ExceededException("the verifier's work")
          : e;
    } finally {
      if (!isInstalled) {
        code.free();
      }
    }
    code.messageEntry = code.findCallback(module, Callback.MESSAGE);
    code.timerEntry = code.findCallback(module, Callback.TIMER);
    code.upgradeEntry = code.findCallback(module, Callback.UPGRADE);
    return code;
  }

  /** Returns the address of a function, or 0 if it is not compiled. */
  public long findEntry(int function) {
    int index = Arrays.binarySearch(functions, function);
    return index < 0 ? 0 : getAddress() + functionOffsets[index];
  }

  public long findEntry(Callback callback) {
    return switch (callback) {
      case MESSAGE -> messageEntry;
      case TIMER -> timerEntry;
      case UPGRADE -> upgradeEntry;
    };
  }

  /** Takes only the bytes and their offsets from the compiler, which is not trusted. */
  void install(MachineCode linked) {
    Objects.checkFromToIndex(0, linked.bytes().length, getSizeBytes());
    CodeVerifier.verify(
        new MachineCode(
            linked.bytes(),
            getAddress(),
            linked.firstInstructionOffset(),
            linked.functionOffsets(),
            layout.globalCount() + layout.argumentCount(),
            Stubs.getAddresses()));
    Region.CODE.writeCode(getAddress(), linked.bytes());
    functionOffsets = linked.functionOffsets();
  }

  private long findCallback(CompiledModule module, Callback callback) {
    return module.hasCallback(callback)
        ? findEntry(module.findFunction(module.getEntry(callback)))
        : 0;
  }
}
