/** The arguments and options that commands share. */
@NullMarked
package dev.pawl.cli.options;

import org.jspecify.annotations.NullMarked;
