/* Reads numbers and times from a flat JSON object that ends with a zero byte. */
#ifndef JSON_ROW_H
#define JSON_ROW_H

#include <stdbool.h>
#include <stdint.h>

static bool is_digit(char character) { return character >= '0' && character <= '9'; }

static const char *skip_spaces(const char *cursor) {
  while (*cursor > 0 && *cursor <= ' ') cursor++;
  return cursor;
}

/* Returns the start of the value of the member `quoted_name` in `row`, or null. */
static const char *find_value(const char *row, const char *quoted_name) {
  for (; *row; row++) {
    int length = 0;
    while (quoted_name[length] && row[length] == quoted_name[length]) length++;
    if (quoted_name[length]) continue;
    const char *separator = skip_spaces(row + length);
    if (*separator == ':') return skip_spaces(separator + 1);
  }
  return 0;
}

/* Parses a value that is a decimal number, quoted or not. Returns false for any other, or null. */
static bool parse_number(const char *cursor, double *number) {
  if (!cursor) return false;
  bool is_quoted = *cursor == '"';
  if (is_quoted) cursor = skip_spaces(cursor + 1);
  double sign = *cursor == '-' ? -1 : 1;
  if (*cursor == '-') cursor++;
  if (!is_digit(*cursor)) return false;
  double value = 0;
  for (; is_digit(*cursor); cursor++) value = value * 10 + (*cursor - '0');
  if (*cursor == '.') {
    for (double unit = 0.1; is_digit(*++cursor); unit /= 10) value += unit * (*cursor - '0');
  }
  if (*cursor == 'e' || *cursor == 'E') {
    double base = *++cursor == '-' ? 0.1 : 10;
    if (*cursor == '-' || *cursor == '+') cursor++;
    if (!is_digit(*cursor)) return false;
    int exponent = 0;
    while (is_digit(*cursor) && exponent < 100) exponent = exponent * 10 + (*cursor++ - '0');
    while (exponent-- > 0) value *= base;
  }
  *number = sign * value;
  cursor = skip_spaces(cursor);
  return is_quoted ? *cursor == '"' : *cursor == ',' || *cursor == '}';
}

static int parse_two_digits(const char *cursor) { return (cursor[0] - '0') * 10 + (cursor[1] - '0'); }

/* Returns whether the text starts with `pattern`, in which 0 is any digit, and T is T, t or a space. */
static bool matches_pattern(const char *cursor, const char *pattern) {
  for (; *pattern; cursor++, pattern++) {
    bool is_separator = *pattern == 'T' && (*cursor == 't' || *cursor == ' ');
    if (*pattern == '0' ? !is_digit(*cursor) : *cursor != *pattern && !is_separator) return false;
  }
  return true;
}

/* Counts years from March, so that a leap day is the last day of its year. */
static int32_t get_days_since_epoch(int year, int month, int day) {
  if (month <= 2) year--;
  int day_of_year = (153 * ((month + 9) % 12) + 2) / 5 + day - 1;
  return year * 365 + year / 4 - year / 100 + year / 400 + day_of_year - 719468;
}

static bool is_valid_date(int year, int month, int day) {
  return month >= 1 && month <= 12 && day >= 1 &&
         get_days_since_epoch(year, month, day) < get_days_since_epoch(year + month / 12, month % 12 + 1, 1);
}

/* Parses the rest of a string, which must be empty, Z, or a sign and HH, HHMM or HH:MM. */
static bool parse_utc_offset(const char *cursor, int *offset_minutes) {
  *offset_minutes = 0;
  if (*cursor == 'Z' || *cursor == 'z') return cursor[1] == '"';
  if (*cursor != '+' && *cursor != '-') return *cursor == '"';
  int sign = *cursor++ == '-' ? -1 : 1;
  int minutes = 0;
  if (matches_pattern(cursor, "00:00\"")) {
    minutes = parse_two_digits(cursor + 3);
  } else if (matches_pattern(cursor, "0000\"")) {
    minutes = parse_two_digits(cursor + 2);
  } else if (!matches_pattern(cursor, "00\"")) {
    return false;
  }
  *offset_minutes = sign * (parse_two_digits(cursor) * 60 + minutes);
  return minutes < 60 && sign * *offset_minutes <= 18 * 60;
}

/* Parses an ISO 8601 time, or Unix seconds or milliseconds. Returns false for any other, or null. */
static bool parse_time(const char *cursor, double *seconds) {
  if (parse_number(cursor, seconds)) {
    if (*seconds > 1e11) *seconds /= 1000;
    return __builtin_fabs(*seconds) <= 1e11;
  }
  if (!cursor || !matches_pattern(cursor, "\"0000-00-00T00:00:00")) return false;
  int year = parse_two_digits(cursor + 1) * 100 + parse_two_digits(cursor + 3);
  int month = parse_two_digits(cursor + 6), day = parse_two_digits(cursor + 9);
  int hour = parse_two_digits(cursor + 12), minute = parse_two_digits(cursor + 15);
  double second = parse_two_digits(cursor + 18);
  if (!is_valid_date(year, month, day) || hour > 23 || minute > 59 || second > 59) return false;
  cursor += 20;
  if (matches_pattern(cursor, ".0")) {
    for (double unit = 0.1; is_digit(*++cursor); unit /= 10) second += unit * (*cursor - '0');
  }
  int offset_minutes;
  if (!parse_utc_offset(cursor, &offset_minutes)) return false;
  *seconds = get_days_since_epoch(year, month, day) * 86400.0 + (hour * 60 + minute - offset_minutes) * 60 + second;
  return true;
}

#endif
