package dev.pawl.sandbox.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.RandomModule;
import dev.pawl.sandbox.RecordingHost;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.compiler.ContextLayout;
import dev.pawl.sandbox.compiler.NativeCompiler;
import dev.pawl.sandbox.graph.CompilerBudget;
import dev.pawl.sandbox.graph.Selection;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.Interpreter;
import dev.pawl.sandbox.interpreter.ProfileRecorder;
import dev.pawl.sandbox.machine.LinearMemory;
import dev.pawl.sandbox.verifier.MachineCode;
import dev.pawl.sandbox.verifier.VerificationException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * The child process of {@link MutantSafetyTest}. It mutates compiled code, and runs each mutant
 * that the verifier accepts. An unsafe one crashes the process, never ends, leaves bytes for the
 * next callback, or gives results that depend on the bytes of the previous one.
 */
final class MutantRunner {
  private static final int MUTANTS_PER_SEED = 150;
  private static final int CASE_COUNT = 3;
  private static final long FUEL_LIMIT = 50_000;
  private static final int POISONED_BYTES = 4096;
  private static final MemorySegment ZEROS = Arena.ofAuto().allocate(GuestRuntime.MAX_MEMORY_BYTES);

  private record Result(NativeRunner.Status status, long fuelUsed, long effectsHash) {}

  private final Interpreter interpreter = new Interpreter(Arena.ofAuto());
  private final NativeRunner runner = new NativeRunner(interpreter.getMachine(), _ -> true);
  private final Map<String, Long> counts = new TreeMap<>();
  private SplittableRandom random;
  private CompiledModule module;
  private NativeCode code;
  private ImageCache image;

  /** The arguments are the first seed and the number of seeds. */
  public static void main(String[] arguments) throws InvalidModuleException {
    MutantRunner mutantRunner = new MutantRunner();
    long firstSeed = Long.parseLong(arguments[0]);
    for (long seed = firstSeed; seed < firstSeed + Long.parseLong(arguments[1]); seed++) {
      System.out.println("seed " + seed);
      mutantRunner.runMutants(seed);
    }
    mutantRunner.counts.forEach((name, count) -> System.out.println(name + "=" + count));
  }

  private void runMutants(long seed) throws InvalidModuleException {
    random = new SplittableRandom(seed);
    ExecutionLevel level = seed % 3 == 0 ? ExecutionLevel.INITIALIZER : ExecutionLevel.CURRENT;
    byte[] binary = new RandomModule(seed).createBinary();
    module = (CompiledModule) new WasmRuntime().load(binary, level, new byte[0]);
    image = seed % 2 == 0 ? ImageCache.EMPTY : ImageCache.createComplete(module.image());
    CodeMutator mutator = new CodeMutator(compileExecutedWords());
    for (int i = 0; i < MUTANTS_PER_SEED; i++) {
      MachineCode mutant = mutator.createMutant(random);
      try {
        code.install(mutant);
      } catch (VerificationException e) {
        counts.merge(e.getRule().name(), 1L, Long::sum);
        continue;
      }
      counts.merge("accepted", 1L, Long::sum);
      // Mutations add up while the code still runs to its end.
      if (runCases()) {
        counts.merge("returned", 1L, Long::sum);
        mutator = new CodeMutator(mutant);
      }
    }
    assertUnmappedMemoryIsZero(runner.space);
    code.free();
    if (image != ImageCache.EMPTY) {
      image.free();
    }
  }

  /** Leaves out the code that no case runs, where a mutation could do no harm. */
  private MachineCode compileExecutedWords() {
    ProfileRecorder recorder = new ProfileRecorder(1);
    interpreter.setRecorder(recorder);
    for (int id = 0; id < CASE_COUNT; id++) {
      interpreter.run(module, Callback.TIMER, id, FUEL_LIMIT, new RecordingHost());
    }
    Selection selection = new Selection(recorder.createProfile(), Selection.Scope.EXECUTED_WORDS);
    CompilerBudget budget = new CompilerBudget(Long.MAX_VALUE, 1 << 30);
    code = NativeCode.compile(module, selection, budget);
    return NativeCompiler.compile(module, selection, budget, Stubs.getAddresses())
        .link(code.getAddress());
  }

  /** Returns whether any case has returned. */
  private boolean runCases() {
    boolean hasReturned = false;
    for (int id = 0; id < CASE_COUNT; id++) {
      long sliceFuel = random.nextBoolean() ? FUEL_LIMIT : random.nextLong(300);
      Result result = runCase(id, sliceFuel);
      assertThat(runCase(id, sliceFuel))
          .as("the same case, with other stale bytes")
          .isEqualTo(result);
      hasReturned |= result.status() == NativeRunner.Status.RETURNED;
    }
    return hasReturned;
  }

  private Result runCase(int id, long sliceFuel) {
    for (int offset = 0; offset < POISONED_BYTES; offset += Long.BYTES) {
      runner.space.put(HostContext.STACK_TOP - offset, random.nextLong());
      runner.space.put(ContextLayout.getGlobalOffset(0) - offset, random.nextLong());
    }
    RecordingHost host = new RecordingHost();
    runner.prepareCall(module, code, image, code.findEntry(Callback.TIMER), FUEL_LIMIT, host);
    runner.setArgument(0, id);
    NativeRunner.Status status;
    do {
      status = runner.runSlice(sliceFuel);
    } while (status == NativeRunner.Status.SUSPENDED);
    return new Result(status, runner.getFuelUsed(), host.hashEffects());
  }

  /** The next callback clears only the mapped blocks, each with its overhang. */
  @SuppressWarnings("restricted")
  static void assertUnmappedMemoryIsZero(GuestSpace space) {
    long sizeBytes = ZEROS.byteSize();
    MemorySegment memory = MemorySegment.ofAddress(space.memory).reinterpret(sizeBytes);
    for (long address = 0; address < sizeBytes; address++) {
      long distance = MemorySegment.mismatch(memory, address, sizeBytes, ZEROS, address, sizeBytes);
      if (distance < 0) {
        return;
      }
      address += distance;
      assertThat(space.isMapped(address) || space.isMapped(address - LinearMemory.OVERHANG_BYTES))
          .as("whether the nonzero byte at address %d is mapped", address)
          .isTrue();
    }
  }
}
