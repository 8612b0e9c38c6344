package dev.pawl.server.query;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.UnsignedLong;
import dev.cel.common.values.CelByteString;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelFunctionOverload;
import dev.cel.runtime.CelRuntimeBuilder;
import dev.cel.runtime.CelStandardFunctions;
import dev.cel.runtime.CelStandardFunctions.StandardFunction;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * CEL's operators for a state's numbers, which are doubles, ints or uints by their size. The
 * library has no arithmetic on different types. Its comparisons of them round integers, order NaN
 * above every number and -0.0 below 0, and it orders strings by UTF-16 unit.
 */
@SuppressWarnings("Immutable") // The operators have no state.
final class CelOperators {
  private static final List<Class<? extends Number>> NUMBER_TYPES =
      List.of(Double.class, Long.class, UnsignedLong.class);

  private CelOperators() {}

  static void addTo(CelRuntimeBuilder runtime) {
    runtime.setStandardFunctions(
        CelStandardFunctions.newBuilder()
            .excludeFunctions(
                StandardFunction.LESS,
                StandardFunction.LESS_EQUALS,
                StandardFunction.GREATER,
                StandardFunction.GREATER_EQUALS,
                StandardFunction.EQUALS,
                StandardFunction.NOT_EQUALS,
                StandardFunction.IN)
            .build());
    addOrdering(runtime, "_<_", order -> order < 0);
    addOrdering(runtime, "_<=_", order -> order <= 0);
    addOrdering(runtime, "_>_", order -> order > 0);
    addOrdering(runtime, "_>=_", order -> order >= 0);
    addFunction(runtime, "_==_", CelOperators::isEqual);
    addFunction(runtime, "_!=_", (left, right) -> !isEqual(left, right));
    addFunction(runtime, "@in", CelOperators::isMember);
    addArithmetic(runtime, "_+_", (left, right) -> left + right, BigInteger::add);
    addArithmetic(runtime, "_-_", (left, right) -> left - right, BigInteger::subtract);
    addArithmetic(runtime, "_*_", (left, right) -> left * right, BigInteger::multiply);
    addArithmetic(runtime, "_/_", (left, right) -> left / right, BigInteger::divide);
  }

  private static void addFunction(
      CelRuntimeBuilder runtime, String name, CelFunctionOverload.Binary<Object, Object> function) {
    runtime.addFunctionBindings(
        CelFunctionBinding.from(name, Object.class, Object.class, function));
  }

  private static void addOrdering(CelRuntimeBuilder runtime, String name, IntPredicate predicate) {
    addFunction(
        runtime,
        name,
        (left, right) -> {
          double order = compareValues(left, right);
          return !Double.isNaN(order) && predicate.test((int) order);
        });
  }

  private static void addArithmetic(
      CelRuntimeBuilder runtime,
      String name,
      DoubleBinaryOperator onDoubles,
      BinaryOperator<BigInteger> onIntegers) {
    List<CelFunctionBinding> overloads = new ArrayList<>();
    for (Class<? extends Number> leftType : NUMBER_TYPES) {
      for (Class<? extends Number> rightType : NUMBER_TYPES) {
        if (leftType != rightType) {
          overloads.add(
              CelFunctionBinding.from(
                  name + leftType.getSimpleName() + rightType.getSimpleName(),
                  leftType,
                  rightType,
                  (left, right) ->
                      left instanceof Double || right instanceof Double
                          ? onDoubles.applyAsDouble(left.doubleValue(), right.doubleValue())
                          : toInteger(onIntegers.apply(toBigInteger(left), toBigInteger(right)))));
        }
      }
    }
    runtime.addFunctionBindings(CelFunctionBinding.fromOverloads(name, overloads));
  }

  /** Returns a value with the sign of {@code left - right}, or NaN if an operand is NaN. */
  private static double compareValues(Object left, Object right) throws CelEvaluationException {
    return switch (left) {
      case Number number when right instanceof Number other -> compareNumbers(number, other);
      case String text when right instanceof String other ->
          Arrays.compare(text.codePoints().toArray(), other.codePoints().toArray());
      case Boolean value when right instanceof Boolean other -> value.compareTo(other);
      case Instant time when right instanceof Instant other -> time.compareTo(other);
      case Duration duration when right instanceof Duration other -> duration.compareTo(other);
      case CelByteString bytes when right instanceof CelByteString other ->
          CelByteString.unsignedLexicographicalComparator().compare(bytes, other);
      default ->
          throw new CelEvaluationException(
              "the operands of < <= > >= must be two numbers, strings, bytes, bools, timestamps or durations");
    };
  }

  private static double compareNumbers(Number left, Number right) {
    double leftValue = left.doubleValue();
    double rightValue = right.doubleValue();
    // Rounding keeps the order of different results, and is exact outside the range of large ints.
    if (leftValue != rightValue) {
      return Math.signum(leftValue - rightValue);
    }
    double magnitude = Math.abs(leftValue);
    return magnitude < 0x1p53 || magnitude > 0x1p64
        ? 0
        : toBigInteger(left).compareTo(toBigInteger(right));
  }

  private static boolean isEqual(Object left, Object right) {
    return switch (left) {
      case Number number when right instanceof Number other -> compareNumbers(number, other) == 0;
      case List<?> list when right instanceof List<?> other ->
          list.size() == other.size()
              && IntStream.range(0, list.size()).allMatch(i -> isEqual(list.get(i), other.get(i)));
      case Map<?, ?> map when right instanceof Map<?, ?> other ->
          map.keySet().equals(other.keySet())
              && map.entrySet().stream()
                  .allMatch(
                      entry ->
                          isEqual(entry.getValue(), requireNonNull(other.get(entry.getKey()))));
      default -> left.equals(right);
    };
  }

  private static boolean isMember(Object value, Object container) throws CelEvaluationException {
    return switch (container) {
      case List<?> list -> list.stream().anyMatch(element -> isEqual(value, element));
      case Map<?, ?> map -> map.containsKey(value);
      default ->
          throw new CelEvaluationException("the right operand of in must be a list or a map");
    };
  }

  private static BigInteger toBigInteger(Number number) {
    return switch (number) {
      case UnsignedLong value -> value.bigIntegerValue();
      case Double value -> new BigDecimal(value).toBigInteger();
      default -> BigInteger.valueOf(number.longValue());
    };
  }

  /** Returns an int if {@code value} fits one, and otherwise a uint. Throws if it fits neither. */
  private static Object toInteger(BigInteger value) {
    return value.bitLength() < Long.SIZE ? (Object) value.longValue() : UnsignedLong.valueOf(value);
  }
}
