/** The interfaces to files and threads, and the handling of space, failure and ownership. */
@NullMarked
package dev.pawl.storage.disk;

import org.jspecify.annotations.NullMarked;
