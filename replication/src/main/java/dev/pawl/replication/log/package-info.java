/** A replica's log and hard state. */
@NullMarked
package dev.pawl.replication.log;

import org.jspecify.annotations.NullMarked;
