/** Writes Pawl's outputs to a Kafka topic, each once. */
@NullMarked
package dev.pawl.connectors.sink;

import org.jspecify.annotations.NullMarked;
