/** Raft groups, recovery, snapshots and the commit gate. */
@NullMarked
package dev.pawl.replication;

import org.jspecify.annotations.NullMarked;
