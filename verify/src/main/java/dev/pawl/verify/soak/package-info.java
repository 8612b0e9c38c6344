/** Tenants that push their limits at once, beside one that must not notice. */
@NullMarked
package dev.pawl.verify.soak;

import org.jspecify.annotations.NullMarked;
