package dev.pawl.server.query;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelIssue;
import dev.cel.common.CelOptions;
import dev.cel.common.CelValidationException;
import dev.cel.common.types.SimpleType;
import dev.cel.compiler.CelCompiler;
import dev.cel.compiler.CelCompilerFactory;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.CelRuntimeBuilder;
import dev.cel.runtime.CelRuntimeFactory;
import dev.cel.runtime.CelVariableResolver;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A compiled {@code where} expression. Loading this class takes most of a second. */
final class CelFilter {
  private static final String KEY_VARIABLE = "key";
  private static final String STATE_VARIABLE = "state";
  private static final int MAX_NESTING_DEPTH = 32;

  private static final CelCompiler COMPILER;
  private static final CelRuntime RUNTIME;

  static {
    CelOptions options =
        CelOptions.current()
            .enableHeterogeneousNumericComparisons(true)
            .enablePrattParser(true)
            .maxParseRecursionDepth(MAX_NESTING_DEPTH)
            .build();
    COMPILER =
        CelCompilerFactory.standardCelCompilerBuilder()
            .setOptions(options)
            .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
            .addVar(KEY_VARIABLE, SimpleType.STRING)
            .addVar(STATE_VARIABLE, SimpleType.DYN)
            .build();
    CelRuntimeBuilder runtime = CelRuntimeFactory.plannerRuntimeBuilder().setOptions(options);
    CelOperators.addTo(runtime);
    RUNTIME = runtime.build();
  }

  private final CelRuntime.Program program;
  private final CostMeter meter;

  /** Throws {@link ErrorCode#INVALID_ARGUMENT} unless {@code expression} is supported. */
  CelFilter(String expression) {
    try {
      CelAbstractSyntaxTree parsed = COMPILER.parse(expression).getAst();
      // It comes before the type check, whose time is exponential for some that it refuses.
      meter = new CostMeter(parsed.getExpr());
      // The checker takes state.list[0] < 4 for a comparison of ints, so only its names are used.
      for (CelIssue issue : COMPILER.check(parsed).getErrors()) {
        if (issue.getMessage().startsWith("undeclared reference")) {
          throw createInvalid(describeIssue(issue) + "; the variables are key and state");
        }
      }
      program = RUNTIME.createProgram(parsed);
    } catch (CelValidationException e) {
      throw createInvalid(describeIssue(e.getErrors().getFirst()));
    } catch (CelEvaluationException e) {
      throw createInvalid(String.valueOf(e.getMessage()));
    }
  }

  private static String describeIssue(CelIssue issue) {
    return "column %d: %s"
        .formatted(
            Math.max(0, issue.getSourceLocation().getColumn()) + 1,
            issue.getMessage().replace(" (in container '')", ""));
  }

  static PawlException createInvalid(String reason) {
    return new PawlException(ErrorCode.INVALID_ARGUMENT, "where is invalid: " + reason);
  }

  /**
   * Returns the expression's value, or throws {@link ErrorCode#INVALID_ARGUMENT} past the cost
   * limit.
   */
  Object evaluate(Slice key, @Nullable Object state) throws CelEvaluationException {
    CelVariableResolver variables =
        name ->
            switch (name) {
              case KEY_VARIABLE -> Optional.of(key.decodeText());
              case STATE_VARIABLE -> Optional.ofNullable(state);
              default -> Optional.empty();
            };
    meter.reset();
    try {
      return program.trace(variables, meter);
    } catch (CostMeter.LimitError _) {
      throw createInvalid(
          "it exceeds the cost limit of %d on one state; use fewer or smaller loops"
              .formatted(CostMeter.MAX_COST));
    }
  }

  /** Returns the cost of the last evaluation. */
  long getCost() {
    return meter.getCost();
  }

  boolean readsState() {
    return meter.hasIdentifier(STATE_VARIABLE);
  }
}
