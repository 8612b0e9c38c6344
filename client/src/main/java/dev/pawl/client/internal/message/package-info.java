/** The types through which the sender reads the public messages and reports to their callbacks. */
@NullMarked
package dev.pawl.client.internal.message;

import org.jspecify.annotations.NullMarked;
