/** Which nodes keep each blob, and how they copy and delete it. See docs/storage.md. */
@NullMarked
package dev.pawl.control.blob;

import org.jspecify.annotations.NullMarked;
