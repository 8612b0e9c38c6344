/*
 * Parses ordinary JSON with a fraction of the work of JS_ParseJSON, which still gets every unusual token,
 * and the whole text after an error. Include quickjs.c first.
 *
 * Each decode_ function parses the text at `cursor`, and returns the next cursor with a value in `result`, or null
 * after an error. A `model` is a similar value from earlier in the text, which predicts names and sizes.
 */
#ifndef JSON_DECODER_H
#define JSON_DECODER_H

#include "arrays.h"
#include "json_strings.h"
#include "shared_objects.h"
#include "utf8_decoder.h"

enum {
  MAX_JSON_DEPTH = 64,
  MAX_BUFFERED_MEMBER_COUNT = 32,
  MAX_EXACT_DIGIT_COUNT = 15,
  MAX_PREDICTED_ELEMENT_COUNT = 64
};

/* Only a state has the labels of shared_objects.h. */
static bool is_decoding_state;

static uint8_t *decode_after_whitespace(uint8_t *cursor, JSValue *result, JSValueConst model, int depth);
static uint8_t *decode_array(uint8_t *cursor, JSValue *result, JSValueConst model, int depth);
static uint8_t *decode_object(uint8_t *cursor, JSValue *result, JSValueConst model, int depth);

static no_inline uint8_t *skip_whitespace(uint8_t *cursor) {
  while (*cursor == ' ' || *cursor == '\n' || *cursor == '\r' || *cursor == '\t') cursor++;
  return cursor;
}

INLINE bool accept_token(uint8_t **cursor, uint8_t token) {
  if (**cursor != token && (**cursor > ' ' || *(*cursor = skip_whitespace(*cursor)) != token)) return false;
  ++*cursor;
  return true;
}

/* Passes the token up to `end` to JS_ParseJSON. */
static no_inline uint8_t *decode_unusual_token(uint8_t *cursor, uint8_t *end, JSValue *result) {
  uint8_t next = *end;
  *end = 0;
  *result = JS_ParseJSON(context, (char *)cursor, end - cursor, "");
  *end = next;
  return JS_IsException(*result) ? NULL : end;
}

static no_inline uint8_t *decode_string(uint8_t *cursor, JSValue *result) {
  uint8_t *start = cursor + 1;
  uint8_t *end = skip_plain_bytes(start);
  if (*end == '"') {
    *result = wrap_string(create_narrow_string(start, end - start));
    return JS_IsException(*result) ? NULL : end + 1;
  }
  for (; *end != '"'; end = skip_plain_bytes(end)) {
    if (*end == '\\') end++;
    if (*end == 0 || read_code_point((const uint8_t **)&end) == INVALID_SEQUENCE) return NULL;
  }
  return decode_unusual_token(cursor, end + 1, result);
}

/* `digits` are those of the token up to `end`, modulo 2^64. */
static no_inline uint8_t *decode_long_number(uint8_t *cursor, uint8_t *end, uint64_t digits, int fraction_count,
                                             JSValue *result) {
  uint8_t *first = cursor;
  while (first < end && *first <= '0') first++; /* The sign, zeros and the point. */
  if (end - first <= 19 && digits <= INT64_MAX && fraction_count <= MAX_FRACTION_DIGIT_COUNT && (*end | 0x20) != 'e') {
    double magnitude = round_decimal(digits, fraction_count);
    *result = JS_NewFloat64(context, *cursor == '-' ? -magnitude : magnitude);
    if (!isnan(magnitude)) return end;
  }
  while (is_digit(*end) || (*end | 0x20) == 'e' || *end == '+' || *end == '-') end++;
  return decode_unusual_token(cursor, end, result);
}

INLINE uint8_t *append_digits(uint8_t *cursor, uint64_t *digits) {
  for (uint32_t digit; (digit = *cursor - '0') <= 9; cursor++) *digits = *digits * 10 + digit;
  return cursor;
}

