/** Evaluates queries over JSON states, off the event loops. */
@NullMarked
package dev.pawl.server.query;

import org.jspecify.annotations.NullMarked;
