/** Client and peer connections on a node's port. */
@NullMarked
package dev.pawl.server.transport;

import org.jspecify.annotations.NullMarked;
