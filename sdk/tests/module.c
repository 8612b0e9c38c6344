/* Replaces the example in bin/test-sdks. Its constructor takes more fuel than a callback has. */
#include "pawl.h"

static volatile uint32_t step_count;

__attribute__((constructor)) static void count_steps(void) {
  for (int index = 0; index < 3000000; index++) step_count++;
}

void on_message(void) {
  if (step_count == 3000000) pawl_emit("initialized once", 16);
  pawl_send("sink", 4, "total", 5, "sent", 4);
}
