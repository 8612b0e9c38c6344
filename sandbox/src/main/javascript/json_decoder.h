/*
 * Parses ordinary JSON with a third of the fuel of JS_ParseJSON, which still gets every unusual token,
 * and the whole text after an error. Include quickjs.c first.
 */
#ifndef JSON_DECODER_H
#define JSON_DECODER_H

#include "utf8_decoder.h"

enum { MAX_JSON_DEPTH = 64, MAX_BUFFERED_MEMBER_COUNT = 32, MAX_EXACT_DIGIT_COUNT = 15 };

/* Whether a byte stands for itself in a JSON string. */
static const bool IS_PLAIN_CHARACTER[256] = {[' ' ... 0x7f] = true, ['"'] = false, ['\\'] = false};

typedef struct {
  JSContext *js;
  uint8_t *cursor;
} Decoder;

typedef struct {
  JSValue value;
  JSAtom name;
} Member;

static JSValue decode_value(Decoder *decoder, int depth);

static inline uint8_t skip_whitespace(Decoder *decoder) {
  for (uint8_t next;; decoder->cursor++) {
    if ((next = *decoder->cursor) > ' ') return next;
    if (next != ' ' && next != '\n' && next != '\r' && next != '\t') return next;
  }
}

static inline bool accept_token(Decoder *decoder, uint8_t token) {
  if (*decoder->cursor != token && skip_whitespace(decoder) != token) return false;
  decoder->cursor++;
  return true;
}

/* Passes the token from the cursor up to `end` to JS_ParseJSON. */
static no_inline JSValue decode_unusual_token(Decoder *decoder, uint8_t *end) {
  uint8_t next = *end;
  *end = 0;
  JSValue value = JS_ParseJSON(decoder->js, (char *)decoder->cursor, end - decoder->cursor, "");
  *end = next;
  decoder->cursor = end;
  return value;
}

static JSValue decode_string(Decoder *decoder) {
  uint8_t *start = decoder->cursor + 1;
  uint8_t *end = start;
  while (IS_PLAIN_CHARACTER[*end]) end++;
  if (*end == '"') {
    decoder->cursor = end + 1;
    return js_new_string8_len(decoder->js, (char *)start, end - start);
  }
  for (; *end != '"'; end++) {
    if (*end == '\\') end++;
    if (*end == 0) return JS_EXCEPTION;
  }
  return find_invalid_utf8(start, end) == NULL ? decode_unusual_token(decoder, end + 1) : JS_EXCEPTION;
}

static JSValue decode_number(Decoder *decoder) {
  static const double POWERS_OF_TEN[] = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14};
  bool is_negative = *decoder->cursor == '-';
  uint8_t *start = decoder->cursor + is_negative;
  uint8_t *end = start;
  uint64_t digits = 0;
  while (is_digit(*end)) digits = digits * 10 + (*end++ - '0');
  int integer_count = end - start;
  if (integer_count == 0 || (*start == '0' && integer_count > 1)) return JS_EXCEPTION;
  int fraction_count = 0;
  if (*end == '.' && is_digit(end[1])) {
    for (end++; is_digit(*end);) digits = digits * 10 + (*end++ - '0');
    fraction_count = end - start - integer_count - 1;
  }
  if (integer_count + fraction_count > MAX_EXACT_DIGIT_COUNT || (*end | 0x20) == 'e') {
    while (is_digit(*end) || (*end | 0x20) == 'e' || *end == '+' || *end == '-') end++;
    return decode_unusual_token(decoder, end);
  }
  decoder->cursor = end;
  /* Both operands are exact, so the quotient is correctly rounded. */
  double magnitude = (int64_t)digits / POWERS_OF_TEN[fraction_count];
  return JS_NewFloat64(decoder->js, is_negative ? -magnitude : magnitude);
}

static inline JSValue decode_literal(Decoder *decoder, const char *text, JSValue value) {
  uint8_t *cursor = decoder->cursor;
  while (*text != 0) {
    if (*cursor++ != *text++) return JS_EXCEPTION;
  }
  decoder->cursor = cursor;
  return value;
}

static JSValue decode_array(Decoder *decoder, int depth) {
  JSValue array = JS_NewArray(decoder->js);
  if (JS_IsException(array) || accept_token(decoder, ']')) return array;
  bool is_valid;
  do {
    JSValue element = decode_value(decoder, depth);
    is_valid = !JS_IsException(element) &&
               add_fast_array_element(decoder->js, JS_VALUE_GET_OBJ(array), element, 0) >= 0;
  } while (is_valid && accept_token(decoder, ','));
  if (is_valid && accept_token(decoder, ']')) return array;
  JS_FreeValue(decoder->js, array);
  return JS_EXCEPTION;
}

static force_inline bool decode_member(Decoder *decoder, int depth, Member *member) {
  JSValue name = skip_whitespace(decoder) == '"' ? decode_string(decoder) : JS_EXCEPTION;
  if (JS_IsException(name)) return false;
  member->name = JS_NewAtomStr(decoder->js, JS_VALUE_GET_STRING(name));
  if (member->name != JS_ATOM_NULL && accept_token(decoder, ':')) {
    member->value = decode_value(decoder, depth);
    if (!JS_IsException(member->value)) return true;
  }
  JS_FreeAtom(decoder->js, member->name);
  return false;
}

