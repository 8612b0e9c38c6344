package dev.pawl.sandbox;

import dev.pawl.sandbox.code.ValueType;
import java.util.Arrays;
import java.util.SplittableRandom;

/** The bits of the values at which instructions overflow, round, trap or change sign. */
final class EdgeValues {
  private static final long[] I32_VALUES = {
    0,
    1,
    2,
    4,
    7,
    31,
    32,
    33,
    63,
    0x80,
    0xff,
    0x8000,
    0xfff8,
    0xffff,
    -1,
    -2,
    -32,
    0x1234_5678,
    0x7fc0_0001,
    0x8765_4321,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE
  };

  private static final long[] I64_VALUES = {
    0,
    1,
    2,
    31,
    32,
    63,
    64,
    0x80,
    0x8000,
    -1,
    -2,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    0x8000_0000L,
    0xffff_ffffL,
    1L << 32,
    0x7_0000_0000L,
    0xffff_ffff_0000_0000L,
    (1L << 53) + 1,
    0x1234_5678_9abc_def0L,
    0x8000_0080_0000_0001L,
    0x7ff0_0000_0000_0001L,
    Long.MAX_VALUE,
    Long.MIN_VALUE
  };

  private static final double[] FLOAT_VALUES = {
    0,
    -0.0,
    0.1,
    0.5,
    -0.5,
    1,
    -1,
    1.5,
    2.5,
    -3.75,
    1e10,
    0x1p31,
    -0x1p31,
    -0x1p31 - 1,
    0x1p32 - 1,
    0x1p32,
    0x1p63,
    -0x1p63,
    0x1p64,
    Float.MIN_VALUE,
    Float.MAX_VALUE,
    Double.MIN_VALUE,
    Double.MAX_VALUE,
    Double.POSITIVE_INFINITY,
    Double.NEGATIVE_INFINITY,
    Double.NaN
  };

  private static final long[] F32_VALUES =
      append(
          Arrays.stream(FLOAT_VALUES)
              .mapToLong(value -> Float.floatToIntBits((float) value))
              .toArray(),
          0xffa0_0001);

  private static final long[] F64_VALUES =
      append(
          Arrays.stream(FLOAT_VALUES).mapToLong(Double::doubleToLongBits).toArray(),
          0xfff4_0000_0000_0001L);

  private EdgeValues() {}

  /** Returns a value's bits. Those of an i32 or f32 are sign-extended. */
  static long pick(ValueType type, SplittableRandom random) {
    long[] values =
        switch (type) {
          case I32 -> I32_VALUES;
          case I64 -> I64_VALUES;
          case F32 -> F32_VALUES;
          default -> F64_VALUES;
        };
    return values[random.nextInt(values.length)];
  }

  private static long[] append(long[] values, long signalingNan) {
    long[] extended = Arrays.copyOf(values, values.length + 1);
    extended[values.length] = signalingNan;
    return extended;
  }
}
