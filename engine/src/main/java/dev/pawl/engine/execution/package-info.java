/** Runs callbacks, and logs their checkpoints. */
@NullMarked
package dev.pawl.engine.execution;

import org.jspecify.annotations.NullMarked;
