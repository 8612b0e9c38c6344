/** The command that sends messages. */
@NullMarked
package dev.pawl.cli.send;

import org.jspecify.annotations.NullMarked;
