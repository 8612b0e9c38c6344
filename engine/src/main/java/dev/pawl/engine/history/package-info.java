/** Replays and rebuilds instances from the log. */
@NullMarked
package dev.pawl.engine.history;

import org.jspecify.annotations.NullMarked;
