/*
 * The second stage of the pipeline workload. Its state is the sum of its vehicles' digests, so a
 * lost or repeated message shows. It emits the send time of about one message in 100.
 */
#include "bench_guest.h"

void on_message(void) {
  DepotMessage message;
  uint64_t digest_sum;
  pawl_input_read(&message, 0, sizeof message);
  pawl_state_resize(sizeof digest_sum);
  pawl_state_read(&digest_sum, 0, sizeof digest_sum);
  digest_sum += message.digest_change;
  pawl_state_write(0, &digest_sum, sizeof digest_sum);
  if (message.digest_change % 100 == 0) pawl_emit(&message.send_time, sizeof message.send_time);
}
