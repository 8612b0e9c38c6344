package dev.pawl.sandbox.compiler;

import dev.pawl.sandbox.graph.CompilerBudget;
import dev.pawl.sandbox.graph.FunctionGraph;
import dev.pawl.sandbox.graph.Selection;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.verifier.MachineCode;
import dev.pawl.sandbox.x64.Section;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;

/** Compiles a module to machine code, which is complete once it has an address. */
public final class NativeCompiler {
  private final ModuleCode code;
  private final int[] sectionOffsets;

  private NativeCompiler(ModuleCode code) {
    this.code = code;
    List<Section> sections = code.listSections();
    sectionOffsets = new int[sections.size() + 1];
    for (int index = 0; index < sections.size(); index++) {
      sectionOffsets[index + 1] = sectionOffsets[index] + sections.get(index).relax();
    }
  }

  /**
   * Compiles the selected code.
   *
   * @throws CompilerBudget.ExceededException if the selected code is too large or too complex
   */
  public static NativeCompiler compile(
      CompiledModule module,
      Selection selection,
      CompilerBudget budget,
      Map<MachineCode.Stub, Long> stubAddresses) {
    ModuleCode code = new ModuleCode(module, selection, budget, stubAddresses);
    code.labelsByFunction.forEach(
        (function, label) -> {
          FunctionGraph graph = FunctionGraph.build(module, function, selection, budget);
          new FunctionEmitter(code, graph, label).emitFunction();
          budget.checkOutput(code.listSections().stream().mapToLong(Section::getMaxBytes).sum());
        });
    return new NativeCompiler(code);
  }

  public int getSizeBytes() {
    return sectionOffsets[sectionOffsets.length - 1];
  }

  /** Returns where the frequent tables and code start. */
  public int getHotStartOffset() {
    return getOffset(code.hotTables);
  }

  /** Without a profile, nothing is known to be frequent. */
  public int getHotEndOffset() {
    return getOffset(code.hasProfile() ? code.coldCode : code.hotTables);
  }

  /**
   * Returns the indexes of the compiled functions, in the order of {@link
   * MachineCode#functionOffsets}. Ascending.
   */
  public int[] listFunctions() {
    return code.labelsByFunction.keySet().stream().mapToInt(Integer::intValue).toArray();
  }

  /** {@code address} is within 2 GiB of the stubs. */
  public MachineCode link(long address) {
    ByteBuffer bytes = ByteBuffer.wrap(new byte[getSizeBytes()]).order(ByteOrder.LITTLE_ENDIAN);
    code.listSections().forEach(section -> section.setAddress(address + getOffset(section)));
    code.listSections().forEach(section -> section.link(bytes));
    return new MachineCode(
        bytes.array(),
        address,
        getOffset(code.hotCode),
        code.labelsByFunction.values().stream()
            .mapToInt(label -> (int) (label.getAddress() - address))
            .toArray(),
        code.layout.getSlotCount(),
        code.stubAddresses);
  }

  private int getOffset(Section section) {
    return sectionOffsets[code.listSections().indexOf(section)];
  }
}
