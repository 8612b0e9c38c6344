/** The threads that run a node's event loops. */
@NullMarked
package dev.pawl.server.loop;

import org.jspecify.annotations.NullMarked;
