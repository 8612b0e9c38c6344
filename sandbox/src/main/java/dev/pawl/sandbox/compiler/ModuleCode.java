package dev.pawl.sandbox.compiler;

import static java.util.Objects.requireNonNull;

import dev.pawl.sandbox.graph.CompilerBudget;
import dev.pawl.sandbox.graph.Selection;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.verifier.MachineCode;
import dev.pawl.sandbox.x64.Label;
import dev.pawl.sandbox.x64.Section;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The sections and labels that a module's functions share. What the profile ran often is
 * contiguous, so that it can be prefetched.
 */
final class ModuleCode {
  /** Code is hot if the profile ran it in one of this many callbacks. */
  private static final int CALLBACKS_PER_HOT_RUN = 20;

  /** A jump table whose first entry is for index {@code low}, and whose last is for all others. */
  record Table(Label label, int low, int lastEntry) {}

  final CompiledModule module;
  final Selection selection;
  final CompilerBudget budget;
  final ContextLayout layout;
  final Map<MachineCode.Stub, Long> stubAddresses;
  final Section coldTables = new Section();
  final Section hotTables = new Section();
  final Section hotCode = new Section();
  final Section coldCode = new Section();

  /** Has only the functions that are compiled. */
  final Map<Integer, Label> labelsByFunction = new TreeMap<>();

  private final Map<MachineCode.Stub, Label> labelsByStub = new EnumMap<>(MachineCode.Stub.class);
  private final Map<Long, Optional<Table>> callTablesByTarget = new HashMap<>();
  private final int hotCount;

  ModuleCode(
      CompiledModule module,
      Selection selection,
      CompilerBudget budget,
      Map<MachineCode.Stub, Long> stubAddresses) {
    this.module = module;
    this.selection = selection;
    this.budget = budget;
    this.stubAddresses = stubAddresses;
    layout = ContextLayout.of(module);
    hotCount = Math.ceilDiv(selection.profile().getCallbackCount(), CALLBACKS_PER_HOT_RUN);
    stubAddresses.forEach((stub, address) -> labelsByStub.put(stub, new Label(address)));
    for (int function = 0; function < module.functionTypeIds().length; function++) {
      if (selection.includesFunction(module, function)) {
        budget.chargeSteps(1024);
        labelsByFunction.put(function, new Label());
      }
    }
  }

  /** Returns the sections in the order of their addresses. */
  List<Section> listSections() {
    return List.of(coldTables, hotTables, hotCode, coldCode);
  }

  boolean hasProfile() {
    return hotCount > 0;
  }

  /** Without a profile, everything counts as hot. */
  boolean isHot(long runCount) {
    return runCount >= hotCount;
  }

  Label getStub(MachineCode.Stub stub) {
    return requireNonNull(labelsByStub.get(stub));
  }

  Label getFunction(int function) {
    return requireNonNull(labelsByFunction.get(function));
  }

  Table addTable(int low, List<Label> targets, Label defaultTarget, boolean isHot) {
    budget.chargeSteps(64L * targets.size());
    Section section = isHot ? hotTables : coldTables;
    Label label = section.bind(new Label());
    targets.forEach(target -> section.addDistance(target, label));
    section.addDistance(defaultTarget, label);
    return new Table(label, low, targets.size());
  }

  /**
   * Returns the table of an indirect call, unless it has no callee. Each type has its own, in which
   * the functions of other types fall back.
   *
   * @param target the word after the instruction
   */
  Optional<Table> findCallTable(long target) {
    return callTablesByTarget.computeIfAbsent(target, this::createCallTable);
  }

  private Optional<Table> createCallTable(long target) {
    int elementCount = module.tables()[(int) (target >>> Integer.SIZE)].length;
    budget.chargeSteps(16L * elementCount);
    int[] elements =
        IntStream.range(0, elementCount)
            .filter(index -> labelsByFunction.containsKey(module.findIndirectCallee(target, index)))
            .toArray();
    if (elements.length == 0) {
      return Optional.empty();
    }
    Label fallback = getStub(MachineCode.Stub.FALLBACK);
    List<Label> targets =
        IntStream.rangeClosed(elements[0], elements[elements.length - 1])
            .mapToObj(
                it ->
                    labelsByFunction.getOrDefault(module.findIndirectCallee(target, it), fallback))
            .toList();
    return Optional.of(addTable(elements[0], targets, fallback, /* isHot= */ targets.size() <= 64));
  }
}
