/** The front end of the native compiler: register code as a graph, with its values and checks. */
@NullMarked
package dev.pawl.sandbox.graph;

import org.jspecify.annotations.NullMarked;
