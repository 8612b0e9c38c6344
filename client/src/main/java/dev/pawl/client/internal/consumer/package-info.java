/** Reads outputs, and commits cursors. */
@NullMarked
package dev.pawl.client.internal.consumer;

import org.jspecify.annotations.NullMarked;
