/*
 * Numbers each key's messages, and reports a key that is silent for a minute.
 * The state is the message count, a little-endian uint32_t.
 */
#include "pawl.h"

enum { SILENCE_TIMER_ID = 1, SILENCE_TIMEOUT_MILLIS = 60000, MAX_UINT32_DIGITS = 10 };

static void emit_message_count(uint32_t message_count) {
  static const char prefix[] = "message ";
  char text[sizeof prefix + MAX_UINT32_DIGITS];
  char *const end = text + sizeof text;
  char *start = end;
  do {
    *--start = '0' + message_count % 10;
    message_count /= 10;
  } while (message_count > 0);
  start -= sizeof prefix - 1;
  __builtin_memcpy(start, prefix, sizeof prefix - 1);
  pawl_emit(start, end - start);
}

void on_message(void) {
  if (pawl_input_size() == 0) {
    PAWL_ABORT("the payload is empty");
  }
  uint32_t message_count;
  if (pawl_state_size() == 0) {
    static const char line[] = "first message";
    pawl_log(line, sizeof line - 1);
    pawl_state_resize(sizeof message_count);
  }
  pawl_state_read(&message_count, 0, sizeof message_count);
  message_count++;
  pawl_state_write(0, &message_count, sizeof message_count);

  emit_message_count(message_count);
  pawl_timer_set(SILENCE_TIMER_ID, pawl_now_millis() + SILENCE_TIMEOUT_MILLIS);
}

void on_timer(int32_t id) {
  (void)id;
  static const char suffix[] = " is silent";
  char text[PAWL_MAX_KEY_SIZE + sizeof suffix];
  int32_t key_length = pawl_key_read(text, PAWL_MAX_KEY_SIZE);
  __builtin_memcpy(text + key_length, suffix, sizeof suffix - 1);
  pawl_emit(text, key_length + sizeof suffix - 1);
}
