/** Keeps the resident part of the heap near what is in use. */
@NullMarked
package dev.pawl.server.heap;

import org.jspecify.annotations.NullMarked;
