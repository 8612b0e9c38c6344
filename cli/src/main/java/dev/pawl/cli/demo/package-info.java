/** The {@code pawl demo} command. */
@NullMarked
package dev.pawl.cli.demo;

import org.jspecify.annotations.NullMarked;
