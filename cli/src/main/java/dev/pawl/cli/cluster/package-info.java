/** The operator's commands: {@code pawl cluster} and {@code pawl node}. */
@NullMarked
package dev.pawl.cli.cluster;

import org.jspecify.annotations.NullMarked;
