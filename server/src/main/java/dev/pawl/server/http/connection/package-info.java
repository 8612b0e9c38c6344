/** HTTP connections and their framing, below the routes. */
@NullMarked
package dev.pawl.server.http.connection;

import org.jspecify.annotations.NullMarked;
