package dev.pawl.testing;

import java.lang.reflect.Method;
import java.util.Objects;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Inverts the result of the body of a test that has {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    Method method = invocationContext.getExecutable();
    ExpectedFailure expected = Objects.requireNonNull(method.getAnnotation(ExpectedFailure.class));
    try {
      invocation.proceed();
    } catch (AssertionError error) {
      if (!String.valueOf(error.getMessage()).contains(expected.message())) {
        throw error;
      }
      System.out.printf(
          "EXPECTED FAILURE of %s, for bug %s: %s%n",
          method.getName(), expected.value(), error.getMessage());
      return;
    }
    if (expected.dependsOnTiming()) {
      System.out.printf("%s did not show bug %s in this run%n", method.getName(), expected.value());
      return;
    }
    throw new AssertionError(
        "%s passed; if bug %s is fixed, remove @ExpectedFailure"
            .formatted(method.getName(), expected.value()));
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    interceptTestMethod(invocation, invocationContext, extensionContext);
  }
}
