/*
 * Exact conversions between doubles and decimals of ordinary magnitudes. Their powers of five fit in 64 bits, so no
 * approximate table is needed. A writer returns the end of its text, and may overwrite the eight bytes after it.
 */
#ifndef DECIMALS_H
#define DECIMALS_H

#include "hooks.h"

enum { MAX_FRACTION_DIGIT_COUNT = 22, NUMBER_BUFFER_SIZE = 48 };

#define HIDDEN_BIT (1ull << 52)
#define EACH_BYTE 0x0101010101010101ull
#define ZERO_DIGITS (EACH_BYTE * '0')

static const double POWERS_OF_TEN[] = {1,    1e1,  1e2,  1e3,  1e4,  1e5,  1e6,  1e7,  1e8,  1e9,  1e10, 1e11,
                                       1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19, 1e20, 1e21, 1e22};

/* A positive normal double is its significand times 2 to its exponent. */
INLINE uint64_t get_significand(double value) { return float64_as_uint64(value) % HIDDEN_BIT + HIDDEN_BIT; }

INLINE int get_exponent(double value) { return (int)(float64_as_uint64(value) >> 52) - 1075; }

/* 10^n is exact, and the odd part of its significand is 5^n. */
INLINE uint64_t get_power_of_five(int exponent) {
  uint64_t significand = get_significand(POWERS_OF_TEN[exponent]);
  return significand >> __builtin_ctzll(significand);
}

/*
 * Returns the double nearest to digits / 10^fraction_count, or NaN to give up. Dividing doubles gives an estimate that
 * is off by less than two units in the last place, and its exact error tells how to correct it.
 */
static double round_decimal(int64_t digits, int fraction_count) {
  double estimate = digits / POWERS_OF_TEN[fraction_count];
  uint64_t bits = float64_as_uint64(estimate);
  int shift = 1 - get_exponent(estimate) - fraction_count;
  /* The unit changes at a power of two. */
  if (shift < 0 || bits % HIDDEN_BIT < 4 || bits % HIDDEN_BIT > HIDDEN_BIT - 4) return NAN;
  /* The error is small, so its low 64 bits are all of it. */
  int64_t half_unit = get_power_of_five(fraction_count);
  int64_t error = (shift < 64 ? (uint64_t)digits << shift : 0) - 2 * get_significand(estimate) * half_unit;
  for (; error + (int64_t)(bits & 1) > half_unit; error -= 2 * half_unit) bits++;
  for (; error - (int64_t)(bits & 1) < -half_unit; error += 2 * half_unit) bits--;
  return uint64_as_float64(bits);
}

INLINE bool has_eight_digits(uint64_t word) {
  return (((word + EACH_BYTE * (0x7f - '9')) | (word - ZERO_DIGITS)) & EACH_BYTE * 0x80) == 0;
}

/* Merges neighbors: digits into pairs, pairs into fours, and those into one number. */
INLINE uint32_t parse_eight_digits(uint64_t word) {
  uint64_t pairs = (word - ZERO_DIGITS) * (1 + (10 << 8)) >> 8 & 0x00ff00ff00ff00ff;
  uint64_t fours = pairs * (1 + (100 << 16)) >> 16 & 0x0000ffff0000ffff;
  return fours * (1 + (10000ull << 32)) >> 32;
}

/* The inverse, for a value below 10^8, with digits from 0 to 9. The products and shifts divide by 10,000, 100 and 10.
 */
INLINE uint64_t spread_digits(uint32_t value) {
  uint64_t high = (uint64_t)value * 109951163 >> 40;
  uint64_t fours = high | (value - high * 10000) << 32;
  high = fours * 10486 >> 20 & 0x7f0000007f;
  uint64_t pairs = high | (fours - high * 100) << 16;
  high = pairs * 103 >> 10 & 0x000f000f000f000f;
  return high | (pairs - high * 10) << 8;
}

INLINE char *write_small_integer(char *cursor, uint32_t value) {
  uint64_t digits = spread_digits(value);
  int zero_count = __builtin_ctzll(digits | 1ull << 56) / 8;
  put_u64((uint8_t *)cursor, (digits | ZERO_DIGITS) >> 8 * zero_count);
  return cursor + 8 - zero_count;
}

static char *write_integer(char *cursor, uint64_t value) {
  if (value < 100000000) return write_small_integer(cursor, value);
  uint64_t high = value / 100000000;
  cursor = high < 100000000 ? write_small_integer(cursor, high) : write_integer(cursor, high);
  put_u64((uint8_t *)cursor, spread_digits(value - high * 100000000) | ZERO_DIGITS);
  return cursor + 8;
}

INLINE char *write_signed_integer(char *cursor, int32_t value) {
  if (value >= 0) return write_integer(cursor, value);
  *cursor = '-';
  return write_integer(cursor + 1, -(int64_t)value);
}

