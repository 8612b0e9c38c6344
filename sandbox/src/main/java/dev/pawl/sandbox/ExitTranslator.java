package dev.pawl.sandbox;

import static dev.pawl.sandbox.MethodLocals.CALL;
import static dev.pawl.sandbox.MethodLocals.HORIZON;
import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Emits the paths on which one translated function leaves its frame to the interpreter. */
final class ExitTranslator {
  private static final JavaMethod SAVE_VALUES = JavaMethod.find(TranslatedCall.class, "saveValues");
  private static final JavaMethod SAVE_FRAME = JavaMethod.find(TranslatedCall.class, "saveFrame");
  private static final JavaMethod ON_TRAP = JavaMethod.find(TranslatedCall.class, "onTrap");

  /** An exit makes no more calls, so it reuses this slot. */
  private static final int EXIT_INDEX = MethodLocals.STACK_BUDGET;

  private final CodeBuilder code;
  private final DecodedFunction function;
  private final MethodLocals locals;
  private final Map<Integer, Label> labelsByPc = new HashMap<>();
  private final Map<List<Integer>, Label> labelsBySavedRegisters = new HashMap<>();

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
    Map<Integer, Long> exitCountsByRegister =
        labelsByPc.keySet().stream()
            .flatMap(pc -> function.getLiveRegisters(pc).stream().boxed())
            .collect(groupingBy(register -> register, counting()));
    int previousPc = function.entry;
    for (DecodedInstruction instruction : function.instructions) {
      Label label = labelsByPc.get(instruction.pc);
      if (label != null) {
        // The registers that are usually live come last, so that most exits share their tails.
        List<Integer> registers =
            function.getLiveRegisters(instruction.pc).stream()
                .boxed()
                .sorted(comparing(register -> exitCountsByRegister.getOrDefault(register, 0L)))
                .toList();
        code.labelBinding(label).loadConstant(exits.size()).istore(EXIT_INDEX);
        emitSave(registers);
        exits.add(new Translation.Exit(function.entry, previousPc, instruction.pc, registers));
      }
      previousPc = instruction.pc;
    }
  }

  private void emitSave(List<Integer> registers) {
    Label tail = labelsBySavedRegisters.get(registers);
    if (tail != null) {
      code.goto_(tail);
      return;
    }
    labelsBySavedRegisters.put(registers, code.newBoundLabel());
    if (registers.isEmpty()) {
      SAVE_FRAME.emitCall(code.aload(CALL).iload(EXIT_INDEX).iload(HORIZON)).lconst_0().lreturn();
      return;
    }
    int count = (registers.size() - 1) % SavedFrames.GROUP_SIZE + 1;
    code.aload(CALL);
    for (int index = count - SavedFrames.GROUP_SIZE; index < count; index++) {
      locals.emitLoad(index < 0 ? Instruction.ZERO : registers.get(index), TypeKind.LONG);
    }
    SAVE_VALUES.emitCall(code);
    emitSave(registers.subList(count, registers.size()));
  }
}