static JSShape *find_shape(JSRuntime *runtime, uint32_t hash, JSObject *prototype, const Member *members, int count) {
  JSShape *shape = runtime->shape_hash[get_shape_hash(hash, runtime->shape_hash_bits)];
  for (; shape != NULL; shape = shape->shape_hash_next) {
    bool is_equal = shape->hash == hash && shape->proto == prototype && shape->prop_count == count;
    for (int index = 0; is_equal && index < count; index++) {
      is_equal = shape->prop[index].atom == members[index].name && shape->prop[index].flags == JS_PROP_C_W_E;
    }
    if (is_equal) break;
  }
  return shape;
}

/* Returns the shape that adding the distinct `members` in turn would reach, without the steps between. */
static JSShape *create_shape(JSContext *js, const Member *members, int count) {
  JSObject *prototype = JS_VALUE_GET_OBJ(js->class_proto[JS_CLASS_OBJECT]);
  uint32_t hash = shape_initial_hash(prototype);
  for (int index = 0; index < count; index++) hash = shape_hash(shape_hash(hash, members[index].name), JS_PROP_C_W_E);
  JSShape *shape = find_shape(js->rt, hash, prototype, members, count);
  if (shape != NULL) return js_dup_shape(shape);

  int hash_size = JS_PROP_INITIAL_HASH_SIZE;
  while (hash_size < count) hash_size *= 2;
  shape = js_new_shape2(js, prototype, hash_size, max_int(count, JS_PROP_INITIAL_SIZE));
  if (shape == NULL) return NULL;
  js_shape_hash_unlink(js->rt, shape);
  shape->is_hashed = false;
  for (int index = 0; index < count; index++) add_shape_property(js, &shape, NULL, members[index].name, JS_PROP_C_W_E);
  shape->is_hashed = true;
  shape->hash = hash;
  js_shape_hash_link(js->rt, shape);
  return shape;
}

/* Takes over the names and values of the distinct `members`. */
static JSValue create_object(JSContext *js, const Member *members, int count) {
  JSShape *shape = create_shape(js, members, count);
  JSValue object = shape == NULL ? JS_EXCEPTION : JS_NewObjectFromShape(js, shape, JS_CLASS_OBJECT);
  for (int index = 0; index < count; index++) {
    JS_FreeAtom(js, members[index].name);
    if (JS_IsException(object)) {
      JS_FreeValue(js, members[index].value);
    } else {
      JS_VALUE_GET_OBJ(object)->prop[index].u.value = members[index].value;
    }
  }
  return object;
}

static bool contains_name(const Member *members, int count, JSAtom name) {
  while (count > 0 && members[count - 1].name != name) count--;
  return count > 0;
}

/* Buffers the members until the buffer is full or a name repeats, and defines the rest one by one. */
static no_inline JSValue decode_object(Decoder *decoder, int depth) {
  JSContext *js = decoder->js;
  if (accept_token(decoder, '}')) return JS_NewObject(js);
  Member members[MAX_BUFFERED_MEMBER_COUNT];
  int count = 0;
  uint64_t name_filter = 0;
  JSValue object = JS_UNDEFINED;
  bool is_valid;
  do {
    Member member;
    if (!(is_valid = decode_member(decoder, depth, &member))) break;
    if (JS_IsUndefined(object)) {
      uint64_t name_bit = 1ull << (member.name & 63);
      if (count < MAX_BUFFERED_MEMBER_COUNT && !((name_filter & name_bit) && contains_name(members, count, member.name))) {
        name_filter |= name_bit;
        members[count++] = member;
        continue;
      }
      object = create_object(js, members, count);
    }
    is_valid = JS_DefinePropertyValue(js, object, member.name, member.value, JS_PROP_C_W_E) >= 0;
    JS_FreeAtom(js, member.name);
  } while (is_valid && accept_token(decoder, ','));
  if (JS_IsUndefined(object)) object = create_object(js, members, count);
  if (is_valid && accept_token(decoder, '}')) return object;
  JS_FreeValue(js, object);
  return JS_EXCEPTION;
}

static JSValue decode_value(Decoder *decoder, int depth) {
  uint8_t first = skip_whitespace(decoder);
  if (first == '"') return decode_string(decoder);
  if (first <= '9') return decode_number(decoder);
  if (first == 't') return decode_literal(decoder, "true", JS_TRUE);
  if (first == 'f') return decode_literal(decoder, "false", JS_FALSE);
  if (first == 'n') return decode_literal(decoder, "null", JS_NULL);
  if (depth == MAX_JSON_DEPTH) return JS_EXCEPTION;
  decoder->cursor++;
  if (first == '{') return decode_object(decoder, depth + 1);
  return first == '[' ? decode_array(decoder, depth + 1) : JS_EXCEPTION;
}

/* Returns what JS_ParseJSON would for valid UTF-8, after any byte order mark. A zero byte must follow the `size` bytes of `text`. */
static JSValue decode_json(JSContext *js, char *text, size_t size, const char *file_name) {
  if (size >= 3 && memcmp(text, "\xef\xbb\xbf", 3) == 0) {
    text += 3;
    size -= 3;
  }
  Decoder decoder = {js, (uint8_t *)text};
  JSValue value = decode_value(&decoder, 0);
  if (!JS_IsException(value) && skip_whitespace(&decoder) == 0 && (char *)decoder.cursor == text + size) return value;
  JS_FreeValue(js, value);
  JS_FreeValue(js, JS_GetException(js));
  /* JS_ParseJSON takes encoded surrogates. */
  const char *invalid = (char *)find_invalid_utf8((uint8_t *)text, (uint8_t *)text + size);
  if (invalid != NULL) return JS_ThrowSyntaxError(js, "the %s has invalid UTF-8 at byte %d", file_name, (int)(invalid - text));
  return JS_ParseJSON(js, text, size, file_name);
}

#endif
