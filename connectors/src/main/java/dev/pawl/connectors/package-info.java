/** Kafka source and sink. */
@NullMarked
package dev.pawl.connectors;

import org.jspecify.annotations.NullMarked;
