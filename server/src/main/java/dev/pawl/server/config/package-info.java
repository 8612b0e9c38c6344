/** Configuration files of nodes and clients, and their secrets and certificates. */
@NullMarked
package dev.pawl.server.config;

import org.jspecify.annotations.NullMarked;
