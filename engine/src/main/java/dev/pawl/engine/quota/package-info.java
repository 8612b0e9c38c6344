/** Checks and reports what tenants store. */
@NullMarked
package dev.pawl.engine.quota;

import org.jspecify.annotations.NullMarked;
