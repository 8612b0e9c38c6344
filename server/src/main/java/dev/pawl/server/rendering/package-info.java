/** The fields with which the command line and the HTTP API show results. */
@NullMarked
package dev.pawl.server.rendering;

import org.jspecify.annotations.NullMarked;
