/** The messages between replicas, and their frames. */
@NullMarked
package dev.pawl.replication.transport;

import org.jspecify.annotations.NullMarked;
