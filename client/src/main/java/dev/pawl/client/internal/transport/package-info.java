/** Connections, routing and retries. */
@NullMarked
package dev.pawl.client.internal.transport;

import org.jspecify.annotations.NullMarked;
