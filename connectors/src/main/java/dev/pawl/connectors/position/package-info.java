/**
 * A source's position in one Kafka partition, and the proof that no record before it was omitted.
 */
@NullMarked
package dev.pawl.connectors.position;

import org.jspecify.annotations.NullMarked;