INLINE uint8_t *decode_number(uint8_t *cursor, JSValue *result) {
  bool is_negative = *cursor == '-';
  uint8_t *start = cursor + is_negative;
  uint64_t digits = (uint32_t)(*start - '0');
  if (digits > 9) return NULL;
  uint8_t *end = start + 1;
  /* No digit may follow a leading zero, so the caller refuses one. */
  if (digits != 0 && is_digit(*end)) {
    if (has_eight_digits(get_u64(start))) {
      digits = parse_eight_digits(get_u64(start));
      end = start + 8;
    }
    end = append_digits(end, &digits);
  }
  int fraction_count = 0;
  if (*end == '.') {
    uint8_t *fraction = end + 1;
    end = append_digits(fraction, &digits);
    if ((fraction_count = end - fraction) == 0) return NULL;
  }
  if (end - start > MAX_EXACT_DIGIT_COUNT || (*end | 0x20) == 'e') {
    return decode_long_number(cursor, end, digits, fraction_count, result);
  }
  if (fraction_count == 0 && !is_negative && digits <= INT32_MAX) {
    *result = JS_NewInt32(context, digits);
  } else {
    /* Both operands are exact, so the quotient is correctly rounded. */
    double magnitude = (int64_t)digits / POWERS_OF_TEN[fraction_count];
    double value = is_negative ? -magnitude : magnitude;
    *result = fraction_count == 0 || end[-1] == '0' ? JS_NewFloat64(context, value) : __JS_NewFloat64(context, value);
  }
  return end;
}

INLINE uint8_t *decode_literal(uint8_t *cursor, const char *text, JSValue value, JSValue *result) {
  *result = value;
  return starts_with(cursor, (const uint8_t *)text, strlen(text)) ? cursor + strlen(text) : NULL;
}

INLINE uint8_t *decode_value(uint8_t *cursor, JSValue *result, JSValueConst model, int depth) {
  if (*cursor <= ' ') {
    if (is_decoding_state) return decode_after_whitespace(cursor, result, model, depth);
    cursor = skip_whitespace(cursor);
  }
  uint8_t first = *cursor;
  if (first == '"') return decode_string(cursor, result);
  if (first <= '9') return decode_number(cursor, result);
  if (first == '{') return decode_object(cursor + 1, result, model, depth + 1);
  if (first == '[') return decode_array(cursor + 1, result, model, depth + 1);
  /* The zeros complete a word. */
  if (first == 'f') return decode_literal(cursor, "false\0\0", JS_FALSE, result);
  return first == 't' ? decode_literal(cursor, "true\0\0\0", JS_TRUE, result)
                      : decode_literal(cursor, "null\0\0\0", JS_NULL, result);
}

/* Decodes a value of a state. A copy of a shared object that an operator has edited is another object. */
static no_inline uint8_t *decode_after_whitespace(uint8_t *cursor, JSValue *result, JSValueConst model, int depth) {
  SharedObject *shared = find_shared_object(cursor);
  uint8_t *start = skip_whitespace(cursor);
  if (shared != NULL && shared->text != NULL && starts_with(start, shared->text, shared->size)) {
    *result = JS_DupValue(context, shared->value);
    return start + shared->size;
  }
  uint8_t *end = *start <= ' ' ? NULL : decode_value(start, result, model, depth);
  /* The object's members may have moved the entry. */
  if (end != NULL && shared != NULL && (shared = find_shared_object(cursor))->text == NULL) {
    *shared = (SharedObject){JS_DupValue(context, *result), start, end - start};
  }
  return end;
}

