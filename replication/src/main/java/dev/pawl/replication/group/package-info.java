/** One replica of one group, as leader or follower. */
@NullMarked
package dev.pawl.replication.group;

import org.jspecify.annotations.NullMarked;
