/** A whole node without its sockets, threads and files, which the server and the simulator run. */
@NullMarked
package dev.pawl.server.core;

import org.jspecify.annotations.NullMarked;
