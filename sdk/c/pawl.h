/*
 * The Pawl guest interface for C. Compile with sdk/c/pawl-cc.
 *
 * Only the state survives a callback: linear memory and globals start from the module's image
 * every time. A trap discards all effects of the callback and records a dead letter.
 */
#ifndef PAWL_H
#define PAWL_H

#include <stdint.h>

#define PAWL_MAX_KEY_SIZE 1024
#define PAWL_MAX_STATE_SIZE 65536

#define PAWL_IMPORT(name) __attribute__((import_module("pawl"), import_name(name)))

/* Callbacks. A module defines on_message and may define the other two. */

/* Called once for each message, in order per key. */
__attribute__((export_name("on_message"))) void on_message(void);

/* Called once when the deadline of timer `id` has passed. */
__attribute__((export_name("on_timer"))) void on_timer(int32_t id);

/* Converts a state of an earlier state_version, before any other callback sees it. */
__attribute__((export_name("on_upgrade"))) void on_upgrade(int32_t previous_state_version);

/* Declarations. A module that defines on_upgrade must define the first. */

/* Numbers the form of the state. By default it is the previous version's, and at first 1. */
__attribute__((export_name("state_version"))) int32_t state_version(void);
/* The oldest state_version that on_upgrade converts. By default it is state_version - 1. */
__attribute__((export_name("oldest_state_version"))) int32_t oldest_state_version(void);

/*
 * Runs the functions that have __attribute__((constructor)), and those of C++ objects. Pawl calls it
 * once, before it takes the module's image. It may only read the configuration and abort.
 */
void __wasm_call_ctors(void);
__attribute__((weak, export_name("_initialize"))) void _initialize(void) { __wasm_call_ctors(); }

/* The message. A read outside the payload traps. */

PAWL_IMPORT("input_size") int32_t pawl_input_size(void);
PAWL_IMPORT("input_read") void pawl_input_read(void *destination, int32_t offset, int32_t length);

/* Copies at most `capacity` bytes of the UTF-8 key and returns the copied length. */
PAWL_IMPORT("key_read") int32_t pawl_key_read(void *destination, int32_t capacity);

/* The module's configuration, of up to 1 MiB. Constructors may read it too. */

PAWL_IMPORT("config_size") int32_t pawl_config_size(void);
PAWL_IMPORT("config_read") void pawl_config_read(void *destination, int32_t offset, int32_t length);

/* The state, which starts empty. A read or write outside it traps. */

PAWL_IMPORT("state_size") int32_t pawl_state_size(void);

/* Sets the size, from 0 to PAWL_MAX_STATE_SIZE. Added bytes are zero. */
PAWL_IMPORT("state_resize") void pawl_state_resize(int32_t size);
PAWL_IMPORT("state_read") void pawl_state_read(void *destination, int32_t offset, int32_t length);
PAWL_IMPORT("state_write") void pawl_state_write(int32_t offset, const void *source, int32_t length);

/* Adds an output, which consumers receive after the callback's checkpoint commits. */
PAWL_IMPORT("emit") void pawl_emit(const void *source, int32_t length);

/* Sends a message to a key of one of the tenant's streams, after the callback's checkpoint commits. */
PAWL_IMPORT("send")
void pawl_send(const char *stream, int32_t stream_length, const char *key, int32_t key_length,
               const void *source, int32_t length);

/* Time and randomness. Both are recorded, so a replay sees the same values. */

/* Returns milliseconds since the Unix epoch. The value is constant within a callback. */
PAWL_IMPORT("now_millis") int64_t pawl_now_millis(void);
PAWL_IMPORT("random_u64") uint64_t pawl_random_u64(void);

/* Durable timers. Setting an `id` again replaces its timer. */

PAWL_IMPORT("timer_set") void pawl_timer_set(int32_t id, int64_t deadline_millis);
PAWL_IMPORT("timer_cancel") void pawl_timer_cancel(int32_t id);

/* Diagnostics. */

/* Writes a line to the tenant's rate-limited log. */
PAWL_IMPORT("log") void pawl_log(const void *source, int32_t length);

/* Traps with a message. */
PAWL_IMPORT("abort") __attribute__((noreturn)) void pawl_abort(const void *source, int32_t length);

/* Traps with a string literal as the message. */
#define PAWL_ABORT(literal) pawl_abort("" literal, sizeof(literal) - 1)

/* Clang calls this for a 128-bit product, which it also derives from a 64-bit sum in a loop. */
__attribute__((weak)) unsigned __int128 __multi3(unsigned __int128 left, unsigned __int128 right) {
  uint64_t left_low = (uint32_t)left, left_high = (uint64_t)left >> 32;
  uint64_t right_low = (uint32_t)right, right_high = (uint64_t)right >> 32;
  uint64_t first = left_high * right_low + (left_low * right_low >> 32);
  uint64_t second = left_low * right_high + (uint32_t)first;
  uint64_t high = left_high * right_high + (first >> 32) + (second >> 32) +
                  (uint64_t)(left >> 64) * (uint64_t)right + (uint64_t)left * (uint64_t)(right >> 64);
  return (unsigned __int128)high << 64 | (uint64_t)left * (uint64_t)right;
}

#endif
