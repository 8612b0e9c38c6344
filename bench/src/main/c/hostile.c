/* The module of the hostile tenant. The first payload byte selects how it wastes resources. */
#include "bench_guest.h"

enum { ENDLESS_LOOP, ENDLESS_RECURSION, OUTPUT_FLOOD, TIMER_FLOOD, LARGE_STATE, SMALL_STATE };

#define MAX_OUTPUT_COUNT 256
#define MAX_TIMER_COUNT 64

static volatile uint32_t counter;

__attribute__((noinline)) static void recurse(void) {
  if (++counter != 0) recurse();
  counter++;
}

void on_message(void) {
  static uint8_t output[256];
  uint8_t behavior;
  pawl_input_read(&behavior, 0, 1);
  switch (behavior) {
    case ENDLESS_LOOP:
      for (;;) counter++;
    case ENDLESS_RECURSION:
      recurse();
      break;
    case OUTPUT_FLOOD:
      for (int index = 0; index < MAX_OUTPUT_COUNT; index++) pawl_emit(output, sizeof output);
      break;
    case TIMER_FLOOD:
      for (int id = 0; id < MAX_TIMER_COUNT; id++) pawl_timer_set(id, pawl_now_millis());
      break;
    case LARGE_STATE:
      pawl_state_resize(PAWL_MAX_STATE_SIZE);
      scramble_state(0, PAWL_MAX_STATE_SIZE, pawl_random_u64(), 0);
      break;
    case SMALL_STATE:
      pawl_state_resize(64);
      break;
  }
}

void on_timer(int32_t id) { pawl_timer_set(id, pawl_now_millis() + 1); }
