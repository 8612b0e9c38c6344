/* The common cases of strings with 8-bit characters. Include quickjs.c first. */
#ifndef NARROW_STRINGS_H
#define NARROW_STRINGS_H

#include "decimals.h"
#include "objects.h"

enum { MAX_CONCATENATED_SIZE = 512 };

/* Returns whether `text` starts with the first `size` bytes of `prefix`. Reads whole words. */
INLINE bool starts_with(const uint8_t *text, const uint8_t *prefix, uint32_t size) {
  for (; size >= 8; size -= 8, text += 8, prefix += 8) {
    if (get_u64(text) != get_u64(prefix)) return false;
  }
  return ((get_u64(text) ^ get_u64(prefix)) & ((1ull << 8 * size) - 1)) == 0;
}

/* Copies whole words, and at least one. */
INLINE void copy_words(void *target, const uint8_t *source, uint32_t size) {
  uint32_t index = 0;
  do {
    put_u64((uint8_t *)target + index, get_u64(source + index));
  } while ((index += 8) < size);
}

/* Throws and returns null if memory is exhausted. */
INLINE JSString *create_narrow_string(const uint8_t *start, uint32_t size) {
  JSString *string = allocate_block(sizeof(JSString) + (size + 8 & ~7));
  if (string == NULL) return throw_out_of_memory();
  *string = (JSString){.header = {1}, .len = size};
  copy_words(string->u.str8, start, size);
  string->u.str8[size] = 0;
  return string;
}

INLINE JSValue wrap_string(JSString *string) { return string == NULL ? JS_EXCEPTION : JS_MKPTR(JS_TAG_STRING, string); }

INLINE bool is_narrow_string(JSValueConst value) {
  return JS_VALUE_GET_TAG(value) == JS_TAG_STRING && !JS_VALUE_GET_STRING(value)->is_wide_char;
}

static bool are_strings_equal(const JSString *left, const JSString *right) {
  if (left->len != right->len) return false;
  if (left->is_wide_char || right->is_wide_char) return js_string_memcmp(left, 0, right, 0, left->len) == 0;
  return starts_with(left->u.str8, right->u.str8, left->len);
}

/* String.prototype.concat, which template literals call, for a short result from strings and integers. */
static bool try_concatenate(JSValueConst first, int count, JSValueConst *others, JSValue *result) {
  char text[MAX_CONCATENATED_SIZE + NUMBER_BUFFER_SIZE];
  char *cursor = text;
  for (int index = -1; index < count; index++) {
    JSValue part = index < 0 ? first : others[index];
    int free_size = text + MAX_CONCATENATED_SIZE - cursor;
    if (is_narrow_string(part) && (int)JS_VALUE_GET_STRING(part)->len <= free_size) {
      copy_words(cursor, JS_VALUE_GET_STRING(part)->u.str8, JS_VALUE_GET_STRING(part)->len);
      cursor += JS_VALUE_GET_STRING(part)->len;
    } else if (JS_VALUE_GET_TAG(part) == JS_TAG_INT && free_size >= 0) {
      cursor = write_signed_integer(cursor, JS_VALUE_GET_INT(part));
    } else {
      return false;
    }
  }
  *result = wrap_string(create_narrow_string((uint8_t *)text, cursor - text));
  return true;
}

/* Normalization changes no text of Latin-1. */
static bool try_locale_compare(JSValueConst left_value, JSValueConst right_value, JSValue *result) {
  if (!is_narrow_string(left_value) || !is_narrow_string(right_value)) return false;
  const JSString *left = JS_VALUE_GET_STRING(left_value), *right = JS_VALUE_GET_STRING(right_value);
  int index = 0, common_size = min_int(left->len, right->len);
  while (index < common_size && left->u.str8[index] == right->u.str8[index]) index++;
  *result = JS_NewInt32(context, index < common_size ? left->u.str8[index] - right->u.str8[index]
                                                     : (left->len > right->len) - (left->len < right->len));
  return true;
}

static bool try_change_ascii_case(JSValueConst value, bool is_to_lower, JSValue *result) {
  const JSString *source = JS_VALUE_GET_STRING(value);
  if (!is_narrow_string(value) || count_ascii(source->u.str8, source->len) != source->len) return false;
  JSString *string = create_narrow_string(source->u.str8, source->len);
  for (uint32_t index = 0; string != NULL && index < string->len; index++) {
    if ((unsigned)(string->u.str8[index] - (is_to_lower ? 'A' : 'a')) < 26) string->u.str8[index] ^= 'a' - 'A';
  }
  *result = wrap_string(string);
  return true;
}

#endif
