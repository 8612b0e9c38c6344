/** Module loading, interpreter and host calls. */
@NullMarked
package dev.pawl.sandbox;

import org.jspecify.annotations.NullMarked;
