package dev.pawl.sandbox;

import static dev.pawl.sandbox.MethodLocals.CALL;
import static dev.pawl.sandbox.MethodLocals.HORIZON;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Emits the paths on which one translated function leaves its frame to the interpreter. */
final class ExitTranslator {
  private static final JavaMethod SAVE_VALUES = JavaMethod.find(TranslatedCall.class, "saveValues");
  private static final JavaMethod SAVE_FRAME = JavaMethod.find(TranslatedCall.class, "saveFrame");
  private static final JavaMethod ON_TRAP = JavaMethod.find(TranslatedCall.class, "onTrap");

  private final CodeBuilder code;
  private final DecodedFunction function;
  private final MethodLocals locals;
  private final Map<Integer, Label> labelsByPc = new HashMap<>();

  ExitTranslator(CodeBuilder code, DecodedFunction function, MethodLocals locals) {
    this.code = code;
    this.function = function;
    this.locals = locals;
  }

  /** Returns the label of a path after which the interpreter continues at {@code pc}. */
  Label getLabel(int pc) {
    return labelsByPc.computeIfAbsent(pc, _ -> code.newLabel());
  }

  /** Exits at {@code pc} if the fuel has ended, or a callee has exited. */
  void emitHorizonCheck(int pc) {
    code.iload(HORIZON).loadConstant(pc).if_icmplt(getLabel(pc));
  }

  /** Adds the function to the call stack of a trap in the code from {@code start} to here. */
  void emitTrapHandler(Label start) {
    Label handler = code.newBoundLabel();
    code.exceptionCatch(start, handler, handler, ClassDesc.of(Trap.class.getName()));
    ON_TRAP.emitCall(code.aload(CALL).loadConstant(function.entry)).athrow();
  }

  /** Emits the paths of all labels, and appends their descriptions to {@code exits}. */
  void emitExits(List<Translation.Exit> exits) {
    Map<BitSet, Label> labelsByLiveRegisters = new LinkedHashMap<>();
    int previousPc = function.entry;
    for (DecodedInstruction instruction : function.instructions) {
      Label label = labelsByPc.get(instruction.pc);
      if (label != null) {
        BitSet live = function.getLiveRegisters(instruction.pc);
        code.labelBinding(label).loadConstant(exits.size());
        code.goto_(labelsByLiveRegisters.computeIfAbsent(live, _ -> code.newLabel()));
        exits.add(new Translation.Exit(function.entry, previousPc, instruction.pc, live));
      }
      previousPc = instruction.pc;
    }
    labelsByLiveRegisters.forEach((live, label) -> emitSave(label, live.stream().toArray()));
  }

  /** The exit's index is on the stack. */
  private void emitSave(Label label, int[] registers) {
    code.labelBinding(label).aload(CALL);
    for (int first = 0; first < registers.length; first += SavedFrames.GROUP_SIZE) {
      for (int index = first; index < first + SavedFrames.GROUP_SIZE; index++) {
        locals.emitLoad(
            index < registers.length ? registers[index] : Instruction.ZERO, TypeKind.LONG);
      }
      SAVE_VALUES.emitCall(code);
    }
    SAVE_FRAME.emitCall(code.swap().iload(HORIZON)).lconst_0().lreturn();
  }
}
