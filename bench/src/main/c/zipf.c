/* The guest of the zipf workload. ZipfHandler.java is its model and describes the layouts. */
#include "bench_guest.h"

#define PAYLOAD_SIZE 100
#define STATE_SIZE 256
#define ACCUMULATOR_COUNT 4
#define RANDOM_WORDS 11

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
  pawl_state_write(0, accumulators, sizeof accumulators);

  if (payload.selector % 100 == 0) {
    uint64_t output[] = {accumulators[0], payload.masked_send_time ^ (payload.words[0] * GOLDEN_GAMMA)};
    pawl_emit(output, sizeof output);
  }
}
