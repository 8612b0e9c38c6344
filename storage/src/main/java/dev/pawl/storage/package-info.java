/** Write-ahead log and state store. */
@NullMarked
package dev.pawl.storage;

import org.jspecify.annotations.NullMarked;
