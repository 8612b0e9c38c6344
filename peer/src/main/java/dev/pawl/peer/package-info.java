/** Runs workloads on Kafka Streams and on workerd, and compares the results with Pawl's. */
@NullMarked
package dev.pawl.peer;

import org.jspecify.annotations.NullMarked;
