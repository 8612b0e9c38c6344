/* Builds short outputs without a C library. Text past the capacity is dropped. */
#ifndef TEXT_H
#define TEXT_H

#include <stdint.h>

typedef struct {
  int32_t length;
  char bytes[188];
} Text;

static inline void append_char(Text *text, char character) {
  if (text->length < (int32_t)sizeof text->bytes) text->bytes[text->length++] = character;
}

__attribute__((noinline, unused)) static void append_string(Text *text, const char *string) {
  while (*string) append_char(text, *string++);
}

__attribute__((noinline, unused)) static void append_number(Text *text, uint64_t number) {
  if (number >= 10) append_number(text, number / 10);
  append_char(text, (char)('0' + number % 10));
}

#endif
