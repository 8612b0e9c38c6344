package dev.pawl.sandbox;

import static dev.pawl.sandbox.MethodLocals.CALL;
import static dev.pawl.sandbox.MethodLocals.HORIZON;
import static dev.pawl.sandbox.MethodLocals.STACK_BUDGET;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.pawl.sandbox.CodeSelector.Selection;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Translates the register code that a profile has seen to a hidden class, with one static method
 * for each function. The JVM verifies the class, and unloads it with its {@link Translation}.
 */
final class ModuleTranslator {
  static final String CLASS_NAME = "dev.pawl.sandbox.GeneratedGuest";

  private static final ClassDesc TYPE = ClassDesc.of(CLASS_NAME);
  private static final ClassDesc SUPERCLASS = ClassDesc.of(Translation.Dispatcher.class.getName());

  static final JavaMethod GET_REGISTER = JavaMethod.find(TranslatedCall.class, "getRegister");

  /** The static form of {@link Translation.Dispatcher#invoke}. */
  static final JavaMethod DISPATCH_METHOD = describeMethod("dispatch", List.of(CD_int));

  private ModuleTranslator() {}

  /** {@code sampleCounts} has, for each word of the code, the number of samples that ran it. */
  static Translation translate(CompiledModule module, int[] sampleCounts) {
    List<Selection> selections = CodeSelector.selectCode(module, sampleCounts);
    int[] methodIndexes = new int[module.functionTypeIds().length];
    Arrays.fill(methodIndexes, ModuleDefinition.ABSENT);
    for (int index = 0; index < selections.size(); index++) {
      methodIndexes[selections.get(index).function().index] = index;
    }
    List<Translation.Exit> exits = new ArrayList<>();
    byte[] classBytes =
        ClassFile.of().build(TYPE, builder -> buildClass(builder, selections, exits));
    // Between two checks, a path crosses at most one function and one callee that makes no calls.
    int maxUncheckedWords =
        2 * selections.stream().mapToInt(Selection::getMaxWords).max().orElse(0);
    return new Translation(
        instantiate(classBytes), methodIndexes, List.copyOf(exits), maxUncheckedWords);
  }

  /** Returns the bytes of bytecode that {@code instructions} take if all callees are translated. */
  static int measureMethod(DecodedFunction function, List<DecodedInstruction> instructions) {
    ClassFile format = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
    byte[] classBytes;
    try {
      classBytes =
          format.build(
              TYPE,
              builder ->
                  addFunction(builder, function, instructions, _ -> true, new ArrayList<>()));
    } catch (IllegalArgumentException e) { // The method exceeds the JVM's limit.
      return Integer.MAX_VALUE;
    }
    MethodModel method = format.parse(classBytes).methods().getFirst();
    return method.findAttribute(Attributes.code()).orElseThrow().codeLength();
  }

  static JavaMethod getFunctionMethod(int functionIndex, int parameterCount) {
    return describeMethod("function" + functionIndex, Collections.nCopies(parameterCount, CD_long));
  }

  private static JavaMethod describeMethod(String name, List<ClassDesc> lastParameters) {
    List<ClassDesc> parameters = new ArrayList<>(List.of(TranslatedCall.TYPE, CD_int, CD_int));
    parameters.addAll(lastParameters);
    return new JavaMethod(Opcode.INVOKESTATIC, TYPE, name, MethodTypeDesc.of(CD_long, parameters));
  }

  private static void buildClass(
      ClassBuilder builder, List<Selection> selections, List<Translation.Exit> exits) {
    builder.withSuperclass(SUPERCLASS);
    builder.withMethodBody(
        INIT_NAME,
        MTD_void,
        0,
        code -> code.aload(0).invokespecial(SUPERCLASS, INIT_NAME, MTD_void).return_());
    builder.withMethodBody(
        "invoke",
        DISPATCH_METHOD.type(),
        0,
        code -> DISPATCH_METHOD.emitCall(code.aload(1).iload(2).iload(3).iload(4)).lreturn());
    addMethod(builder, DISPATCH_METHOD, code -> emitDispatch(code, selections));
    Set<Integer> functionIndexes =
        selections.stream()
            .map(selection -> selection.function().index)
            .collect(Collectors.toSet());
    for (Selection selection : selections) {
      addFunction(
          builder,
          selection.function(),
          selection.instructions(),
          functionIndexes::contains,
          exits);
    }
  }

  private static void addFunction(
      ClassBuilder builder,
      DecodedFunction function,
      List<DecodedInstruction> instructions,
      IntPredicate isTranslated,
      List<Translation.Exit> exits) {
    addMethod(
        builder,
        getFunctionMethod(function.index, function.getParameterCount()),
        code ->
            new FunctionTranslator(code, function, isTranslated).translate(instructions, exits));
  }

  private static void addMethod(
      ClassBuilder builder, JavaMethod method, Consumer<CodeBuilder> body) {
    builder.withMethodBody(method.name(), method.type(), ClassFile.ACC_STATIC, body);
  }

  private static void emitDispatch(CodeBuilder code, List<Selection> selections) {
    List<SwitchCase> cases =
        IntStream.rangeClosed(0, selections.size())
            .mapToObj(index -> SwitchCase.of(index, code.newLabel()))
            .toList();
    Label invalidIndex = cases.getLast().target();
    code.iload(STACK_BUDGET + 1).tableswitch(invalidIndex, cases);
    for (int index = 0; index < selections.size(); index++) {
      DecodedFunction function = selections.get(index).function();
      code.labelBinding(cases.get(index).target()).aload(CALL).iload(HORIZON).iload(STACK_BUDGET);
      for (int parameter = 0; parameter < function.getParameterCount(); parameter++) {
        GET_REGISTER.emitCall(code.aload(CALL).loadConstant(Instruction.FIRST_LOCAL + parameter));
      }
      getFunctionMethod(function.index, function.getParameterCount()).emitCall(code).lreturn();
    }
    code.labelBinding(invalidIndex).aconst_null().athrow();
  }

  private static Translation.Dispatcher instantiate(byte[] classBytes) {
    try {
      return MethodHandles.lookup()
          .defineHiddenClass(classBytes, /* initialize= */ true)
          .lookupClass()
          .asSubclass(Translation.Dispatcher.class)
          .getDeclaredConstructor()
          .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot instantiate " + CLASS_NAME, e);
    }
  }
}
