/** Reads messages from JSON and CSV, for the command line and for HTTP alike. */
@NullMarked
package dev.pawl.input;

import org.jspecify.annotations.NullMarked;
