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

/* Returns whether the text has a digit for each 0 of `pattern`, and no digit for the rest. */
static bool matches_pattern(const char *cursor, const char *pattern) {
  for (; *pattern; cursor++, pattern++) {
    if (!*cursor || is_digit(*cursor) != (*pattern == '0')) return false;
  }
  return true;
}

/* Counts years from March, so that a leap day is the last day of its year. */
static int32_t get_days_since_epoch(int year, int month, int day) {
  if (month <= 2) year--;
  int day_of_year = (153 * ((month + 9) % 12) + 2) / 5 + day - 1;
  return year * 365 + year / 4 - year / 100 + year / 400 + day_of_year - 719468;
}

/* Parses an ISO 8601 time, or Unix seconds or milliseconds. Returns false for any other, or null. */
static bool parse_time(const char *cursor, double *seconds) {
  if (parse_number(cursor, seconds)) {
    if (*seconds > 1e11) *seconds /= 1000;
    return __builtin_fabs(*seconds) <= 1e11;
  }
  if (!cursor || !matches_pattern(cursor, "\"0000-00-00T00:00:00")) return false;
  int year = parse_two_digits(cursor + 1) * 100 + parse_two_digits(cursor + 3);
  double days = get_days_since_epoch(year, parse_two_digits(cursor + 6), parse_two_digits(cursor + 9));
  int minutes = parse_two_digits(cursor + 12) * 60 + parse_two_digits(cursor + 15);
  *seconds = days * 86400 + minutes * 60 + parse_two_digits(cursor + 18);
  cursor += 20;
  if (*cursor == '.') {
    for (double unit = 0.1; is_digit(*++cursor); unit /= 10) *seconds += unit * (*cursor - '0');
  }
  if ((*cursor == '+' || *cursor == '-') && matches_pattern(cursor + 1, "00")) {
    const char *offset_minutes = cursor + (cursor[3] == ':' ? 4 : 3);
    int offset_seconds = parse_two_digits(cursor + 1) * 3600;
    if (matches_pattern(offset_minutes, "00")) offset_seconds += parse_two_digits(offset_minutes) * 60;
    *seconds += *cursor == '+' ? -offset_seconds : offset_seconds;
  }
  return true;
}

#endif
