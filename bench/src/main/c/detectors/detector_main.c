/* The entry point of a detector with a state of fixed size: load the state, detect, save, emit. */
#include "detector.h"

void on_message(void) {
  Report report;
  read_report(&report);

  uint64_t state[DETECTOR_STATE_SIZE / sizeof(uint64_t)];
  pawl_state_resize(sizeof state);
  pawl_state_read(state, 0, sizeof state);

  Text alert;
  alert.length = 0;
  detect((State *)state, &report, &alert);

  pawl_state_write(0, state, sizeof state);
  if (alert.length > 0) pawl_emit(alert.bytes, alert.length);
}
