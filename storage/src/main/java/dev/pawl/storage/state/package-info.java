/** The node's state store, on RocksDB. */
@NullMarked
package dev.pawl.storage.state;

import org.jspecify.annotations.NullMarked;
