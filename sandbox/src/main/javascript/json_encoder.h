/*
 * Encodes plain data with a fraction of the fuel of JSON.stringify, to the same text. It runs no code of
 * the script, so it can give up on anything else, such as a getter, a toJSON, or what json_checks.h
 * refuses. Include quickjs.c first.
 */
#ifndef JSON_ENCODER_H
#define JSON_ENCODER_H

#include "json_decoder.h"

/* The slack holds one number, and the punctuation of every open array and object. */
enum { MAX_ENCODED_SIZE = 64 << 10, ENCODER_SLACK_SIZE = 256 };

static char encoded_text[MAX_ENCODED_SIZE + ENCODER_SLACK_SIZE];

/* These functions write at `cursor`, and return the next cursor, or null if they give up. */
static char *encode_value(JSContext *js, char *cursor, JSValueConst value, int depth);

static inline bool has_capacity(const char *cursor, size_t size) {
  return cursor - encoded_text + size <= MAX_ENCODED_SIZE;
}

static inline char *append_text(char *cursor, const char *text, size_t size) {
  return (char *)memcpy(cursor, text, size) + size;
}

static no_inline char *encode_unusual_string(JSContext *js, char *cursor, JSValueConst value) {
  JSValue quoted = JS_ToQuotedString(js, value);
  size_t size;
  const char *text = JS_IsException(quoted) ? NULL : JS_ToCStringLen(js, &size, quoted);
  cursor = text != NULL && has_capacity(cursor, size) ? append_text(cursor, text, size) : NULL;
  JS_FreeCString(js, text);
  JS_FreeValue(js, quoted);
  return cursor;
}

static char *encode_string(JSContext *js, char *cursor, JSString *string) {
  if (!has_capacity(cursor, string->len)) return NULL;
  if (!string->is_wide_char) {
    size_t size = 0;
    while (size < string->len && IS_PLAIN_CHARACTER[string->u.str8[size]]) size++;
    if (size == string->len) {
      *cursor = '"';
      cursor = append_text(cursor + 1, (char *)string->u.str8, size);
      *cursor = '"';
      return cursor + 1;
    }
  }
  return encode_unusual_string(js, cursor, JS_MKPTR(JS_TAG_STRING, string));
}

static no_inline char *encode_double(char *cursor, double value) {
  if (!isfinite(value)) return NULL;
  /* No two decimals of up to 15 digits give the same double, so one that gives `value` is the shortest. */
  double magnitude = fabs(value);
  if (magnitude < 1e15 && magnitude == (int64_t)magnitude) return cursor + i64toa(cursor, (int64_t)value);
  int64_t millionths = magnitude < 1e9 ? (int64_t)(magnitude * 1e6 + 0.5) : 0;
  if (millionths / 1e6 != magnitude) {
    JSDTOATempMem memory;
    return cursor + js_dtoa(cursor, value, 10, 0, JS_DTOA_FORMAT_FREE, &memory);
  }
  if (value < 0) *cursor++ = '-';
  cursor += u32toa(cursor, millionths / 1000000);
  /* The point replaces a leading 1, which keeps the fraction's leading zeros. */
  char *end = cursor + u32toa(cursor, 1000000 + millionths % 1000000);
  *cursor = '.';
  while (end[-1] == '0') end--;
  return end;
}

static no_inline char *encode_array(JSContext *js, char *cursor, JSObject *array, int depth) {
  if (array->shape->prop_count > 1) return NULL;
  JSValue length = array->prop[0].u.value;
  if (!array->fast_array || JS_VALUE_GET_TAG(length) != JS_TAG_INT || JS_VALUE_GET_INT(length) != array->u.array.count) {
    return NULL;
  }
  *cursor++ = '[';
  for (uint32_t index = 0; index < array->u.array.count; index++) {
    if (index > 0) *cursor++ = ',';
    if ((cursor = encode_value(js, cursor, array->u.array.u.values[index], depth)) == NULL) return NULL;
  }
  *cursor = ']';
  return cursor + 1;
}

static no_inline char *encode_object(JSContext *js, char *cursor, JSObject *object, int depth) {
  *cursor++ = '{';
  const char *first_member = cursor;
  for (int index = 0; index < object->shape->prop_count; index++) {
    const JSShapeProperty *property = &object->shape->prop[index];
    if (property->atom == JS_ATOM_NULL || !(property->flags & JS_PROP_ENUMERABLE)) continue;
    /* Names that are array indexes come first, in numeric order. */
    uint32_t array_index;
    if ((property->flags & JS_PROP_TMASK) || JS_AtomIsArrayIndex(js, &array_index, property->atom)) return NULL;
    JSString *name = js->rt->atom_array[property->atom];
    JSValue value = object->prop[index].u.value;
    if (JS_IsUndefined(value)) continue;
    if (name->atom_type != JS_ATOM_TYPE_STRING) return NULL;
    if (cursor != first_member) *cursor++ = ',';
    if ((cursor = encode_string(js, cursor, name)) == NULL) return NULL;
    *cursor++ = ':';
    if ((cursor = encode_value(js, cursor, value, depth)) == NULL) return NULL;
  }
  *cursor = '}';
  return cursor + 1;
}

/* Returns whether `object` and its prototypes are ordinary objects or arrays with no toJSON. */
static bool is_plain_object(JSObject *object) {
  for (; object != NULL; object = object->shape->proto) {
    bool is_ordinary = object->class_id == JS_CLASS_OBJECT || object->class_id == JS_CLASS_ARRAY;
    if (!is_ordinary || find_own_property1(object, JS_ATOM_toJSON) != NULL) return false;
  }
  return true;
}

static char *encode_value(JSContext *js, char *cursor, JSValueConst value, int depth) {
  if (!has_capacity(cursor, 0)) return NULL;
  switch (JS_VALUE_GET_NORM_TAG(value)) {
    case JS_TAG_INT: return cursor + i32toa(cursor, JS_VALUE_GET_INT(value));
    case JS_TAG_FLOAT64: return encode_double(cursor, JS_VALUE_GET_FLOAT64(value));
    case JS_TAG_NULL: return append_text(cursor, "null", 4);
    case JS_TAG_BOOL: return JS_VALUE_GET_BOOL(value) ? append_text(cursor, "true", 4) : append_text(cursor, "false", 5);
    case JS_TAG_STRING: return encode_string(js, cursor, JS_VALUE_GET_STRING(value));
    case JS_TAG_STRING_ROPE: return encode_unusual_string(js, cursor, value);
    case JS_TAG_OBJECT: {
      JSObject *object = JS_VALUE_GET_OBJ(value);
      if (depth == MAX_JSON_DEPTH || !is_plain_object(object)) return NULL;
      return (object->class_id == JS_CLASS_ARRAY ? encode_array : encode_object)(js, cursor, object, depth + 1);
    }
    default: return NULL;
  }
}

/* Returns the JSON of `value`, which the next call overwrites, or null if it is not plain data or is too large. */
static const char *encode_plain_json(JSContext *js, JSValueConst value, size_t *size) {
  char *end = encode_value(js, encoded_text, value, 0);
  if (end == NULL) return NULL;
  *size = end - encoded_text;
  return encoded_text;
}

#endif
