package dev.pawl.sandbox;

import static dev.pawl.sandbox.Instruction.FIRST_LOCAL;
import static dev.pawl.sandbox.Instruction.getA;
import static dev.pawl.sandbox.Instruction.getB;
import static dev.pawl.sandbox.Instruction.getC;
import static dev.pawl.sandbox.Instruction.getD;
import static dev.pawl.sandbox.MethodLocals.CALL;
import static dev.pawl.sandbox.MethodLocals.HORIZON;
import static dev.pawl.sandbox.MethodLocals.STACK_BUDGET;
import static java.lang.classfile.TypeKind.INT;
import static java.lang.classfile.TypeKind.LONG;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.SwitchCase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Translates the selected instructions of one function to a JVM method. A path to any other
 * instruction is an exit to the interpreter.
 *
 * <p>The method checks its fuel at backward jumps, after calls and, if it makes calls, at its
 * start.
 */
final class FunctionTranslator {
  private static final JavaMethod SET_REGISTER =
      JavaMethod.find(TranslatedCall.class, "setRegister");
  private static final JavaMethod INTERPRET =
      JavaMethod.find(TranslatedCall.class, "interpretWord");
  private static final JavaMethod FIND_CALLEE = JavaMethod.find(TranslatedCall.class, "findCallee");

  private final CodeBuilder code;
  private final DecodedFunction function;
  private final IntPredicate isTranslated;
  private final MethodLocals locals;
  private final ExitTranslator exits;
  private final NumericTranslator numeric;
  private final MemoryTranslator memory;
  private final int calleeSlot;
  private final Map<Integer, Label> labelsByPc = new HashMap<>();

  /** {@code isTranslated} tells whether the function with a given index gets a method. */
  FunctionTranslator(CodeBuilder code, DecodedFunction function, IntPredicate isTranslated) {
    this.code = code;
    this.function = function;
    this.isTranslated = isTranslated;
    locals = new MethodLocals(code, function);
    exits = new ExitTranslator(code, function, locals);
    numeric = new NumericTranslator(code, locals, exits);
    memory = new MemoryTranslator(code, locals, numeric);
    calleeSlot = code.allocateLocal(INT);
  }

  /**
   * Translates the ascending {@code instructions}, and appends the exits to {@code moduleExits}.
   */
  void translate(List<DecodedInstruction> instructions, List<Translation.Exit> moduleExits) {
    instructions.forEach(instruction -> labelsByPc.put(instruction.pc, code.newLabel()));
    Label start = code.newBoundLabel();
    int firstPc = function.getFirstPc();
    // The caller passes its remaining words.
    locals.emitHorizonChange(firstPc - FunctionHeader.getSetupWords(function.code[function.entry]));
    if (instructions.stream().anyMatch(DecodedInstruction::isCall)) {
      exits.emitHorizonCheck(firstPc);
      code.iinc(STACK_BUDGET, -function.getFrameBytes());
      code.iload(STACK_BUDGET).iflt(exits.getLabel(firstPc));
    }
    emitFallThrough(firstPc);
    for (DecodedInstruction instruction : instructions) {
      code.labelBinding(getLabel(instruction.pc));
      translateInstruction(instruction);
      if (instruction.canFallThrough()) {
        emitFallThrough(instruction.nextPc);
      }
    }
    exits.emitTrapHandler(start);
    exits.emitExits(moduleExits);
  }

  private void translateInstruction(DecodedInstruction instruction) {
    long word = instruction.word;
    switch (instruction.op) {
      case Op.MOVE_PAIR -> {
        locals.emitMove(getA(word), getB(word));
        locals.emitMove(getC(word), getD(word));
      }
      case Op.SELECT -> {
        Label selected = code.newLabel();
        locals.emitLoad(getB(word), LONG);
        locals.emitLoad(instruction.inputs.getLast(), INT).ifne(selected).pop2();
        locals.emitLoad(getC(word), LONG).labelBinding(selected);
        locals.emitStore(getA(word), LONG);
      }
      case Op.CONSTANT -> {
        code.loadConstant(function.code[instruction.pc + 1]);
        locals.emitStore(getA(word), LONG);
      }
      case Op.GLOBAL_GET -> {
        emitGlobalLocation(word).laload();
        locals.emitStore(getA(word), LONG);
      }
      case Op.GLOBAL_SET -> {
        emitGlobalLocation(word);
        locals.emitLoad(getB(word), LONG).lastore();
      }
      case Op.JUMP -> emitJump(instruction.nextPc, instruction.jumpTargets.getFirst());
      case Op.MOVE_JUMP -> {
        locals.emitMove(getC(word), getB(word));
        emitJump(instruction.nextPc, instruction.jumpTargets.getFirst());
      }
      case Op.JUMP_TABLE -> translateJumpTable(instruction);
      case Op.CALL -> translateCall(instruction);
      case Op.CALL_INDIRECT -> translateIndirectCall(instruction);
      case Op.RETURN -> translateReturn(instruction);
      case Op.UNREACHABLE -> code.goto_(exits.getLabel(instruction.pc));
      default -> {
        if (instruction.op >= Op.CALL_HOST) {
          delegateToInterpreter(instruction);
        } else if (Op.isJump(instruction.op)) {
          code.ifThen(
              numeric.emitComparison(instruction.op - Op.JUMP_EQ, word),
              _ -> emitJump(instruction.nextPc, instruction.jumpTargets.getFirst()));
        } else if (Op.getAccessBytes(instruction.op) > 0) {
          memory.translate(instruction);
        } else {
          numeric.translate(instruction);
        }
      }
    }
  }