static no_inline uint8_t *decode_array(uint8_t *cursor, JSValue *result, JSValueConst model, int depth) {
  uint8_t *empty_end = cursor;
  bool has_more = !accept_token(&empty_end, ']');
  uint32_t capacity = has_more ? MIN_ARRAY_CAPACITY : 0;
  JSValue previous = JS_UNDEFINED;
  if (has_more && has_class(model, JS_CLASS_ARRAY) && JS_VALUE_GET_OBJ(model)->u.array.count > 0) {
    capacity = min_uint32(JS_VALUE_GET_OBJ(model)->u.array.count, MAX_PREDICTED_ELEMENT_COUNT);
    previous = JS_VALUE_GET_OBJ(model)->u.array.u.values[0];
  }
  JSObject *array = depth > MAX_JSON_DEPTH ? NULL : allocate_array(capacity);
  if (array == NULL) return NULL;
  *result = wrap_object(array);
  if (!has_more) return empty_end;
  uint32_t count = 0;
  do {
    if (count == array->u.array.u1.size && expand_fast_array(context, array, max_uint32(count + 1, 16))) cursor = NULL;
    JSValue *element = &array->u.array.u.values[count];
    if (cursor == NULL || (cursor = decode_value(cursor, element, previous, depth)) == NULL) break;
    previous = *element;
    count++;
  } while (accept_token(&cursor, ','));
  set_element_count(array, count);
  if (cursor != NULL && accept_token(&cursor, ']')) return cursor;
  release_value(wrap_object(array));
  return NULL;
}

INLINE uint8_t *decode_name(uint8_t *cursor, JSAtom *result) {
  if (!accept_token(&cursor, '"')) return NULL;
  uint8_t *end = skip_plain_bytes(cursor);
  if (*end == '"' && !is_digit(*cursor)) {
    *result = intern_name(cursor, end++ - cursor);
  } else {
    can_predict_names = false;
    JSValue name;
    if ((end = decode_string(cursor - 1, &name)) == NULL) return NULL;
    *result = JS_NewAtomStr(context, JS_VALUE_GET_STRING(name));
  }
  return *result == JS_ATOM_NULL ? NULL : end;
}

/* Takes over the distinct `names` and their `values`. */
static JSValue create_object(const JSAtom *names, const JSValue *values, int count) {
  JSShape *shape = create_shape(names, count);
  JSObject *object = shape == NULL ? NULL : allocate_plain_object(shape);
  js_free_shape_null(runtime, shape);
  for (int index = 0; index < count; index++) {
    JS_FreeAtom(context, names[index]);
    if (object != NULL) object->prop[index].u.value = values[index];
  }
  if (object != NULL) return wrap_object(object);
  release_values(values, values + count);
  return JS_EXCEPTION;
}

/*
 * Decodes the members after the first `count` of `partial`, which it takes over. It buffers them until the buffer is
 * full or a name repeats, and defines the rest one by one.
 */
static no_inline uint8_t *decode_members(uint8_t *cursor, JSValue *result, JSObject *partial, int count, int depth) {
  JSAtom names[MAX_BUFFERED_MEMBER_COUNT];
  JSValue values[MAX_BUFFERED_MEMBER_COUNT];
  uint64_t name_filter = 0;
  for (int index = 0; partial != NULL && index < partial->shape->prop_count; index++) {
    if (index < count) {
      names[index] = JS_DupAtom(context, partial->shape->prop[index].atom);
      values[index] = partial->prop[index].u.value;
      name_filter |= 1ull << (names[index] & 63);
    }
    partial->prop[index].u.value = JS_UNDEFINED;
  }
  if (partial != NULL) release_value(wrap_object(partial));

  JSValue object = JS_UNDEFINED;
  JSValue value = JS_UNDEFINED;
  bool has_more =
      cursor != NULL && (count > 0 ? accept_token(&cursor, ',') : *(cursor = skip_whitespace(cursor)) != '}');
  for (; has_more; has_more = cursor != NULL && accept_token(&cursor, ',')) {
    JSAtom name;
    if ((cursor = decode_name(cursor, &name)) == NULL) break;
    cursor = accept_token(&cursor, ':') ? decode_value(cursor, &value, value, depth) : NULL;
    if (cursor != NULL && JS_IsUndefined(object)) {
      uint64_t name_bit = 1ull << (name & 63);
      if (count < MAX_BUFFERED_MEMBER_COUNT && !((name_filter & name_bit) && contains_name(names, count, name))) {
        name_filter |= name_bit;
        names[count] = name;
        values[count++] = value;
        continue;
      }
      object = create_object(names, values, count);
    }
    if (cursor != NULL && JS_DefinePropertyValue(context, object, name, value, JS_PROP_C_W_E) < 0) cursor = NULL;
    JS_FreeAtom(context, name);
  }
  *result = JS_IsUndefined(object) ? create_object(names, values, count) : object;
  if (cursor != NULL && !JS_IsException(*result) && accept_token(&cursor, '}')) return cursor;
  release_value(*result);
  return NULL;
}

