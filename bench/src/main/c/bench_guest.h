/* What the benchmark guests share. GuestMath.java mirrors it. */
#ifndef BENCH_GUEST_H
#define BENCH_GUEST_H

#include "pawl.h"

#define GOLDEN_GAMMA 0x9e3779b97f4a7c15ull
#define CHUNK_WORDS 128

/* What a vehicle of the pipeline workload forwards for each report. */
typedef struct {
  uint64_t digest_change;
  uint64_t send_time;
} DepotMessage;

/* Folds `word` into an order-sensitive digest. */
static inline uint64_t fold_word(uint64_t digest, uint64_t word) {
  return __builtin_rotateleft64((digest ^ word) * GOLDEN_GAMMA, 29);
}

/*
 * XORs the state from `offset` to `size`, both multiples of 8, with a pseudo-random stream.
 * `forced_bits` are set in each word of the stream.
 */
__attribute__((noinline, unused)) static void scramble_state(
    int32_t offset, int32_t size, uint64_t seed, uint64_t forced_bits) {
  uint64_t chunk[CHUNK_WORDS];
  for (; offset < size; offset += sizeof chunk) {
    int32_t length = size - offset < (int32_t)sizeof chunk ? size - offset : (int32_t)sizeof chunk;
    pawl_state_read(chunk, offset, length);
    for (int32_t index = 0; index < length / 8; index++) {
      seed = fold_word(seed, GOLDEN_GAMMA);
      chunk[index] ^= seed | forced_bits;
    }
    pawl_state_write(offset, chunk, length);
  }
}

#endif
