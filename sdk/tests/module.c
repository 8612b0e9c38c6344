/* Replaces the example in bin/test-sdks. Its constructor takes more fuel than a callback has. */
#include "pawl.h"

static volatile uint32_t step_count;
static char config[16];

__attribute__((constructor)) static void count_steps(void) {
  for (int index = 0; index < 3000000; index++) step_count++;
  pawl_config_read(config, 0, pawl_config_size());
}

void on_message(void) {
  volatile uint64_t factors[4096];
  factors[0] = UINT64_MAX;
  if ((unsigned __int128)factors[0] * factors[0] >> 64 != UINT64_MAX - 1) PAWL_ABORT("wrong product");
  if (step_count == 3000000) pawl_emit(config, pawl_config_size());
  pawl_send("sink", 4, "total", 5, "sent", 4);
}

int32_t state_version(void) { return 3; }

int32_t oldest_state_version(void) { return 1; }

void on_upgrade(int32_t previous_state_version) { (void)previous_state_version; }
