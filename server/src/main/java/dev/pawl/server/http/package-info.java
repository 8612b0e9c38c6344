/** The HTTP/JSON API, health checks and metrics of a node. */
@NullMarked
package dev.pawl.server.http;

import org.jspecify.annotations.NullMarked;
