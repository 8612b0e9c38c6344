/** Node wiring, event loops, transport, HTTP and metrics. */
@NullMarked
package dev.pawl.server;

import org.jspecify.annotations.NullMarked;
