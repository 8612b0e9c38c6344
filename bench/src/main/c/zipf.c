/*
 * The guest of the zipf workload and, with the macros that build-guests.sh defines, of its variants.
 * ZipfHandler.java and ZipfWorkload.java are its model and describe the layouts.
 */
#include "bench_guest.h"

#define PAYLOAD_SIZE 100
#ifndef STATE_SIZE
#define STATE_SIZE 256
#endif
#define ACCUMULATOR_COUNT 4
#define RANDOM_WORDS 11

#ifdef FIRINGS_PER_MESSAGE
#define TIMER_DELAY_MILLIS 250

/* These follow the first STATE_SIZE bytes of the state. */
typedef struct {
  uint64_t pending_count;
  uint64_t fired_count;
} Firings;

/* The timer repeats while firings are pending, so their final count does not depend on timing. */
static void add_firings(uint64_t requested_count, uint64_t fired_count) {
  Firings firings;
  pawl_state_resize(STATE_SIZE + sizeof firings);
  pawl_state_read(&firings, STATE_SIZE, sizeof firings);
  int has_timer = firings.pending_count > 0 && fired_count == 0;
  firings.pending_count += requested_count - fired_count;
  firings.fired_count += fired_count;
  pawl_state_write(STATE_SIZE, &firings, sizeof firings);
  if (firings.pending_count > 0 && !has_timer) pawl_timer_set(0, pawl_now_millis() + TIMER_DELAY_MILLIS);
}

void on_timer(int32_t id) {
  (void)id;
  add_firings(0, 1);
}
#endif

void on_message(void) {
  struct {
    uint64_t masked_send_time;
    uint64_t words[RANDOM_WORDS];
    uint32_t selector;
  } payload;
  pawl_input_read(&payload, 0, PAYLOAD_SIZE);

  if (pawl_state_size() == 0) {
    pawl_state_resize(STATE_SIZE);
    scramble_state(0, STATE_SIZE, payload.words[0], 0);
  }
  uint64_t accumulators[ACCUMULATOR_COUNT];
  pawl_state_read(accumulators, 0, sizeof accumulators);
#pragma clang loop unroll(full)
  for (int index = 0; index < RANDOM_WORDS; index++) {
    uint64_t *accumulator = &accumulators[index % ACCUMULATOR_COUNT];
    *accumulator = fold_word(*accumulator, payload.words[index]);
  }
#ifdef COPIES_STATE
  /* Like a guest that decodes and encodes its whole state. */
  static uint8_t state[STATE_SIZE];
  pawl_state_read(state, 0, STATE_SIZE);
  __builtin_memcpy(state, accumulators, sizeof accumulators);
  pawl_state_write(0, state, STATE_SIZE);
#else
  pawl_state_write(0, accumulators, sizeof accumulators);
#endif
#ifdef FIRINGS_PER_MESSAGE
  add_firings(FIRINGS_PER_MESSAGE, 0);
#endif

  if (payload.selector % 100 == 0) {
    uint64_t output[] = {accumulators[0], payload.masked_send_time ^ (payload.words[0] * GOLDEN_GAMMA)};
#ifdef EMITS_WORDS
    uint8_t message[PAYLOAD_SIZE];
    __builtin_memcpy(message, payload.words, PAYLOAD_SIZE - sizeof output);
    __builtin_memcpy(message + PAYLOAD_SIZE - sizeof output, output, sizeof output);
    pawl_emit(message, sizeof message);
#else
    pawl_emit(output, sizeof output);
#endif
  }
}
