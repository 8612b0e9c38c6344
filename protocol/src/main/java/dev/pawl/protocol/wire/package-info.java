/** Encodes and decodes bytes. */
@NullMarked
package dev.pawl.protocol.wire;

import org.jspecify.annotations.NullMarked;
