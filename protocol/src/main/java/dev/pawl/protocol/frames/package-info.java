/** The frames of a connection, and the encodings of their contents. */
@NullMarked
package dev.pawl.protocol.frames;

import org.jspecify.annotations.NullMarked;
