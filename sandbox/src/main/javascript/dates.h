/* The common cases of Date. Include quickjs.c first. */
#ifndef DATES_H
#define DATES_H

#include "decimals.h"
#include "protocols.h"

/* Returns whether `word` has digits where `pattern` has zeros, and its other characters elsewhere. */
INLINE bool matches_pattern(uint64_t word, const char *pattern, uint64_t digit_mask) {
  return ((word ^ get_u64((const uint8_t *)pattern)) & ~digit_mask) == 0 &&
         has_eight_digits((word & digit_mask) | (ZERO_DIGITS & ~digit_mask));
}

INLINE int parse_digit_pair(const uint8_t *text) { return text[0] * 10 + text[1] - '0' * 11; }

/* Parses YYYY-MM-DDTHH:MM:SSZ, with or without three digits of milliseconds. */
static bool try_parse_date(JSValueConst value, JSValue *result) {
  static const int16_t DAYS_BEFORE_MONTH[] = {0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334};
  if (JS_VALUE_GET_TAG(value) != JS_TAG_STRING) return false;
  const JSString *string = JS_VALUE_GET_STRING(value);
  const uint8_t *text = string->u.str8;
  bool has_millis = string->len == 24;
  if (string->is_wide_char || (string->len != 20 && !has_millis) ||
      !matches_pattern(get_u64(text), "0000-00-", 0x00ffff00ffffffff) ||
      !matches_pattern(get_u64(text + 8), "00T00:00", 0xffff00ffff00ffff) ||
      !(has_millis ? matches_pattern(get_u64(text + 16), ":00.000Z", 0x00ffffff00ffff00)
                   : matches_pattern(get_u64(text + 12), "0:00:00Z", 0x00ffff00ffff00ff))) {
    return false;
  }
  unsigned year = parse_digit_pair(text) * 100 + parse_digit_pair(text + 2);
  unsigned month_index = parse_digit_pair(text + 5) - 1;
  unsigned day_index = parse_digit_pair(text + 8) - 1;
  int hour = parse_digit_pair(text + 11), minute = parse_digit_pair(text + 14), second = parse_digit_pair(text + 17);
  if (year == 0 || month_index > 11 || day_index > 30 || hour > 23 || minute > 59 || second > 59) return false;
  unsigned last_february_year = year - (month_index < 2);
  int leap_day_count = last_february_year / 4 - last_february_year / 100 + last_february_year / 400;
  int64_t days = ((int)year - 1970) * 365 + leap_day_count - 477 + DAYS_BEFORE_MONTH[month_index] + (int)day_index;
  int millis = has_millis ? parse_digit_pair(text + 20) * 10 + text[22] - '0' : 0;
  *result = JS_NewInt64(context, (days * 86400 + hour * 3600 + minute * 60 + second) * 1000 + millis);
  return true;
}

/* `fields` are those of get_date_fields, for a year from 0 to 9999. */
static JSValue format_iso_date(const double *fields) {
  uint64_t date = spread_digits(fields[0] * 10000 + (fields[1] + 1) * 100 + fields[2]);
  uint64_t time = spread_digits(fields[3] * 10000 + fields[4] * 100 + fields[5]) >> 16;
  uint64_t millis = spread_digits(fields[6]) >> 40;
  char text[] = "0000-00-00T00:00:00.000Z";
  for (char *cursor = text; *cursor != 'Z'; cursor++) {
    uint64_t *digits = cursor < text + 10 ? &date : cursor < text + 19 ? &time : &millis;
    if (*cursor != '0') continue;
    *cursor += *digits & 0xf;
    *digits >>= 8;
  }
  return js_new_string8_len(context, text, sizeof(text) - 1);
}

static bool has_builtin_method(JSObject *object, JSAtom name, JSCFunction *function) {
  JSValue *method = find_data_field(object, name);
  return method != NULL && JS_IsCFunction(context, *method, function, 0);
}

/* Gives the primitive value for the hint "number", if `value` is a Date that has the built-in methods. */
static bool try_get_time(JSValueConst value, JSValue *result) {
  if (!has_class(value, JS_CLASS_DATE)) return false;
  JSObject *date = JS_VALUE_GET_OBJ(value);
  JSObject *prototype = date->shape->proto;
  if (date->shape->prop_count != 0 || prototype != get_class_prototype(JS_CLASS_DATE) ||
      !has_builtin_method(prototype, JS_ATOM_Symbol_toPrimitive, js_date_Symbol_toPrimitive) ||
      !has_builtin_method(prototype, JS_ATOM_valueOf, js_date_getTime)) {
    return false;
  }
  *result = date->u.object_data;
  return true;
}

#endif
