package dev.pawl.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A method that translated code calls. */
record JavaMethod(Opcode opcode, ClassDesc owner, String name, MethodTypeDesc type) {
  static JavaMethod find(Class<?> owner, String name) {
    return find(owner, name, null);
  }

  /** {@code firstParameterType} selects among overloads. */
  static JavaMethod find(Class<?> owner, String name, @Nullable Class<?> firstParameterType) {
    List<Method> matches =
        Arrays.stream(owner.getDeclaredMethods())
            .filter(method -> method.getName().equals(name))
            .filter(
                method ->
                    firstParameterType == null
                        || method.getParameterTypes()[0] == firstParameterType)
            .toList();
    if (matches.size() != 1) {
      throw new IllegalArgumentException("expected one method " + name + ", but found " + matches);
    }
    Method method = matches.getFirst();
    return new JavaMethod(
        Modifier.isStatic(method.getModifiers()) ? Opcode.INVOKESTATIC : Opcode.INVOKEVIRTUAL,
        ClassDesc.of(owner.getName()),
        name,
        MethodType.methodType(method.getReturnType(), method.getParameterTypes())
            .describeConstable()
            .orElseThrow());
  }

  CodeBuilder emitCall(CodeBuilder code) {
    return code.invoke(opcode, owner, name, type, /* isInterface= */ false);
  }
}
