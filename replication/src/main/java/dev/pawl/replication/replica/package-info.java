/** One replica's log and store, for the parts of the protocol. */
@NullMarked
package dev.pawl.replication.replica;

import org.jspecify.annotations.NullMarked;
