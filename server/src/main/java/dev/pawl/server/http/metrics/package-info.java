/** The node's metrics, in the Prometheus format. */
@NullMarked
package dev.pawl.server.http.metrics;

import org.jspecify.annotations.NullMarked;
