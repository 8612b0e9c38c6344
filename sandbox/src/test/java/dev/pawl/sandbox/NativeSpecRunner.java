package dev.pawl.sandbox;

import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.graph.FunctionGraph;
import dev.pawl.sandbox.graph.Selection;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.ExecutionProfile;
import dev.pawl.sandbox.machine.Machine;
import dev.pawl.sandbox.runner.ImageCache;
import dev.pawl.sandbox.runner.NativeCode;
import dev.pawl.sandbox.runner.NativeRunner;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.IdentityHashMap;

/** Repeats the specification suite's calls as machine code, each from the interpreter's state. */
final class NativeSpecRunner {
  private final Machine machine = new Machine(Arena.ofAuto());
  private final NativeRunner runner = new NativeRunner(machine, _ -> true);
  private final IdentityHashMap<long[], NativeCode> codeByWords = new IdentityHashMap<>();

  /** Returns false if the call fell back. */
  boolean invoke(CompiledModule snapshot, int function, long[] arguments, long fuelLimit) {
    NativeCode code =
        codeByWords.computeIfAbsent(
            snapshot.code(),
            _ ->
                NativeTestExecutor.compile(
                    snapshot, new Selection(ExecutionProfile.EMPTY, Selection.Scope.WHOLE_MODULE)));
    runner.prepareCall(snapshot, code, ImageCache.EMPTY, code.findEntry(function), fuelLimit, null);
    for (int index = 0; index < arguments.length; index++) {
      runner.setArgument(index, arguments[index]);
    }
    return runner.runSlice(fuelLimit) == NativeRunner.Status.RETURNED;
  }

  long getResult(FunctionType type, int index) {
    long bits = runner.getResult(index);
    return FunctionGraph.isWide(type.results().get(index)) ? bits : (int) bits;
  }

  long getFuelUsed() {
    return runner.getFuelUsed();
  }

  /** Returns the start of the memory after the call, to which the suite's stores go. */
  byte[] readMemory(int byteCount) {
    machine.memory.map(0, byteCount);
    return Arrays.copyOf(machine.memory.getBytes(), byteCount);
  }

  void freeCode() {
    codeByWords.values().forEach(NativeCode::free);
    codeByWords.clear();
  }
}
