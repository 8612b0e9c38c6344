/** Memberships, and the rules that decide whose answers count. */
@NullMarked
package dev.pawl.replication.quorum;

import org.jspecify.annotations.NullMarked;
