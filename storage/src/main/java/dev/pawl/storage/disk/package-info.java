/** Files, free space and failure handling that the WAL and the state store share. */
@NullMarked
package dev.pawl.storage.disk;

import org.jspecify.annotations.NullMarked;
