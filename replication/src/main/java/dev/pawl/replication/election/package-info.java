/** Chooses and changes a group's leader. */
@NullMarked
package dev.pawl.replication.election;

import org.jspecify.annotations.NullMarked;
