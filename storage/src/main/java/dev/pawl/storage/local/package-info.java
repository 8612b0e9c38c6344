/** The operating system's files, threads and clock, on which a node runs its storage. */
@NullMarked
package dev.pawl.storage.local;

import org.jspecify.annotations.NullMarked;
