/** Reads messages from JSON Lines and CSV. */
@NullMarked
package dev.pawl.cli.input;

import org.jspecify.annotations.NullMarked;
