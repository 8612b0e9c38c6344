package dev.pawl.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a {@code @Test} or {@code @ParameterizedTest} that asserts the promised behavior, and that
 * an open bug makes fail.
 *
 * <p>The test runs, and passes only if its body throws an {@link AssertionError}. It fails if the
 * body returns, if the body throws anything else, or if a lifecycle method fails. The commit that
 * fixes the bug removes the annotation.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The id of the bug, as in {@code journal/last-round.md}. */
  String value();

  /**
   * A substring that the error's message must contain, so that the failure of another assertion in
   * the body does not count as the bug. By default, any message matches.
   */
  String message() default "";

  /** Whether the bug shows only in some runs, so that a body that returns is only reported. */
  boolean dependsOnTiming() default false;
}
