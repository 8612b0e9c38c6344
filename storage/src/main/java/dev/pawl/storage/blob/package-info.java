/** The node's blobs: immutable files, each named by its SHA-256. See docs/storage.md. */
@NullMarked
package dev.pawl.storage.blob;

import org.jspecify.annotations.NullMarked;
