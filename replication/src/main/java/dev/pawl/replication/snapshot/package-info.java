/** Copies the store and the history to a replica that lacks them. */
@NullMarked
package dev.pawl.replication.snapshot;

import org.jspecify.annotations.NullMarked;
