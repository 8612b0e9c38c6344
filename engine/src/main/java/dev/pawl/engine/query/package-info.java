/** Filters a module's instances by their states. */
@NullMarked
package dev.pawl.engine.query;

import org.jspecify.annotations.NullMarked;
