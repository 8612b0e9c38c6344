/** Batches, sends and resends messages. */
@NullMarked
package dev.pawl.client.internal.producer;

import org.jspecify.annotations.NullMarked;