  private CodeBuilder emitGlobalLocation(long word) {
    code.aload(CALL).getfield(TranslatedCall.TYPE, "globals", CD_long.arrayType());
    return code.loadConstant(Instruction.getImmediate(word));
  }

  private Label getLabel(int pc) {
    Label label = labelsByPc.get(pc);
    return label == null ? exits.getLabel(pc) : label;
  }

  private void emitFallThrough(int pc) {
    if (!labelsByPc.containsKey(pc)) {
      code.goto_(exits.getLabel(pc));
    }
  }

  /** {@code nextPc} follows the last word that has been paid for. */
  private void emitJump(int nextPc, int target) {
    locals.emitHorizonChange(target - nextPc);
    if (target < nextPc) {
      exits.emitHorizonCheck(target);
    }
    code.goto_(getLabel(target));
  }

  private void translateJumpTable(DecodedInstruction instruction) {
    Map<Integer, Label> labelsByTarget = new LinkedHashMap<>();
    List<SwitchCase> cases = new ArrayList<>();
    for (int target : instruction.jumpTargets) {
      cases.add(
          SwitchCase.of(
              cases.size(), labelsByTarget.computeIfAbsent(target, _ -> code.newLabel())));
    }
    locals.emitLoad(getB(instruction.word), INT).tableswitch(cases.getLast().target(), cases);
    labelsByTarget.forEach(
        (target, label) -> {
          code.labelBinding(label);
          emitJump(instruction.pc + 2, target); // The table and one of its jumps cost a word each.
        });
  }

  private void translateCall(DecodedInstruction instruction) {
    int callee = (int) function.code[instruction.pc + 1];
    if (!isTranslated.test(callee)) {
      code.goto_(exits.getLabel(instruction.pc));
      return;
    }
    emitCallContext(instruction);
    instruction.inputs.forEach(argument -> locals.emitLoad(argument, LONG));
    ModuleTranslator.getFunctionMethod(callee, instruction.inputs.size()).emitCall(code);
    emitCallResult(instruction);
  }

  private void translateIndirectCall(DecodedInstruction instruction) {
    code.aload(CALL).loadConstant(function.code[instruction.pc + 1]);
    FIND_CALLEE.emitCall(locals.emitLoad(getC(instruction.word), INT));
    code.dup().istore(calleeSlot).iflt(exits.getLabel(instruction.pc));
    for (int index = 0; index < getD(instruction.word); index++) {
      emitRegisterCopy(FIRST_LOCAL + index, instruction.inputs.get(index));
    }
    ModuleTranslator.DISPATCH_METHOD.emitCall(emitCallContext(instruction).iload(calleeSlot));
    emitCallResult(instruction);
  }

  /** Pushes the parameters that all translated methods start with. */
  private CodeBuilder emitCallContext(DecodedInstruction call) {
    code.aload(CALL).iload(HORIZON);
    code.loadConstant(call.pc + 1 + Machine.getCallWords(getD(call.word))).isub();
    return code.iload(STACK_BUDGET);
  }

  private void emitCallResult(DecodedInstruction call) {
    locals.emitStore(getA(call.word), LONG);
    code.aload(CALL).getfield(TranslatedCall.TYPE, "remainingWords", CD_int);
    code.loadConstant(call.nextPc).iadd().istore(HORIZON);
    exits.emitHorizonCheck(call.nextPc);
  }

  private void translateReturn(DecodedInstruction instruction) {
    List<Integer> results = instruction.inputs;
    if (results.size() > 1) {
      code.goto_(exits.getLabel(instruction.pc));
      return;
    }
    code.aload(CALL).iload(HORIZON).loadConstant(instruction.nextPc).isub();
    code.putfield(TranslatedCall.TYPE, "remainingWords", CD_int);
    locals.emitLoad(results.isEmpty() ? Instruction.ZERO : results.getFirst(), LONG).lreturn();
  }

  private void delegateToInterpreter(DecodedInstruction instruction) {
    instruction.inputs.forEach(register -> emitRegisterCopy(register, register));
    INTERPRET
        .emitCall(code.aload(CALL).iload(HORIZON).loadConstant(instruction.pc))
        .istore(HORIZON);
    for (int register : instruction.outputs) {
      ModuleTranslator.GET_REGISTER.emitCall(code.aload(CALL).loadConstant(register));
      locals.emitStore(register, LONG);
    }
    exits.emitHorizonCheck(instruction.nextPc);
  }

  private void emitRegisterCopy(int machineRegister, int source) {
    code.aload(CALL).loadConstant(machineRegister);
    SET_REGISTER.emitCall(locals.emitLoad(source, LONG));
  }
}
