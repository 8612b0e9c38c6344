/** The format of a partition's log entries. */
@NullMarked
package dev.pawl.engine.log;

import org.jspecify.annotations.NullMarked;
