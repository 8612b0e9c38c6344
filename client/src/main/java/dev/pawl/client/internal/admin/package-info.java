/** Administrative operations that take several requests. */
@NullMarked
package dev.pawl.client.internal.admin;

import org.jspecify.annotations.NullMarked;
