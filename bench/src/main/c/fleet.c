/*
 * The entry point of the fleet guests, linked with one example detector. FleetModel.java is its model.
 *
 * The detector's report and state are stored XORed with pseudo-random masks, which makes them
 * incompressible. The state also holds a digest of every payload so far, for the checker.
 */
#include "bench_guest.h"
#include "detector.h"

#define PAYLOAD_WORDS 25
#define MASKED_WORDS 16
#define SEND_TIME_WORD 14
#define DETECTOR_WORDS (DETECTOR_STATE_SIZE / 8)
#define LOW_BIT_OF_EACH_BYTE 0x0101010101010101ull

typedef union {
  uint64_t words[PAYLOAD_WORDS];
  struct {
    Report report;
    uint64_t send_time;
    uint32_t state_size;
    uint32_t rewrites_state;
    uint64_t padding[8];
    uint64_t nonce;
  };
} Payload;

/* The first 32 bytes of the state, which every callback changes. */
typedef struct {
  uint64_t digest;
  uint64_t detector[DETECTOR_WORDS];
} Header;

/* Each tenant's module has its own generated body for this function. */
uint64_t mix_for_tenant(uint64_t digest);

static inline void toggle_mask(uint64_t *words, int count, uint64_t seed) {
#pragma clang loop unroll(full)
  for (int index = 0; index < count; index++) words[index] ^= seed * (GOLDEN_GAMMA * (2 * index + 1));
}

void on_message(void) {
  Payload payload;
  pawl_input_read(&payload, 0, sizeof payload);
  toggle_mask(payload.words, MASKED_WORDS, payload.nonce);

  Header header;
  if (pawl_state_size() == 0) {
    pawl_state_resize(payload.state_size);
    scramble_state(sizeof header, payload.state_size, payload.nonce, 0);
  }
  pawl_state_read(&header, 0, sizeof header);
  toggle_mask(header.detector, DETECTOR_WORDS, header.digest);

  struct {
    Text text;
    uint64_t send_time_space;
  } alert;
  alert.text.length = 0;
  detect((State *)header.detector, &payload.report, &alert.text);

  uint64_t digest = header.digest;
#pragma clang loop unroll(full)
  for (int index = 0; index < PAYLOAD_WORDS; index++) {
    if (index != SEND_TIME_WORD) digest = fold_word(digest, payload.words[index]);
  }
  digest = mix_for_tenant(digest);
#ifdef HAS_DEPOTS
  /* A vehicle's depot is named by the last two digits of its key. */
  char key[10] = {0};
  pawl_key_read(key, sizeof key);
  DepotMessage message = {digest - header.digest, payload.send_time};
  pawl_send("depots", 6, key + 8, 2, &message, sizeof message);
#endif
  header.digest = digest;
  toggle_mask(header.detector, DETECTOR_WORDS, header.digest);
  pawl_state_write(0, &header, sizeof header);
  if (payload.rewrites_state) {
    scramble_state(sizeof header, payload.state_size, header.digest, LOW_BIT_OF_EACH_BYTE);
  }

  if (alert.text.length > 0) {
    __builtin_memcpy(alert.text.bytes + alert.text.length, &payload.send_time, 8);
    pawl_emit(alert.text.bytes, alert.text.length + 8);
  }
}
