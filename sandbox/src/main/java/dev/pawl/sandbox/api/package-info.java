/** What the rest of Pawl sees of modules and their execution. */
@NullMarked
package dev.pawl.sandbox.api;

import org.jspecify.annotations.NullMarked;
