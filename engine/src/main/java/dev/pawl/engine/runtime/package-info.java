/** What a leader gives its features: the open entry, calls, queues and the loop's budgets. */
@NullMarked
package dev.pawl.engine.runtime;

import org.jspecify.annotations.NullMarked;
