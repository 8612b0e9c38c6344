/** Sends a Kafka topic's records to Pawl's streams, each once. */
@NullMarked
package dev.pawl.connectors.source;

import org.jspecify.annotations.NullMarked;
