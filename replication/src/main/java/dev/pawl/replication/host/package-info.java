/** The replicas of one event loop. */
@NullMarked
package dev.pawl.replication.host;

import org.jspecify.annotations.NullMarked;
