/** Clusters of background processes on one machine. */
@NullMarked
package dev.pawl.server.local;

import org.jspecify.annotations.NullMarked;
