/** The time, queues and budgets that the groups of one event loop share. */
@NullMarked
package dev.pawl.replication.loop;

import org.jspecify.annotations.NullMarked;
