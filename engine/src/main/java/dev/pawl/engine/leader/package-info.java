/** What only a partition's leader does: intake, callbacks, timers and requests. */
@NullMarked
package dev.pawl.engine.leader;

import org.jspecify.annotations.NullMarked;