/* Fills an object with the shape of `model` while the text has its names, with no whitespace around them. */
static no_inline uint8_t *decode_object(uint8_t *cursor, JSValue *result, JSValueConst model, int depth) {
  if (depth > MAX_JSON_DEPTH) return NULL;
  JSObject *previous = JS_VALUE_GET_OBJ(model);
  JSShape *shape = has_class(model, JS_CLASS_OBJECT) && can_predict_names ? previous->shape : NULL;
  if (shape == NULL || !shape->is_hashed || shape->prop_count == 0 || shape->prop_count > MAX_BUFFERED_MEMBER_COUNT) {
    return decode_members(cursor, result, NULL, 0, depth);
  }
  JSObject *object = allocate_plain_object(shape);
  if (object == NULL) return NULL;
  int count = 0;
  /* The cursor is at the brace or a comma. */
  for (cursor--;;) {
    const JSString *name = runtime->atom_array[shape->prop[count].atom];
    uint32_t size = name->len;
    if (cursor[1] != '"' || !starts_with(cursor + 2, name->u.str8, size) ||
        get_u16(cursor + 2 + size) != ('"' | ':' << 8)) {
      cursor += count == 0;
      break;
    }
    cursor = decode_value(cursor + size + 4, &object->prop[count].u.value, previous->prop[count].u.value, depth);
    if (cursor == NULL) break;
    if (++count == shape->prop_count) {
      *result = wrap_object(object);
      if (*cursor == '}') return cursor + 1;
      break;
    }
    if (*cursor != ',') break;
  }
  return decode_members(cursor, result, object, count, depth);
}

/* Returns false for an unusual or invalid text. A zero byte and seven readable ones must follow the `size` bytes. */
static bool try_decode_json(char *text, size_t size, JSValue *result) {
  can_predict_names = true;
  uint8_t *end = decode_value((uint8_t *)text, result, JS_UNDEFINED, 0);
  if (end != NULL && (char *)skip_whitespace(end) == text + size) return true;
  if (end != NULL) release_value(*result);
  release_value(JS_GetException(context));
  return false;
}

/* Returns what JS_ParseJSON would for valid UTF-8, after any byte order mark, except for a state's shared objects. */
static JSValue decode_json(char *text, size_t size, const char *file_name, bool is_state) {
  if (size >= 3 && memcmp(text, "\xef\xbb\xbf", 3) == 0) {
    text += 3;
    size -= 3;
  }
  JSValue value;
  is_decoding_state = is_state;
  shared_object_capacity = 0; /* Discards the entries of a state that failed to decode. */
  bool is_decoded = try_decode_json(text, size, &value);
  is_decoding_state = false;
  if (is_decoded) return value;
  /* JS_ParseJSON takes encoded surrogates. */
  const char *invalid = (char *)find_invalid_utf8((uint8_t *)text, (uint8_t *)text + size);
  if (invalid != NULL) {
    return JS_ThrowSyntaxError(context, "the %s has invalid UTF-8 at byte %d", file_name, (int)(invalid - text));
  }
  return JS_ParseJSON(context, text, size, file_name);
}

#endif
