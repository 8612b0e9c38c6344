/* Decodes UTF-8 as the WHATWG Encoding Standard does, which QuickJS's decoder does not. Include quickjs.c first. */
#ifndef UTF8_DECODER_H
#define UTF8_DECODER_H

enum { INVALID_SEQUENCE = -1, REPLACEMENT_CHARACTER = 0xfffd };

/*
 * Returns the code point at `*cursor`, and passes it. Of an invalid sequence it passes only the bytes that
 * could start a valid one, and at least one. A zero byte must follow the text.
 */
static int32_t read_code_point(const uint8_t **cursor) {
  uint8_t first = *(*cursor)++;
  if (first < 0x80) return first;
  if (first < 0xc2 || first > 0xf4) return INVALID_SEQUENCE;
  int continuation_count = first < 0xe0 ? 1 : first < 0xf0 ? 2 : 3;
  int32_t code_point = first & (0x3f >> continuation_count);
  /* The second byte's range excludes overlong forms, surrogates and code points above U+10FFFF. */
  uint8_t min_byte = first == 0xe0 ? 0xa0 : first == 0xf0 ? 0x90 : 0x80;
  uint8_t max_byte = first == 0xed ? 0x9f : first == 0xf4 ? 0x8f : 0xbf;
  for (; continuation_count > 0; continuation_count--, min_byte = 0x80, max_byte = 0xbf) {
    if (**cursor < min_byte || **cursor > max_byte) return INVALID_SEQUENCE;
    code_point = code_point << 6 | (*(*cursor)++ & 0x3f);
  }
  return code_point;
}

/* Returns the first invalid sequence before `end`, or null. */
static const uint8_t *find_invalid_utf8(const uint8_t *cursor, const uint8_t *end) {
  while (cursor < end) {
    const uint8_t *start = cursor;
    if (read_code_point(&cursor) == INVALID_SEQUENCE) return start;
  }
  return NULL;
}

/* Returns a string in which U+FFFD replaces each invalid sequence. A zero byte must follow the `size` bytes. */
static JSValue decode_text(JSContext *js, const char *text, size_t size) {
  const uint8_t *cursor = (const uint8_t *)text;
  const uint8_t *end = cursor + size;
  if (count_ascii(cursor, size) == size) return js_new_string8_len(js, text, size);
  StringBuffer buffer;
  string_buffer_init(js, &buffer, size);
  while (cursor < end) {
    int32_t code_point = read_code_point(&cursor);
    string_buffer_putc(&buffer, code_point == INVALID_SEQUENCE ? REPLACEMENT_CHARACTER : code_point);
  }
  return string_buffer_end(&buffer);
}

#endif
