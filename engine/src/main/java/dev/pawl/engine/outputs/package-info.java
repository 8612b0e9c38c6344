/** Serves outputs and dead letters, and commits cursors. */
@NullMarked
package dev.pawl.engine.outputs;

import org.jspecify.annotations.NullMarked;
