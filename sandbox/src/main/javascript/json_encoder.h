/*
 * Encodes plain data with a fraction of the work of JSON.stringify, to the same text. It runs no code of
 * the script, so it can give up on anything else, such as a getter, a toJSON, or what json_checks.h
 * refuses. A state also keeps -0, and its shared objects. Include quickjs.c first.
 *
 * Each encode_ function writes at `cursor`, and returns the next cursor, or null if it gives up.
 */
#ifndef JSON_ENCODER_H
#define JSON_ENCODER_H

#include "json_checks.h"
#include "json_decoder.h"

/* The slack holds one number, and the punctuation of every open array and object. */
enum { MAX_ENCODED_SIZE = 64 << 10, ENCODER_SLACK_SIZE = 256, CHECKED_SHAPE_COUNT = 4 };

/* Holds one text at a time, to encode or to decode, so that a callback touches less memory. */
static char json_buffer[MAX_ENCODED_SIZE + ENCODER_SLACK_SIZE];

/* What this encoding has found to be plain. The members of such an object are enumerable values with plain names. */
static JSShape *checked_array_shape;
static JSShape *checked_object_shapes[CHECKED_SHAPE_COUNT];

static bool is_encoding_state;

static char *encode_container(char *cursor, JSObject *object, int depth);

INLINE bool has_capacity(const char *cursor, size_t size) { return cursor + size <= json_buffer + MAX_ENCODED_SIZE; }

INLINE char *append_text(char *cursor, const char *text, size_t size) {
  return (char *)memcpy(cursor, text, size) + size;
}

static no_inline char *encode_unusual_string(char *cursor, JSValueConst value) {
  JSValue quoted = JS_ToQuotedString(context, value);
  size_t size;
  const char *text = JS_IsException(quoted) ? NULL : JS_ToCStringLen(context, &size, quoted);
  cursor = text != NULL && has_capacity(cursor, size) ? append_text(cursor, text, size) : NULL;
  JS_FreeCString(context, text);
  release_value(quoted);
  return cursor;
}

static no_inline char *encode_string(char *cursor, JSString *string) {
  uint32_t size = string->len;
  if (!has_capacity(cursor, size)) return NULL;
  *cursor = '"';
  for (uint32_t index = 0; !string->is_wide_char; index += 8) {
    uint64_t word = get_u64(string->u.str8 + index);
    put_u64((uint8_t *)cursor + 1 + index, word);
    int count = count_plain_bytes(word);
    if (index + count >= size) {
      cursor[size + 1] = '"';
      return cursor + size + 2;
    }
    if (count < 8) break;
  }
  return encode_unusual_string(cursor, JS_MKPTR(JS_TAG_STRING, string));
}

INLINE char *encode_value(char *cursor, JSValueConst value, int depth) {
  if (!has_capacity(cursor, 0)) return NULL;
  int tag = JS_VALUE_GET_TAG(value);
  if (JS_TAG_IS_FLOAT64(tag)) {
    double number = JS_VALUE_GET_FLOAT64(value);
    if (unlikely(value == __JS_NewFloat64(context, -0.0)) && is_encoding_state) return append_text(cursor, "-0", 2);
    return isfinite(number) ? write_number(cursor, number) : NULL;
  }
  if (tag == JS_TAG_INT) return write_signed_integer(cursor, JS_VALUE_GET_INT(value));
  if (tag == JS_TAG_OBJECT) return encode_container(cursor, JS_VALUE_GET_OBJ(value), depth + 1);
  if (tag == JS_TAG_STRING) return encode_string(cursor, JS_VALUE_GET_STRING(value));
  if (tag == JS_TAG_BOOL) {
    return JS_VALUE_GET_BOOL(value) ? append_text(cursor, "true", 4) : append_text(cursor, "false", 5);
  }
  if (tag == JS_TAG_NULL) return append_text(cursor, "null", 4);
  return tag == JS_TAG_STRING_ROPE ? encode_unusual_string(cursor, value) : NULL;
}

/* Each member is followed by a comma, and this replaces the last. */
INLINE char *close_container(char *cursor, char bracket) {
  cursor -= cursor[-1] == ',';
  *cursor = bracket;
  return cursor + 1;
}

INLINE char *encode_elements(char *cursor, JSObject *array, int depth) {
  *cursor++ = '[';
  const JSValue *element = array->u.array.u.values;
  for (const JSValue *end = element + array->u.array.count; element < end; element++) {
    if ((cursor = encode_value(cursor, *element, depth)) == NULL) return NULL;
    *cursor++ = ',';
  }
  return close_container(cursor, ']');
}

