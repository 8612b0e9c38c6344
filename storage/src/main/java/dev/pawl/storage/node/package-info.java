/** Opens a node's data directory, and joins its write-ahead log and its store. */
@NullMarked
package dev.pawl.storage.node;

import org.jspecify.annotations.NullMarked;