/* Writes digits / 10^fraction_count with that many digits after the point, which must be at least one. */
static char *write_fixed_point(char *cursor, uint64_t digits, int fraction_count) {
  char text[NUMBER_BUFFER_SIZE];
  int digit_count = write_integer(text, digits) - text;
  for (int remaining_count = max_int(digit_count, fraction_count + 1); remaining_count > 0; remaining_count--) {
    if (remaining_count == fraction_count) *cursor++ = '.';
    *cursor++ = remaining_count > digit_count ? '0' : text[digit_count - remaining_count];
  }
  return cursor;
}

/* Returns left * right / 2^shift, with the lowest bit set if that is inexact. `shift` is from 1 to 63. */
INLINE uint64_t multiply_to_odd(uint64_t left, uint64_t right, int shift) {
  uint64_t middle = (left >> 32) * (uint32_t)right + (uint32_t)left * (right >> 32) +
                    ((uint64_t)(uint32_t)left * (uint32_t)right >> 32);
  uint64_t high = (left >> 32) * (right >> 32) + (middle >> 32);
  uint64_t low = left * right;
  return high << (64 - shift) | low >> shift | (low << (64 - shift) != 0);
}

/* Uses Giulietti's Schubfach method. `value` is from 1e-6 to 1e15, and is neither an integer nor a power of two. */
static char *write_shortest_decimal(char *cursor, double value) {
  /* The decimals from `lower` to `upper` round to `value`. All three count quarters of the last digit. */
  uint64_t significand = 4 * get_significand(value);
  int is_odd = get_significand(value) & 1;
  int fraction_count = -(get_exponent(value) * 1262611 >> 22); /* The factor is log10(2). */
  uint64_t scale = get_power_of_five(fraction_count);
  int shift = -get_exponent(value) - fraction_count;
  uint64_t lower = multiply_to_odd(significand - 2, scale, shift) + is_odd;
  uint64_t exact = multiply_to_odd(significand, scale, shift);
  uint64_t upper = multiply_to_odd(significand + 2, scale, shift) - is_odd;
  uint64_t digits = exact / 4;
  uint64_t shorter = digits - digits % 10;
  if ((lower <= 4 * shorter) != (4 * shorter + 40 <= upper)) {
    digits = lower <= 4 * shorter ? shorter : shorter + 10;
  } else if ((lower <= 4 * digits) != (4 * digits + 4 <= upper)) {
    digits += lower > 4 * digits;
  } else {
    digits += exact % 4 + digits % 2 > 2;
  }
  cursor = write_fixed_point(cursor, digits, fraction_count);
  while (cursor[-1] == '0') cursor--;
  return cursor;
}

static no_inline char *write_uncommon_number(char *cursor, double value) {
  if (value > 1e-6 && value < 1e15 && get_significand(value) != HIDDEN_BIT) {
    return write_shortest_decimal(cursor, value);
  }
  JSDTOATempMem memory;
  return cursor + js_dtoa(cursor, value, 10, 0, JS_DTOA_FORMAT_FREE, &memory);
}

/* Writes what String(value) gives. */
static char *write_number(char *cursor, double value) {
  *cursor = '-';
  cursor += value < 0;
  double magnitude = fabs(value);
  if (!(magnitude < 1e15)) return write_uncommon_number(cursor, magnitude);
  int64_t whole = magnitude;
  if (magnitude == whole) return write_integer(cursor, whole);
  /* No two decimals of up to 15 digits give the same double, so one that gives `value` is the shortest. */
  int64_t millionths = magnitude < 1e8 ? (int64_t)(magnitude * 1e6 + 0.5) : 0;
  if (millionths / 1e6 != magnitude) return write_uncommon_number(cursor, magnitude);
  if (whole < 10) {
    *cursor++ = '0' + whole;
  } else {
    cursor = write_small_integer(cursor, whole);
  }
  /* The point replaces the zero before the six digits. */
  uint64_t digits = spread_digits(millionths - whole * 1000000) >> 8;
  put_u64((uint8_t *)cursor, (digits | ZERO_DIGITS) - ('0' - '.'));
  return cursor + 8 - __builtin_clzll(digits) / 8;
}

/* Writes what value.toFixed(fraction_count) gives, or returns null to give up. */
static char *write_rounded_number(char *cursor, double value, int fraction_count) {
  double magnitude = fabs(value);
  int shift = -get_exponent(magnitude) - fraction_count - 2;
  if (fraction_count > MAX_FRACTION_DIGIT_COUNT || shift < 1 || shift > 63) return NULL;
  if (magnitude * POWERS_OF_TEN[fraction_count] >= 1e18) return NULL;
  uint64_t digits = (multiply_to_odd(get_significand(magnitude), get_power_of_five(fraction_count), shift) + 2) / 4;
  *cursor = '-';
  cursor += value < 0;
  return fraction_count == 0 ? write_integer(cursor, digits) : write_fixed_point(cursor, digits, fraction_count);
}

static bool try_format_number(double value, int fraction_count, int format, JSValue *result) {
  char text[NUMBER_BUFFER_SIZE];
  char *end = format == JS_DTOA_FORMAT_FREE   ? write_number(text, value)
              : format == JS_DTOA_FORMAT_FRAC ? write_rounded_number(text, value, fraction_count)
                                              : NULL;
  if (end != NULL) *result = js_new_string8_len(context, text, end - text);
  return end != NULL;
}

#endif