INLINE char *encode_checked_members(char *cursor, JSObject *object, int depth) {
  *cursor++ = '{';
  const JSShapeProperty *property = object->shape->prop;
  const JSProperty *member = object->prop;
  for (const JSProperty *end = member + object->shape->prop_count; member < end; member++, property++) {
    if (JS_IsUndefined(member->u.value)) continue;
    const JSString *name = runtime->atom_array[property->atom];
    uint32_t size = name->len;
    if (!has_capacity(cursor, size)) return NULL;
    *cursor = '"';
    copy_words(cursor + 1, name->u.str8, size);
    put_u16((uint8_t *)cursor + 1 + size, '"' | ':' << 8);
    if ((cursor = encode_value(cursor + size + 3, member->u.value, depth)) == NULL) return NULL;
    *cursor++ = ',';
  }
  return close_container(cursor, '}');
}

/* Returns whether `object` and its prototypes are ordinary objects or arrays with no toJSON, and no data is lost. */
static bool is_plain_object(JSObject *object) {
  if (has_custom_prototype(object) && is_encoding_state && find_inherited_property(object)) return false;
  for (; object != NULL; object = object->shape->proto) {
    bool is_ordinary = object->class_id == JS_CLASS_OBJECT || object->class_id == JS_CLASS_ARRAY;
    if (!is_ordinary || find_own_property1(object, JS_ATOM_toJSON) != NULL) return false;
  }
  return true;
}

static no_inline char *encode_unchecked_members(char *cursor, JSObject *object, int depth) {
  if (!is_plain_object(object)) return NULL;
  *cursor++ = '{';
  int plain_count = 0;
  for (int index = 0; index < object->shape->prop_count; index++) {
    const JSShapeProperty *property = &object->shape->prop[index];
    if (property->atom == JS_ATOM_NULL) continue;
    if (!(property->flags & JS_PROP_ENUMERABLE)) {
      if (is_encoding_state) return NULL;
      continue;
    }
    /* Names that are array indexes come first, in numeric order. Only those of ten digits are not tagged. */
    if ((property->flags & JS_PROP_TMASK) || __JS_AtomIsTaggedInt(property->atom)) return NULL;
    JSString *name = runtime->atom_array[property->atom];
    uint32_t array_index;
    if (name->len == 10 && JS_AtomIsArrayIndex(context, &array_index, property->atom)) return NULL;
    JSValue value = object->prop[index].u.value;
    if (JS_IsUndefined(value)) continue;
    char *name_end = name->atom_type == JS_ATOM_TYPE_STRING ? encode_string(cursor, name) : NULL;
    if (name_end == NULL) return NULL;
    plain_count += !name->is_wide_char && name_end - cursor == name->len + 2;
    *name_end = ':';
    if ((cursor = encode_value(name_end + 1, value, depth)) == NULL) return NULL;
    *cursor++ = ',';
  }
  if (plain_count == object->shape->prop_count) {
    checked_object_shapes[depth % (unsigned)CHECKED_SHAPE_COUNT] = object->shape;
  }
  return close_container(cursor, '}');
}

static no_inline char *encode_container(char *cursor, JSObject *object, int depth) {
  if (depth > MAX_JSON_DEPTH) return NULL;
  if (object->header.ref_count > 1 && is_encoding_state) add_reference(object, cursor - json_buffer);
  if (object->class_id == JS_CLASS_OBJECT) {
    bool is_checked = object->shape == checked_object_shapes[depth % (unsigned)CHECKED_SHAPE_COUNT];
    return is_checked ? encode_checked_members(cursor, object, depth) : encode_unchecked_members(cursor, object, depth);
  }
  if (object->class_id != JS_CLASS_ARRAY || !object->fast_array || !has_no_holes(object)) return NULL;
  if (object->shape != checked_array_shape) {
    if (object->shape->prop_count > 1 || !is_plain_object(object)) return NULL;
    checked_array_shape = object->shape;
  }
  return encode_elements(cursor, object, depth);
}

/* Returns the JSON of `value` in json_buffer, or null if it is not plain data or is too large. */
static const char *encode_plain_json(JSValueConst value, size_t *size, bool is_state) {
  is_encoding_state = is_state;
  checked_array_shape = NULL;
  memset(checked_object_shapes, 0, sizeof(checked_object_shapes));
  char *end = encode_value(json_buffer, value, 0);
  if (end == NULL) return NULL;
  *size = end - json_buffer;
  return json_buffer;
}

static bool try_stringify(JSValueConst value, JSValue *result) {
  size_t size;
  const char *text = encode_plain_json(value, &size, false);
  if (text != NULL) *result = JS_NewStringLen(context, text, size);
  return text != NULL;
}

#endif
